#pragma once

#include <string>

namespace zenith {

// Makes Slurm start no further job on this node, until an administrator resumes it. Runs in
// slurmstepd, as root. Logs a failure, and returns false.
bool DrainNode(const std::string& reason);

}  // namespace zenith
