// Stops the host's later mounts from arriving in a job's mount namespace, where any of them could
// show a live tree. A failure sets errno.
#pragma once

#include <string>

#include "pin/mount_info.h"

namespace zenith {

// Makes `mount` private, unless it is null or an autofs mount, which has to keep receiving mounts.
[[nodiscard]] bool IsolateMount(const MountTable& table, const MountInfo* mount);

// Makes every mount private, except those on which an automounter mounts. Accesses nothing below
// the roots of the mounts, unless it leads to an autofs mount.
[[nodiscard]] bool IsolateAllMounts();

}  // namespace zenith
