// Runs a job and records what it reads.
#pragma once

#include <string>
#include <vector>

#include "worker/job/mounted_path.h"
#include "worker/job/profile_recorder.h"

namespace zenith {

// Returns the mount that holds `program` (searched in PATH) or the working directory, or else the
// only Zenith mount.
StatusOr<MountedPath> InferMount(const std::string& program);

// Runs `command_line` and returns its exit code as a shell would. Reads from the page cache never
// reach a mount, so the job gets a new one, with empty caches, over mount.mount_point in a private
// mount namespace. The calling process must have one thread, and stays in that namespace.
StatusOr<int> RunRecordedJob(const MountedPath& mount, const std::vector<std::string>& command_line,
                             ProfileRecorder& recorder);

}  // namespace zenith
