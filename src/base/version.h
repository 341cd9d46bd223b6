#pragma once

#include <string>

namespace zenith {

// Returns the release of this program, such as "0.3.0".
std::string GetVersion();

}  // namespace zenith
