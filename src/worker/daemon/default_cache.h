#pragma once

#include <string>

#include "base/status.h"

namespace zenith {

// Returns the cache directory of a mount without --cache: one per user and `key`, below
// $TMPDIR or /var/tmp. Creates its parent, and fails unless that is private to the user.
StatusOr<std::string> PrepareDefaultCache(const std::string& key);

}  // namespace zenith
