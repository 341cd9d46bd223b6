#pragma once

#include <vector>

#include "worker/vfs/link_order.h"
#include "worker/vfs/mount_context.h"

namespace zenith {

// What the kernel has to forget before the live tree can move to another revision.
struct SwitchPlan {
  InvalidationBatch batch;
  std::vector<NodeId> invalidated_ids;
  std::vector<NodeId> changed_directory_ids;
  std::vector<ChangedLink> changed_links;
};

// Looks up in `next` the names that the kernel knows, skipping equal subtrees, on up to
// `max_threads` threads. It fetches only the catalogs of `next` that those names need, and succeeds
// even if the catalogs of the live revision are gone. Call after InodeTable::BeginSwitch.
StatusOr<SwitchPlan> PlanSwitch(const MountContext& context, const Revision& next, int max_threads);

}  // namespace zenith
