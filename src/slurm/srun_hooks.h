// The part of the plugin that runs in srun, as the job's user, in the order of the calls.
#pragma once

#include <optional>
#include <string>

#include "slurm/spank_api.h"

namespace zenith {

// Runs before srun parses its options. Does not return if it restarts srun as a pinned process.
void InitializeSrun(spank_t spank, const char* zenith_path);

// Runs after srun has parsed its options, and before it copies the environment for its tasks.
void PrepareTaskEnvironment(spank_t spank);

// An srun that creates the job, or has --jobid, knows the job only now, when it has already copied
// the environment for its tasks. Returns an error message, or nullopt.
std::optional<std::string> PrepareTaskLaunch(spank_t spank);

}  // namespace zenith
