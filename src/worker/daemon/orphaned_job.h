#pragma once

#include <sys/types.h>

namespace zenith {

// Kills the processes that have the file system `device_number` in another mount namespace than
// this process. For the mount of `zenith exec`, which propagates nowhere, those are the job's.
// Returns once they have ended, or after 10 s.
void KillOrphanedJob(dev_t device_number);

}  // namespace zenith
