#pragma once

#include <utility>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"
#include "base/token_bucket.h"

namespace zenith {

// Keeps a recurring problem from filling the log. Thread-safe.
class LogThrottle {
 public:
  // Allows `burst_count` lines at once, and then one per `interval`.
  LogThrottle(Duration interval, int burst_count) : tokens_(burst_count, interval) {}
  LogThrottle() : LogThrottle(std::chrono::seconds(30), 1) {}

  bool ShouldLog(MonotonicTime now = GetMonotonicTime()) {
    const MutexLock lock(mutex_);
    if (!tokens_.HasToken(now)) return false;
    tokens_.TakeToken(now);
    return true;
  }

  // For a retry loop, which passes the result of each attempt. An error whose code differs from
  // that of the attempt before is always logged. Messages vary too much to compare.
  bool ShouldLog(const Status& result) {
    if (const MutexLock lock(mutex_); std::exchange(last_code_, result.code()) != result.code()) {
      tokens_.Refill();
    }
    return !result.ok() && ShouldLog();
  }

 private:
  Mutex mutex_;
  TokenBucket tokens_ ABSL_GUARDED_BY(mutex_);
  StatusCode last_code_ ABSL_GUARDED_BY(mutex_) = StatusCode::kOk;
};

}  // namespace zenith
