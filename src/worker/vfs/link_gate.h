#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "worker/client.h"
#include "worker/vfs/link_order.h"

namespace zenith {

// Keeps a path walk from following a symbolic link of the old revision into the new tree. Just
// before a switch, lookups of the links that it changes are held for a short time, in which the
// walks that have already passed them finish. Thread-safe.
class LinkGate {
 public:
  LinkGate(std::string mount_point, Duration drain_time)
      : mount_point_(std::move(mount_point)), drain_time_(drain_time) {}

  // The steps of a switch. DrainWalks closes the gate, and returns at once if no changed link is in
  // `cached_links` or has been looked up since BeginSwitch. EndSwitch opens the gate.
  void BeginSwitch(const Revision& next);
  void DrainWalks(std::span<const ChangedLink> cached_links);
  void EndSwitch();

  // Returns the revision that the running switch leads to.
  std::optional<Revision> GetNextRevision() const;
  // Returns true if a lookup may be answered with the old version of the changed link `link`.
  bool TryPass(ChangedLink link);
  void WaitUntilOpen();

 private:
  const std::string mount_point_;
  const Duration drain_time_;

  mutable std::mutex mutex_;  // Guards every member below.
  std::condition_variable opened_;
  std::optional<Revision> next_revision_;
  absl::flat_hash_map<std::string, std::string> passed_targets_by_path_;
  absl::flat_hash_map<std::string, int> stages_by_path_;
  int closed_stage_ = -1;  // Links up to this stage are held; -1 while the gate is open.
};

}  // namespace zenith
