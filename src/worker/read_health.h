// Tells whether the cause of a client's I/O errors persists.
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "base/mutex.h"
#include "fetch/fetcher.h"

namespace zenith {

// Reads count as failing from an I/O error or retry until the objects that caused it have been
// fetched. It fetches them itself, since a node that its health check has drained runs no job that
// would. An error expires after a few minutes, because its object may no longer be needed.
// Thread-safe.
class ReadHealth {
 public:
  // Call when a fetch fails for good, before its readers learn of it.
  void RecordFailedFetch(const ObjectRef& object, const Status& error);
  // Call if a request gets an I/O error, or is repeated instead.
  void RecordIoError();
  // Call regularly while a request has waited for long. That is an error if no fetch progresses.
  void RecordLongWait();

  // The error names no path. While there is one, this starts one fetch at a time; stop
  // `fetcher` before destroying this object. Never blocks.
  Status CheckReads(Fetcher& fetcher);

 private:
  struct Failure {
    std::optional<ObjectRef> object;  // Unset if no failed fetch explains the I/O error.
    Status error;
    MonotonicTime time;
  };

  void RetryOldestFetch(Fetcher& fetcher, Duration interval);

  std::atomic<MonotonicTime> last_check_time_;
  Mutex mutex_;
  Failure last_failed_fetch_ ABSL_GUARDED_BY(mutex_);
  std::deque<Failure> failures_
      ABSL_GUARDED_BY(mutex_);  // Those that a program has seen, oldest first.
  MonotonicTime long_wait_expiry_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t fetched_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime progress_time_ ABSL_GUARDED_BY(mutex_);  // When `fetched_bytes_` last changed.
  // When the last retry failed. MonotonicTime::max() during a retry.
  MonotonicTime failed_retry_time_ ABSL_GUARDED_BY(mutex_) = MonotonicTime::min();
};

}  // namespace zenith
