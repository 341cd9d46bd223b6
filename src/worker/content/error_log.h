#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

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

  mutable std::mutex mutex_;  // Guards every member below.
  std::deque<RecentError> errors_;
  MonotonicTime next_warning_time_;
};

}  // namespace zenith
