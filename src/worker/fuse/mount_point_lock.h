// Serializes the commands that check a mount point and then mount on it.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

// Locks the canonical path `mount_point` of this mount namespace, until the result is closed. The
// lock is an abstract socket address, so all users of a network namespace share it without a
// writable directory. Any of them can also occupy it, so the result is an invalid descriptor if a
// process of neither root nor this user holds it for a few seconds.
StatusOr<FileDescriptor> LockMountPoint(const std::string& mount_point);

}  // namespace zenith
