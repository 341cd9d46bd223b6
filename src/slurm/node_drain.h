#pragma once

#include <string>

namespace zenith {

// Makes Slurm start no further job on this node, until an administrator resumes it. Runs in
// slurmstepd, as root. Logs a failure, and returns false.
bool DrainNode(const std::string& reason);

// Returns the batch job `job_id`, written as for scontrol, to the queue unless the job forbids
// that. Runs in slurmstepd, as root. Logs a failure.
void RequeueJob(const std::string& job_id);

}  // namespace zenith
