#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

// Returns the target to publish for the symlink `name` in `directory`, for which readlink has
// returned `visible_target`. They differ on a CernVM-FS mount, which expands variant symlinks.
// Fails if such a mount withholds the raw target, or if a repository cannot hold the target.
StatusOr<std::string> ReadRawSymlinkTarget(const FileDescriptor& directory, const std::string& name,
                                           std::string visible_target);

}  // namespace zenith
