#pragma once

#include <optional>
#include <set>
#include <string>

#include "cli/command.h"

namespace zenith {

// Returns the key of `option` in a configuration file.
std::string GetConfigKey(const Option& option);

// The text that ApplyConfigFile has read. If it is set before, that function reads no file.
std::optional<std::string>& GetConfigText();

// Stores the values of the TOML file `path` in the options of `command`, except those already in
// `given_options`, and adds them to that set. Errors name the file, line and key.
Status ApplyConfigFile(const std::string& path, const Command& command,
                       std::set<const Option*>& given_options);

}  // namespace zenith
