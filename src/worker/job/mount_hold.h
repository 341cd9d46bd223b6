#pragma once

#include "base/status.h"
#include "pin/revision_mount.h"

namespace zenith {

// Keeps the mounts of `pins` busy in the current mount namespace while the job runs that this
// process is about to execute. Otherwise the host could unmount one and remove its mount point, as
// autofs does with an idle mount, and the kernel would detach the job's mount too.
//
// The job inherits a descriptor on each mount, so the mounts are free the moment that it ends. A
// detached process, "zenith-hold", takes over if the job closes these descriptors, and holds an
// automount until the job's last process has ended. It also holds the mounts of ListExpiringMounts
// and, as root, aborts a mount that is abandoned.
//
// The process must have one thread, and must not have left the host's mount namespace.
Status HoldMounts(const Pins& pins);

// Aborts each mount of `pins` that becomes abandoned, and exits once standard input is readable.
[[noreturn]] void WatchMounts(const Pins& pins);

}  // namespace zenith
