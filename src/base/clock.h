// Time. Timeouts and ages use the monotonic clock, so a jump of the wall clock cannot affect them.
#pragma once

#include <chrono>
#include <cstdint>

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

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace zenith
