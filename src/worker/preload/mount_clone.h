#pragma once

#include <sys/types.h>

#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

// Like CloneMount. Without CAP_SYS_ADMIN it makes the clone in a temporary user namespace, where
// the system allows those. Thread-safe.
StatusOr<FileDescriptor> CloneMountAsAnyUser(const std::string& mount_point, dev_t device_number);

}  // namespace zenith
