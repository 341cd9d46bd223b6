// `zenith run --report`. The calling process must have one thread.
#pragma once

#include <functional>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "pin/revision_mount.h"

namespace zenith {

// Returns the ID that a batch system has given to the job of this process, or an empty string.
std::string FindSchedulerJobId();

// Runs `execute_job` in a child that stands for this process. If it returns, that is the child's
// exit code. Then writes to `report_path` where the job has waited for the mounts of `pins`, and
// ends this process as the job has ended. Returns only if no job was started.
Status RunJobWithReport(const std::string& report_path, const Pins& pins, Duration selection_time,
                        const std::function<int()>& execute_job);

}  // namespace zenith
