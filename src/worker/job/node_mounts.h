// Finds the mounts that a batch job gets pinned.
#pragma once

#include "base/status.h"
#include "pin/revision_mount.h"

namespace zenith {

// Returns one mount point of each Zenith file system, with the revision that it gives to new jobs.
// Entries of /etc/fstab and of autofs map files that are mounted on demand are mounted first. The
// mounts of other ordinary users are left out, so that they cannot block or fail this call.
//
// These get kNoRevision: a mount that is dead or refuses the request, and an autofs mount through
// which a live tree could arrive. An entry of /etc/fstab that is not mounted gets kNotMounted. A
// warning on standard error names each repository that the job cannot read. Waits for a mount whose
// daemon does not answer.
StatusOr<Pins> SelectNodeRevisions();

// Returns the pin of one mount, and kNoRevision for each autofs mount through which its live tree
// could arrive later. The entries that bind its directories are mounted first.
Pins MakeSinglePin(const std::string& mount_point, uint64_t revision);

// Lets a job start with `revision`, which another node has selected, whether or not this node can
// get it now. Prints a warning if the job's reads will wait, or `revision` is kNoRevision.
void ExpectRevision(const std::string& mount_point, uint64_t revision);

// Returns the pins that give a pinned caller the revisions `expected`, which another node has
// selected. A mount gets kNoRevision and a warning if `expected` lacks it.
Pins MatchPins(const Pins& expected);

}  // namespace zenith
