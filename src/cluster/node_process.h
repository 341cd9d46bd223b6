// Processes that outlive the command that started them.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

// Identifies a process even after the kernel has reused its pid.
struct ProcessIdentity {
  pid_t pid = 0;
  std::string start_stamp;  // The boot id and the start time.
};

// Starts `program` in a new session, with its output appended to `log_path`.
StatusOr<ProcessIdentity> StartProcess(const std::string& program,
                                       const std::vector<std::string>& arguments,
                                       const std::string& log_path);

// A process that has exited but has not been reaped is not running.
bool IsProcessRunning(const ProcessIdentity& process);

// Sends SIGTERM to all, and after `timeout` SIGKILL to the process groups of those still running.
Status StopProcesses(const std::vector<ProcessIdentity>& processes, Duration timeout);

// Runs a program from PATH, or at an absolute path, to its end. An error holds its output.
Status RunProcess(const std::string& program, const std::vector<std::string>& arguments);

}  // namespace zenith
