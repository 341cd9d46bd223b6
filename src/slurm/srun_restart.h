// Pins srun itself, so that each file that it reads for its tasks is of one revision.
//
// srun has no privileges and may have several threads, so it executes itself anew through
// `zenith run`. That must precede the parsing of its options, which reads files and pipes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "pin/pins.h"

namespace zenith {

// The arguments of one `zenith run` before its command, such as {"/sw", "--revision", "7"}.
using RunArguments = std::vector<std::string>;

// Replaces srun with one that runs inside a nested `zenith run` for each of `runs`. `caller_pins`
// are those that it has now. Returns, after a warning, if srun cannot be pinned.
void RestartSrun(const char* zenith_path, const std::vector<RunArguments>& runs,
                 const Pins& caller_pins);

// Returns the `caller_pins` of the RestartSrun that has started this srun, or nullopt. Removes them
// from the environment.
std::optional<Pins> TakePinsBeforeRestart();

}  // namespace zenith
