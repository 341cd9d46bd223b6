// Finds the mounts that a batch job gets pinned.
#pragma once

#include "base/status.h"
#include "pin/revision_mount.h"

namespace zenith {

// Returns one mount point of each Zenith file system, with its newest revision. Entries of
// /etc/fstab and of autofs map files that are mounted on demand are mounted first. The mounts of
// other ordinary users are left out, so that they cannot block or fail this call.
StatusOr<Pins> SelectNodeRevisions();

}  // namespace zenith
