#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "transaction/work_directory.h"
#include "worker/job/mounted_path.h"

namespace zenith {

struct ViewCommand {
  MountedPath mount;
  std::vector<std::string> command_line;
  bool writes_output_to_standard_error = false;
  // How long to wait, after the command has ended, for its descendants and their open files.
  Duration background_timeout;
  // If set and on a terminal, the user must type "commit" to publish, as after any command that
  // takes control of the terminal.
  bool is_default_shell = false;
  // Whether access to published entries may depend on their group, so that an attempt to preserve
  // an unmapped group must fail.
  bool depends_on_groups = false;
};

// Runs a command in a new mount namespace, in which the mount shows the base revision of `work`
// with its changes, and records further changes there. A child process serves that view, so the
// caller, which must have one thread, keeps its namespaces.
//
// Returns the exit code as a shell reports it. It is not 0 if the caller received a signal to
// terminate, which it passes on. It is 0 only if the log holds every write of the command.
// kCancelled means that the command did not start.
StatusOr<int> RunInWritableView(const WorkDirectory& work, const ViewCommand& command);

}  // namespace zenith
