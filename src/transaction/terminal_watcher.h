#pragma once

#include <thread>

#include "base/file_descriptor.h"

namespace zenith {

// Finds out whether a user works in the command, on the terminal of standard input. Create it
// before the command starts.
class TerminalWatcher {
 public:
  TerminalWatcher();

  // Call once the command has ended. True if it took control of the terminal or read from it.
  bool Finish();

 private:
  void PollTerminal();

  const bool was_raw_;
  const FileDescriptor read_events_;
  bool was_in_foreground_;
  bool is_interactive_ = false;
  std::jthread thread_;
};

}  // namespace zenith
