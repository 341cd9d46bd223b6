#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/log_throttle.h"
#include "base/mutex.h"

namespace zenith {

struct RecentError {
  int64_t unix_seconds = 0;
  std::string message;
  uint64_t count = 1;               // Occurrences of the same message.
  std::optional<uint32_t> user_id;  // Whose request failed, if any.
};

// The latest errors of a client, for `zenith status`. Thread-safe.
class ErrorLog {
 public:
  // Also writes a warning, unless `message` is a repetition or warnings come too fast: an outage
  // fails many requests in the same way.
  void AddWarning(const std::string& message);
  // Always writes a log line.
  void AddError(const std::string& message, std::optional<uint32_t> user_id = {});

  // Oldest first.
  std::vector<RecentError> GetRecentErrors() const;

 private:
  // Returns how often `message` has occurred.
  uint64_t Add(const std::string& message, std::optional<uint32_t> user_id);

  LogThrottle warning_throttle_{std::chrono::milliseconds(500), /*burst_count=*/20};
  mutable Mutex mutex_;
  std::deque<RecentError> errors_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
