#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>

#include "base/clock.h"

namespace zenith {

// Decides how long a reader polls for the next request before it sleeps. Polling saves the wakeup
// of an idle core, which is half the cost of a request, but it delays any job that needs the core.
// So it is used only while a core is idle and requests do arrive in time
// (journal/fuse-requests.md). Not thread-safe.
class PollPolicy {
 public:
  // `has_idle_core` is called at most once per millisecond.
  PollPolicy(Duration max_poll_time, std::function<bool()> has_idle_core)
      : max_poll_time_(max_poll_time), has_idle_core_(std::move(has_idle_core)) {}

  Duration GetPollTime(MonotonicTime now);
  // Call after each poll of non-zero length.
  void RecordPoll(bool has_found_request);

  // Calls `is_ready` until it returns true, for at most GetPollTime(), and records the outcome.
  void PollUntil(absl::FunctionRef<bool()> is_ready);

 private:
  const Duration max_poll_time_;
  const std::function<bool()> has_idle_core_;
  MonotonicTime next_sample_time_;
  int busy_score_ = 0;
  int miss_count_ = 0;  // Consecutive polls that found no request.
  int skip_count_ = 0;  // Requests to wait for without polling.
};

// True if this process may use several cores, and the machine has a core for every runnable thread
// but `ignored_thread_count`.
bool HasIdleCore(uint64_t ignored_thread_count);

// Returns true if more threads are runnable than the machine has cores, and than one job and its
// mount can account for.
bool IsMachineFull();

}  // namespace zenith
