// Checks that a revision can hold the mounts that a site has made inside the tree.
#pragma once

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "pin/mount_info.h"

namespace zenith {

// `tree` is the root of `revision` in the Zenith file system `device_number`. Returns an error
// message if a job on it would bypass a mount inside that file system, or could not have the mount:
// the path of its mount point has a symbolic link, has another file type, or cannot be looked up.
// Otherwise returns nullopt, also if the revision lacks that path.
std::optional<std::string> FindInnerMountConflict(const MountTable& table, dev_t device_number,
                                                  const FileDescriptor& tree, uint64_t revision);

// Returns true if FindInnerMountConflict has any mount to check.
bool HasInnerMounts(const MountTable& table, dev_t device_number);

}  // namespace zenith
