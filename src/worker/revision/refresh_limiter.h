// Bounds the manifest requests that users cause by naming revisions and tags.
#pragma once

#include <functional>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// What a caller gets for an absent name after several refreshes have not found theirs.
enum class ThrottlePolicy {
  kUseLastResult,  // For path lookups, which programs repeat. It may be three seconds old.
  kWait,           // For the start of a job: a current answer, after about a second.
};

// Runs one refresh at a time. Callers that wait for the same one share the next. Thread-safe.
class RefreshLimiter {
 public:
  // Asks the replicas.
  using RefreshFunction = std::function<Status()>;

  explicit RefreshLimiter(RefreshFunction refresh) : refresh_(std::move(refresh)) {}

  // Returns the result of a refresh that started after this call, except as `policy` allows.
  // `is_name_absent` tells whether the adopted revision lacks the caller's name. Blocks.
  Status Refresh(const std::function<bool()>& is_name_absent, ThrottlePolicy policy);

 private:
  // Returns nullopt if `needs_budget` is true and the budget is exhausted.
  std::optional<Status> TryRefresh(const std::function<bool()>& is_name_absent,
                                   MonotonicTime call_time, bool needs_budget);

  const RefreshFunction refresh_;
  Mutex mutex_;  // Held during a refresh.
  MonotonicTime last_start_time_ ABSL_GUARDED_BY(mutex_);
  Status last_result_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime budget_refill_time_
      ABSL_GUARDED_BY(mutex_);  // When the budget for absent names is full again.
};

}  // namespace zenith
