// Reads from /proc what the threads that call into a mount are doing. Thread-safe.
#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

using ThreadId = uint32_t;

// Returns true if /proc does not show the sender of a request under the ID in `header`: the sender
// is outside this PID namespace, /proc belongs to another one, or it is mounted with hidepid.
bool IsAnonymousRequest(const fuse_in_header& header);

// Returns at least the visible threads that exist throughout the call. An ID may be repeated.
StatusOr<std::vector<ThreadId>> ListThreads();

struct SchedulerState {
  enum class Activity { kRunnable, kUninterruptible, kSleeping, kExited };

  Activity activity = Activity::kRunnable;  // Also if the state cannot be read.
  uint64_t sleep_count = 0;

  friend bool operator==(const SchedulerState&, const SchedulerState&) = default;
};
SchedulerState ReadSchedulerState(ThreadId thread_id);

// Returns 0 if the time cannot be read.
Duration ReadCpuTime(ThreadId thread_id);

enum class SystemCallKind {
  kPath,        // Resolves a path, and does so again after ESTALE.
  kDescriptor,  // Uses an open file, and returns ESTALE to the program.
  kUnknown,     // Another call, or this process may not trace the thread.
  kNotBlocked,  // The kernel reports the call only once the thread has left its run queue.
};
SystemCallKind ReadSystemCallKind(ThreadId thread_id);

}  // namespace zenith
