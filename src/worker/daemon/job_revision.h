// Selects the revision of every job: of `zenith run` and the schedulers, of a pod's volume, of
// `zenith exec` and of an external mount.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "worker/client.h"

namespace zenith {

struct JobRequest {
  std::optional<uint64_t> number;
  std::string tag;
  // The job has its revision already, so a tag that has withdrawn the mount's does not concern it.
  bool is_running_job = false;
  // The mount was started for this job, so the mount's --tag counts as the job's.
  bool owns_mount = false;
  uint32_t user_id = 0;
};

struct MountedRevisions {
  uint64_t live_number = 0;
  Revision for_new_jobs;
  Revision of_caller;  // Needs no lookup.
  // True if the adopted manifest names every tree that the mount has for a number. Needed only if
  // JobRequest::number is set.
  std::function<bool(uint64_t)> is_tree_genuine;
};

// Returns the revision and any warning for the job's standard error, or why the job must not start.
// Blocks only if `request` has a number or a tag.
StatusOr<ResolvedTag> SelectJobRevision(Client& client, const MountedRevisions& mount,
                                        const JobRequest& request);

}  // namespace zenith
