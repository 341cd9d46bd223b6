// Protects the files and directories that a site has mounted over published ones.
#pragma once

#include <sys/types.h>

#include "worker/vfs/mount_context.h"

namespace zenith {

// Fails if a switch to `next` would replace or remove an entry of the live tree at or above a mount
// point of this mount namespace. The kernel would detach that mount, and new jobs would read the
// published files. `device_number` is the mount's. May block.
Status CheckCoveredFiles(const MountContext& context, dev_t device_number, const Revision& next);

// True if process `pid` has a mount at or below `path` of any tree of the mount `device_number`.
bool HasMountAtOrBelow(uint32_t pid, dev_t device_number, const std::string& path);

// Returns true if `problem`, from a mount's status, is such a failure. It stops no job.
bool IsCoveredFileProblem(std::string_view problem);

}  // namespace zenith
