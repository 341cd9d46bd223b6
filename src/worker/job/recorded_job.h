// Runs a job and records what it reads.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "worker/job/mounted_path.h"
#include "worker/job/profile_recorder.h"

namespace zenith {

// Returns the mount that holds `program` (searched in PATH) or the working directory, or else the
// only Zenith mount. If there are several, the error tells the user to pass `option_name`.
StatusOr<MountedPath> InferMount(const std::string& program, std::string_view option_name);

struct RecordedJob {
  int exit_code = 0;  // As a shell would return it.
  ObjectRef root;     // The root catalog of the job's revision.
};

// Runs `command_line` on `revision_number` or, if that is std::nullopt, on the newest one. Reads
// from the page cache never reach a mount, so the job gets a new one, with empty caches, over
// mount.mount_point in a private mount namespace. The calling process must have one thread, and
// stays in that namespace.
StatusOr<RecordedJob> RunRecordedJob(const MountedPath& mount,
                                     std::optional<uint64_t> revision_number,
                                     const std::vector<std::string>& command_line,
                                     ProfileRecorder& recorder);

}  // namespace zenith
