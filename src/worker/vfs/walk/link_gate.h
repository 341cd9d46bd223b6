#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "worker/fuse/request_journal.h"
#include "worker/revision/revision.h"
#include "worker/vfs/walk/link_order.h"

namespace zenith {

// Keeps the path walks that WalkTracker cannot attribute to a thread (IsAnonymousRequest) from
// following a symbolic link of the old revision into the new tree. Just before a switch, their
// lookups of the links that it changes are held until the walks that have already passed those
// links stop sending requests. Thread-safe.
class LinkGate {
 public:
  // A walk counts as finished once it has sent no request for `drain_time`.
  LinkGate(std::string mount_point, Duration drain_time, PendingRequestLister list_pending_requests)
      : mount_point_(std::move(mount_point)),
        drain_time_(drain_time),
        list_pending_requests_(std::move(list_pending_requests)) {}

  // Call for every request. Idempotent.
  void ObserveRequest(const Request& request);
  bool HasAnonymousCallers() const { return last_unique_ != 0; }

  // The steps of a switch. DrainWalks closes the gate, and returns at once if no changed link is in
  // `cached_links` or has been looked up since BeginSwitch. EndSwitch opens the gate.
  void BeginSwitch(const Revision& next);
  void DrainWalks(std::span<const ChangedLink> cached_links);
  void EndSwitch();

  // Returns the revision that the running switch leads to.
  std::optional<Revision> GetNextRevision() const;
  // Returns true if `request` may be answered with the old version of the changed link `link`.
  bool TryPass(const Request& request, ChangedLink link);

 private:
  // Returns the number of stages.
  int AssignStages(std::span<const ChangedLink> cached_links);
  void WaitUntilQuiescent() const;
  // Returns true if an anonymous walk waits for a request up to `max_unique` that is not held.
  bool HasPendingRequest(uint64_t max_unique) const;

  const std::string mount_point_;
  const Duration drain_time_;
  const PendingRequestLister list_pending_requests_;
  std::atomic<uint64_t> last_unique_ = 0;  // Of the newest request of an anonymous walk.

  mutable Mutex mutex_;
  std::optional<Revision> next_revision_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, std::string> passed_targets_by_path_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, int> stages_by_path_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<uint64_t> held_uniques_ ABSL_GUARDED_BY(mutex_);
  int closed_stage_ ABSL_GUARDED_BY(mutex_) =
      -1;  // Links up to this stage are held; -1 while the gate is open.
};

}  // namespace zenith
