// Keeps the daemon out of its own mount. A request of its own blocks forever if it is made while no
// daemon reads requests: when a daemon starts, and when one takes over from the supervisor.
//
// `mount_point` must be canonical. Neither function accesses it.
#pragma once

#include <string>

#include "base/status.h"

namespace zenith {

// Returns kInvalidArgument if resolving `path` enters `mount_point`, also through symlinks whose
// targets exist only once it is mounted.
Status CheckOutsideMount(const std::string& path, const std::string& mount_point);

// Removes the paths under `mount_point` from the environment variables that make the dynamic
// loader, libc or OpenSSL open files. The process must have one thread.
void RemoveMountFromEnvironment(const std::string& mount_point);

}  // namespace zenith
