// Protects the files that a site has mounted over published ones.
#pragma once

#include <sys/types.h>

#include "worker/vfs/mount_context.h"

namespace zenith {

// Fails if a switch to `next` would replace a file of the live tree that is a mount point in this
// mount namespace. The kernel would detach that mount, and new jobs would read the published file.
// `device_number` is the mount's. May block.
Status CheckCoveredFiles(const MountContext& context, dev_t device_number, const Revision& next);

}  // namespace zenith
