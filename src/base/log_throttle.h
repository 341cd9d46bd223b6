#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Keeps a recurring problem from filling the log. Thread-safe.
class LogThrottle {
 public:
  // Allows `burst_count` lines at once, and then one per `interval`.
  LogThrottle(Duration interval, int burst_count)
      : interval_(interval), burst_count_(burst_count) {}
  LogThrottle() : LogThrottle(std::chrono::seconds(30), 1) {}

  bool ShouldLog(MonotonicTime now = GetMonotonicTime()) {
    const MutexLock lock(mutex_);
    if (budget_full_time_ > now + (burst_count_ - 1) * interval_) return false;
    budget_full_time_ = std::max(budget_full_time_, now) + interval_;
    return true;
  }

  // For a retry loop, which passes the result of each attempt. An error whose code differs from
  // that of the attempt before is always logged. Messages vary too much to compare.
  bool ShouldLog(const Status& result) {
    if (const MutexLock lock(mutex_); std::exchange(last_code_, result.code()) != result.code()) {
      budget_full_time_ = MonotonicTime();
    }
    return !result.ok() && ShouldLog();
  }

 private:
  const Duration interval_;
  const int burst_count_;
  Mutex mutex_;
  MonotonicTime budget_full_time_ ABSL_GUARDED_BY(mutex_);
  StatusCode last_code_ ABSL_GUARDED_BY(mutex_) = StatusCode::kOk;
};

}  // namespace zenith
