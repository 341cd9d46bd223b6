#pragma once

#include <vector>

#include "worker/vfs/mount_context.h"

namespace zenith {

// What the kernel has to forget before the live tree can move to another revision.
struct SwitchPlan {
  // Both hold parents before their children.
  std::vector<NodeId> invalidated_ids;
  std::vector<NodeId> changed_directory_ids;
  bool invalidates_negatives = false;
  // A link or directory that a running walk may have passed is replaced or changes its permissions.
  bool affects_walks = false;
};

// Looks up in `next` the names that the kernel knows, skipping equal subtrees and shards, on up to
// `max_threads` threads. It fetches only the catalogs of `next` that those names need, and succeeds
// even if the catalogs of the live revision are gone. Call after InodeTable::BeginSwitch.
StatusOr<SwitchPlan> PlanSwitch(const MountContext& context, const Revision& next, int max_threads);

// Returns once the kernel has forgotten all that `plan` names. Waits for requests in flight.
Status ApplySwitchPlan(MountContext& context, const SwitchPlan& plan);

}  // namespace zenith
