// The location of a user's persistent state.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace zenith {

// Returns the path of `name` in $XDG_STATE_HOME, or else in /var/lib for root and in
// ~/.local/state for other users. The directory may not exist.
StatusOr<std::string> FindStateDirectory(std::string_view name);

// Creates `parent`/`name`, where `parent` may be writable for every user. Fails unless only
// this user has access to it.
StatusOr<std::string> PrepareUserDirectory(const std::string& parent, std::string_view name);

}  // namespace zenith
