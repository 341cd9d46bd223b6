// The text form of `zenith status`.
#pragma once

#include <string>

#include "base/json.h"

namespace zenith {

// Returns a one-line verdict on a mount or a server, followed by the members of `status` in groups.
std::string FormatStatus(const nlohmann::json& status);

// Formats a value on one line; the members of an object become "label=text, label=text".
std::string FormatStatusValue(const nlohmann::json& value);

}  // namespace zenith
