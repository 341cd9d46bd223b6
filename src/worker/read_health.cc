#include "worker/read_health.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr size_t kMaxFailureCount = 8;
constexpr std::chrono::seconds kMaxReportDelay{5};  // From a failed fetch to its I/O error.
constexpr std::chrono::seconds kRetryInterval{2};
// While checks come more often than this, as from `zenith probe`, whose timeout must also cover the
// fetch. See journal/read-health-retries.md.
constexpr std::chrono::milliseconds kPolledRetryInterval{250};
constexpr std::chrono::seconds kLongWaitLifetime{1};
constexpr std::chrono::seconds kMaxTimeWithoutProgress{20};
constexpr std::chrono::minutes kFailureLifetime{5};
constexpr std::chrono::minutes kUnexplainedFailureLifetime{1};

}  // namespace

void ReadHealth::RecordFailedFetch(const ObjectRef& object, const Status& error) {
  const MutexLock lock(mutex_);
  last_failed_fetch_ = {object, error, GetMonotonicTime()};
}

void ReadHealth::RecordIoError() {
  const MonotonicTime now = GetMonotonicTime();
  const MutexLock lock(mutex_);
  Failure failure = last_failed_fetch_;
  if (!failure.object || now - failure.time > kMaxReportDelay) {
    failure = {std::nullopt, UnavailableError("the mount's log has the cause"), now};
  }
  std::erase_if(failures_, [&](const Failure& other) { return other.object == failure.object; });
  failures_.push_back(std::move(failure));
  if (failures_.size() > kMaxFailureCount) failures_.pop_front();
}

void ReadHealth::RecordLongWait() {
  const MutexLock lock(mutex_);
  long_wait_expiry_time_ = GetMonotonicTime() + kLongWaitLifetime;
}

Status ReadHealth::CheckReads(Fetcher& fetcher) {
  const MonotonicTime now = GetMonotonicTime();
  const bool is_polled = now - last_check_time_.exchange(now) < kPolledRetryInterval;
  RetryOldestFetch(fetcher, is_polled ? kPolledRetryInterval : kRetryInterval);
  const uint64_t fetched_bytes = fetcher.GetStatistics().fetched_bytes;
  const MutexLock lock(mutex_);
  if (std::exchange(fetched_bytes_, fetched_bytes) != fetched_bytes) progress_time_ = now;
  std::erase_if(failures_, [now](const Failure& failure) {
    return now - failure.time > (failure.object ? kFailureLifetime : kUnexplainedFailureLifetime);
  });
  if (!failures_.empty())
    return UnavailableError("reads fail or are being retried: {}", failures_.back().error);
  if (now >= long_wait_expiry_time_ || now - progress_time_ < kMaxTimeWithoutProgress)
    return OkStatus();
  return UnavailableError("reads wait, and no source has sent data for {} s",
                          kMaxTimeWithoutProgress.count());
}

void ReadHealth::RetryOldestFetch(Fetcher& fetcher, Duration interval) {
  std::optional<ObjectRef> object;
  {
    const MutexLock lock(mutex_);
    for (const Failure& failure : failures_) {
      if (!object) object = failure.object;
    }
    if (!object || GetMonotonicTime() - interval < failed_retry_time_) return;
    failed_retry_time_ = MonotonicTime::max();
  }
  const auto handle_result = [this, &fetcher, object](const StatusOr<FetchedBytes>& result) {
    MutexLock lock(mutex_);
    failed_retry_time_ = result.ok() ? MonotonicTime::min() : GetMonotonicTime();
    if (!result.ok()) return;
    std::erase_if(failures_, [&](const Failure& failure) { return failure.object == object; });
    lock.unlock();
    RetryOldestFetch(fetcher, kRetryInterval);
  };
  fetcher.FetchObject(*object, FetchPriority::kDemand, handle_result);
}

}  // namespace zenith
