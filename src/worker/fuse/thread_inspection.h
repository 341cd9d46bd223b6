// Reads from /proc what the threads that call into a mount are doing. Thread-safe.
#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

using ThreadId = uint32_t;

// Returns true if /proc does not show the sender of a request under the ID in `header`: the sender
// is outside this PID namespace, /proc belongs to another one, or it is mounted with hidepid.
bool IsAnonymousRequest(const fuse_in_header& header);

// Returns true if IsAnonymousRequest can hold for a request to this mount.
bool MayHaveAnonymousCallers(bool allows_other_users);

// True if /proc has hidepid, which a remount can set at any time. It then also hides the threads of
// this user that are not dumpable. Both cost a path lookup.
bool MayHideThreads();
bool IsHiddenThread(ThreadId thread_id);

// Logs a warning if this process is not in the initial PID namespace.
void WarnAboutAnonymousCallers();

// Returns /proc/`thread_id`/`name`, or an empty string after any error.
std::string ReadProcessFile(ThreadId thread_id, std::string_view name);

// Returns the hexadecimal field `name` of `status`, the content of /proc/PID/status, or 0.
uint64_t ParseStatusMask(std::string_view status, std::string_view name);

// True if the thread has a pending signal that will end its process. False if /proc does not show
// the thread. Needs no privileges, and does not wait for the thread.
bool HasFatalSignal(ThreadId thread_id);

// False if `thread_id` is 0, which stands for a caller outside the PID namespace.
bool HasExited(ThreadId thread_id);

// Returns /proc/`thread_id`/task/`thread_id`/`name`, or an empty string if the thread has exited.
StatusOr<std::string> ReadThreadFile(ThreadId thread_id, std::string_view name);

// Returns at least the visible threads that exist throughout the call. An ID may be repeated.
StatusOr<std::vector<ThreadId>> ListThreads();

struct SchedulerState {
  // kExited includes zombies and kernel threads.
  enum class Activity { kRunnable, kUninterruptible, kSleeping, kStopped, kExited };

  bool is_asleep() const {
    return activity == Activity::kSleeping || activity == Activity::kUninterruptible;
  }

  Activity activity = Activity::kRunnable;  // Also if the state cannot be read.
  uint64_t sleep_count = 0;

  friend bool operator==(const SchedulerState&, const SchedulerState&) = default;
};
SchedulerState ReadSchedulerState(ThreadId thread_id);

// Returns 0 if the time cannot be read.
Duration ReadCpuTime(ThreadId thread_id);

// True if the thread is in an interruptible sleep, is stopped, has exited, or has used more than
// `cpu_time`.
bool IsAsleepOrPastCpuTime(ThreadId thread_id, Duration cpu_time);

}  // namespace zenith
