// Time. Timeouts and ages use the monotonic clock, so a jump of the wall clock cannot affect them.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <stop_token>
#include <thread>

#include "base/mutex.h"

namespace zenith {

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::steady_clock::time_point;

inline MonotonicTime GetMonotonicTime() { return std::chrono::steady_clock::now(); }

// Wall-clock time, for display and for retention periods.
inline int64_t GetUnixSeconds() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now())
      .time_since_epoch()
      .count();
}

inline int64_t GetUnixNanoseconds() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

// Returns false, as soon as possible, if a stop is requested.
inline bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  Mutex mutex;
  MutexLock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// Calls `condition` every `interval` until it is true. Returns false if `timeout` passes first.
template <typename Condition>
bool PollUntil(const Condition& condition, Duration timeout,
               Duration interval = std::chrono::milliseconds(10)) {
  const MonotonicTime start_time = GetMonotonicTime();
  while (!condition()) {
    if (GetMonotonicTime() - start_time >= timeout) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace zenith
