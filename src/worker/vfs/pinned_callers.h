// Identifies the processes of pinned jobs through /proc; see pin/caller_check.h. `device_number` is
// that of the mount which the calling daemon serves. Thread-safe.
#pragma once

#include <sys/types.h>

#include <optional>

#include "worker/fuse/thread_inspection.h"

namespace zenith {

// True if the thread has a JobMarker that covers the mount.
bool HasJobMarker(ThreadId thread_id, dev_t device_number);

// True if the thread is pinned on the mount, or /proc does not tell. A thread in the daemon's mount
// namespace never is.
bool MayBePinned(ThreadId thread_id, dev_t device_number);

// True if the thread has a JobMarker that covers the mount, or is pinned on it and receives later
// mounts: pam_limits resets the marker of a job whose command is su, runuser or sudo.
bool NeedsCallerCheck(ThreadId thread_id, dev_t device_number);

// Returns a process for which NeedsCallerCheck holds, 0 if there is none, or nullopt if processes
// ended too fast to rule one out.
std::optional<ThreadId> FindCheckedProcess(dev_t device_number);

// True if a marked job that started before this daemon has the mount, or can receive it.
bool CanReachRunningJob(dev_t device_number);

}  // namespace zenith
