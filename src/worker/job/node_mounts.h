// Finds the mounts that a batch job gets pinned.
#pragma once

#include "base/status.h"
#include "pin/revision_mount.h"

namespace zenith {

// Returns one mount point of each Zenith file system, with its newest revision. Entries of
// /etc/fstab and of autofs map files that are mounted on demand are mounted first. The mounts of
// other ordinary users are left out, so that they cannot block or fail this call.
//
// These get kNoRevision: a mount that is dead or refuses the request, for which a warning is
// printed on standard error, and an autofs mount through which only further Zenith mounts could
// arrive.
StatusOr<Pins> SelectNodeRevisions();

// Returns the pin of one mount, and kNoRevision for an autofs directory that has no other entry.
Pins MakeSinglePin(const std::string& mount_point, uint64_t revision);

}  // namespace zenith
