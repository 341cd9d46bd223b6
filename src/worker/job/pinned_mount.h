// Starts jobs that see one revision. The calling process must have one thread.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "pin/revision_mount.h"

namespace zenith {

// Selects a revision: by number, by tag, or with neither the one that the mount gives to jobs.
struct RevisionSelector {
  std::optional<uint64_t> number;
  std::string tag;
  // The job has its revision already, so a tag that has withdrawn the mount's does not concern it.
  bool is_running_job = false;
  bool owns_mount = false;  // The mount was started for this job.
};

// Returns the number of the selected revision, whether or not the caller is pinned. Prints any
// warning of the mount on standard error.
StatusOr<uint64_t> SelectRevision(const std::string& mount_point, const RevisionSelector& selector);

// Moves the process to a new mount namespace, in which what is mounted over the mount at
// `mount_point` stays private. A caller that may not mount also gets a user namespace, in which it
// keeps its user and group IDs, and root can change to any other.
Status EnterMountNamespace(const std::string& mount_point);

// Replaces the process with `command_line`, in a new mount namespace that shows `pins`. A caller
// that may not mount goes through the set-user-ID launcher if that is usable, and else gets a user
// namespace. Returns the errno of exec if only that fails. For `shared_directories`, see
// IsolateMountsOutside.
StatusOr<int> ExecutePinned(const Pins& pins, const std::vector<std::string>& command_line,
                            PinOptions options,
                            const std::vector<std::string>& shared_directories = {});

}  // namespace zenith
