#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"

namespace zenith {

// Returns $TMPDIR or, if that is unset or empty, /var/tmp.
std::string GetSpoolDirectory();

// Creates an unnamed file in that directory.
StatusOr<std::unique_ptr<File>> CreateSpoolFile();

}  // namespace zenith
