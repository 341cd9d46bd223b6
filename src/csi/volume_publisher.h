// Gives each volume of a pod one revision of one of the node's mounts.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// A volume is a bind mount of a revision's tree, and the mount table is the only state. So volumes
// outlive this process. Thread-safe. Both methods are idempotent, block, and return kAborted while
// another call has the same `target_path`.
class VolumePublisher {
 public:
  // Each repository is mounted on a subdirectory of `mounts_directory`.
  explicit VolumePublisher(std::string mounts_directory)
      : mounts_directory_(std::move(mounts_directory)) {}

  // `attributes` has "repository", and perhaps "tag" or "revision". A volume that exists keeps its
  // revision.
  Status PublishVolume(const std::string& target_path,
                       const std::map<std::string, std::string>& attributes);
  Status UnpublishVolume(const std::string& target_path);

 private:
  // Calls `operation` with the canonical form of `target_path`.
  Status RunExclusively(const std::string& target_path,
                        const std::function<Status(const std::string&)>& operation);

  const std::string mounts_directory_;
  Mutex mutex_;
  std::set<std::string> busy_paths_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
