#pragma once

#include <string>
#include <vector>

#include "transaction/work_directory.h"
#include "worker/job/mounted_path.h"

namespace zenith {

struct ViewCommand {
  MountedPath mount;
  std::vector<std::string> command_line;
  bool writes_output_to_standard_error = false;
};

// Runs a command in a new mount namespace, in which the mount shows the base revision of `work`
// with its changes, and records further changes there. A child process serves that view, so the
// caller, which must have one thread, keeps its namespaces.
//
// Returns the exit code as a shell reports it. It is not 0 if the caller received a signal to
// terminate, which it passes on. kCancelled means that the command did not start.
StatusOr<int> RunInWritableView(const WorkDirectory& work, const ViewCommand& command);

}  // namespace zenith
