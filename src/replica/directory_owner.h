#pragma once

#include <string>

#include "base/status.h"

namespace zenith {

// Fails if the server of the repository in `directory` runs as another user than the caller, and so
// could not write the files and directories that the caller creates there.
Status CheckDirectoryOwner(const std::string& directory);

}  // namespace zenith
