#pragma once

#include <cstdint>
#include <string>

namespace zenith {

// For a job that names no revision. Returns `job_revision`, which the mount at `mount_point` gives
// to new jobs, unless that conflicts with a mount inside the tree or cannot be checked. Then it
// prints a warning, and returns the revision of the live tree. MountRevisions refuses that if it
// conflicts too, as it can with a pinned caller's own mounts. The process must have one thread.
uint64_t SelectCompatibleRevision(const std::string& mount_point, uint64_t job_revision);

}  // namespace zenith
