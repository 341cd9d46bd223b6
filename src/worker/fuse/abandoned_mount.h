// A mount is abandoned if it is still connected although its processes were killed.
//
// That happens if the preload process was waiting for a page that an unanswered READ had locked. It
// cannot exit then, and holds /dev/fuse open, so readers hang until another process aborts the
// connection. See journal/page-cache-stores.md.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/file_descriptor.h"

namespace zenith {

// Waits a few seconds at most.
bool IsMountAbandoned(const std::string& mount_point);

// Takes a lock that keeps the functions below from aborting the mount with `device_number`. Every
// process that can serve or restart the mount must keep the result open. Without CAP_SYS_ADMIN in
// the initial user namespace, these three functions do nothing.
FileDescriptor LockMountAsServed(dev_t device_number);

// Makes every request of an abandoned mount fail. Waits about a second at most.
void AbortMountIfAbandoned(const std::string& mount_point);
// Does so once no process holds the lock. Blocks until then, without keeping the mount busy.
void AbortMountWhenAbandoned(const std::string& mount_point, dev_t device_number);

}  // namespace zenith
