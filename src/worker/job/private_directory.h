#pragma once

#include <string>

#include "base/status.h"

namespace zenith {

// Makes the absolute `path` an empty directory in the caller's own mount namespace, and returns its
// canonical form. Mounts of that namespace no longer propagate to others.
//
// If `path` is absent, its nearest ancestor is replaced by a read-only copy whose entries are bind
// mounts; if that is the root, the process changes its root. A copy would break the creation of
// files, so in a writable ancestor other than the root, `path` is really created, and stays.
StatusOr<std::string> MakePrivateDirectory(const std::string& path);

// Puts an empty directory at the mount point `path`, by replacing its parent with a read-only copy.
// Fails if the job or an automounter could create entries there.
Status HideMount(const std::string& path);

}  // namespace zenith
