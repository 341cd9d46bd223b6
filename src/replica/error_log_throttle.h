// Keeps a retry loop from filling the log.
#pragma once

#include <utility>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

// Not thread-safe.
class ErrorLogThrottle {
 public:
  // Takes the result of each attempt. Returns true for an error whose code differs from that of the
  // attempt before, and for a lasting one every 30 seconds. Messages vary too much to compare.
  bool ShouldLog(const Status& result) {
    const bool is_new = std::exchange(last_code_, result.code()) != result.code();
    const MonotonicTime now = GetMonotonicTime();
    if (result.ok() || (!is_new && now - last_log_time_ < std::chrono::seconds(30))) return false;
    last_log_time_ = now;
    return true;
  }

 private:
  StatusCode last_code_ = StatusCode::kOk;
  MonotonicTime last_log_time_;
};

}  // namespace zenith
