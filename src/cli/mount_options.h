// The options that `zenith mount` and `zenith exec` share.
#pragma once

#include <array>
#include <string>

#include "cli/command.h"
#include "worker/daemon/mount_daemon.h"

namespace zenith {

// Must outlive the action of the command, and must not move.
class MountOptionParser {
 public:
  // Adds the positional URL, so call it where that argument belongs.
  void AddOptions(Command& command);
  // Call in the action, after any change of `options()`.
  StatusOr<MountOptions> TakeOptions();

  MountOptions& options() { return options_; }

 private:
  MountOptions options_;
  std::string switch_mode_ = "auto";
  std::array<bool, kMountFlags.size()> flag_states_ = {};
};

}  // namespace zenith
