// Bounds the manifest requests that users cause by naming revisions and tags.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Runs one refresh at a time. Callers that wait for the same one share the next. Thread-safe.
class RefreshLimiter {
 public:
  // Asks the replicas, and returns whether that changed the adopted revision.
  using RefreshFunction = std::function<StatusOr<bool>(bool is_name_absent)>;

  explicit RefreshLimiter(RefreshFunction refresh) : refresh_(std::move(refresh)) {}

  // Returns the result of a refresh that started after this call. The exception is a name that the
  // adopted revision lacks, which is most likely mistyped: after a few such refreshes have found
  // nothing, it gets the last result for up to three seconds. Blocks.
  Status Refresh(bool is_name_absent);

 private:
  const RefreshFunction refresh_;
  Mutex mutex_;  // Held during a refresh.
  MonotonicTime last_start_time_ ABSL_GUARDED_BY(mutex_);
  Status last_result_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime budget_refill_time_
      ABSL_GUARDED_BY(mutex_);  // When the budget for absent names is full again.
};

}  // namespace zenith
