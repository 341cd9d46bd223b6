// Passing a running mount to a new supervisor across exec.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace zenith {

// What the executed program needs besides its command line. It travels in the environment.
struct Handover {
  int device_descriptor = -1;   // /dev/fuse
  int state_descriptor = -1;    // The SharedStateFile.
  pid_t worker_pid = 0;         // A child that is still serving the mount, or 0.
  bool is_trial = false;        // Only check that the program could take over.
  std::string mount_point;      // Canonical.
  std::string program_path;     // Where an upgrade installs the program.
  std::string start_directory;  // Against which the command line's relative paths resolve.
};

// Returns the handover that this process was executed with, and removes it from the environment.
std::optional<Handover> TakeHandover();

// Executes `program` with this process's command line and `handover`. Returns only on failure.
// Other threads may be running.
Status ExecuteWithHandover(const std::string& program, const Handover& handover);

}  // namespace zenith
