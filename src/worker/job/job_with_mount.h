// Implements `zenith exec`: a pinned job with a mount of its own.
//
//   caller -> keeper -+-> job
//                     +-> the mount's processes
//
// The keeper has the namespaces and a session of its own, and inherits all orphans. When the job or
// the caller ends, it kills the job's processes and then ends the mount. If the keeper is killed,
// the caller kills the rest.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "worker/daemon/mount_daemon.h"

namespace zenith {

// Runs `command_line` on `revision`, or on the one that the mount gives to jobs, and ends this
// process as the job has ended. Returns only if it cannot start a process. The process must have
// one thread. `mount.launch.mount_point` is absolute, and need not exist.
Status RunJobWithMount(MountOptions mount, std::optional<uint64_t> revision,
                       const std::vector<std::string>& command_line);

}  // namespace zenith
