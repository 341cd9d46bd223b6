#pragma once

#include <string_view>

namespace zenith {

// True if the name or the value of an environment variable looks like that of a secret.
bool IsCredential(std::string_view name, std::string_view value);

}  // namespace zenith
