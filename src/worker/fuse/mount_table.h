// Finds Zenith mounts in the mount table of a process.
#pragma once

#include <string>

#include "base/status.h"
#include "pin/mount_info.h"

namespace zenith {

// Returns the Zenith mounts of this process, bottom first, without a job's `.zenith/revisions`.
StatusOr<MountTable> ListMounts();

// Returns the topmost Zenith mount at the canonical path `mount_point`, or kNotFound.
StatusOr<MountInfo> FindMount(const std::string& mount_point);

}  // namespace zenith
