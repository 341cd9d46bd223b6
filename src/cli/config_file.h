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

// True if `path` is a directory, or was one when the text of GetConfigText was read.
bool IsConfigDirectory(const std::string& path);

// Like ApplyConfigFile for `name`.toml in `directory`, and then for the other keys of default.toml,
// which may be absent.
Status ApplyConfigDirectory(const std::string& directory, const std::string& name,
                            const Command& command, std::set<const Option*>& given_options);

}  // namespace zenith
