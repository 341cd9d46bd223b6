// The command line of `zenith mount`, and which changes of it a reload may make.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace zenith {

// Values by option name, such as "--cache" or "URL".
using MountArguments = std::map<std::string, std::vector<std::string>>;

// Returns the words that follow the program name.
std::vector<std::string> FormatMountArguments(const MountArguments& arguments);

// Returns kFailedPrecondition if an option differs that a running mount cannot change.
Status CheckFixedOptions(MountArguments current, MountArguments next);

// Like CheckFixedOptions, for untrusted `text`. It must be the words of FormatMountArguments, each
// ending with a NUL.
Status CheckReloadArguments(const MountArguments& current, std::string_view text);

}  // namespace zenith
