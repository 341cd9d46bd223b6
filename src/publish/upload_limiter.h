#pragma once

#include <algorithm>
#include <condition_variable>

#include "base/clock.h"
#include "base/mutex.h"

namespace zenith {

// Limits the number of concurrent uploads of similar size to what the link carries in a few
// seconds. Further connections would only overflow its queue and starve each other. Thread-safe.
class UploadLimiter {
 public:
  explicit UploadLimiter(int max_count) : max_count_(max_count) {}

  // Blocks until an upload may start. Call FinishUpload after it.
  void BeginUpload() {
    MutexLock lock(mutex_);
    has_capacity_.wait(
        lock, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return active_count_ < limit_; });
    ++active_count_;
  }

  void FinishUpload(Duration duration) {
    const MutexLock lock(mutex_);
    const double fitting_count =
        active_count_-- * kTargetSeconds / std::max(ToSeconds(duration), 1e-3);
    limit_ = static_cast<int>(std::clamp<double>(fitting_count, kMinCount, max_count_));
    has_capacity_.notify_all();
  }

 private:
  static constexpr int kMinCount = 2;  // One sends while the other waits for its response.
  static constexpr double kTargetSeconds = 4;

  const int max_count_;
  Mutex mutex_;
  std::condition_variable has_capacity_;
  int limit_ ABSL_GUARDED_BY(mutex_) = 2 * kMinCount;
  int active_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
