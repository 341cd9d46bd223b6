#pragma once

#include "worker/vfs/mount_context.h"

namespace zenith {

// Makes the kernel look up every symlink again, in the live tree and in all pinned ones. A variant
// symlink with another expansion then gets a new inode: on the old one, the kernel would cut the
// target at the cached size. Call it from RevisionSwitcher::RunExclusively.
Status InvalidateSymlinks(MountContext& context);

// True if `node` is a variant symlink as an earlier daemon expanded it.
bool IsOutdatedSymlink(const MountContext& context, const Node& node, const RequestContext& call);

}  // namespace zenith
