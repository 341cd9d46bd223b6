#include "worker/read_health.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr size_t kMaxFailureCount = 8;
constexpr std::chrono::seconds kMaxReportDelay{5};  // From a failed fetch to its I/O error.
constexpr std::chrono::seconds kRetryInterval{2};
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

Status ReadHealth::CheckReads(Fetcher& fetcher) {
  RetryOldestFetch(fetcher);
  const MutexLock lock(mutex_);
  std::erase_if(failures_, [now = GetMonotonicTime()](const Failure& failure) {
    return now - failure.time > (failure.object ? kFailureLifetime : kUnexplainedFailureLifetime);
  });
  if (failures_.empty()) return OkStatus();
  return UnavailableError("reads fail with an I/O error: {}", failures_.back().error);
}

void ReadHealth::RetryOldestFetch(Fetcher& fetcher) {
  std::optional<ObjectRef> object;
  {
    const MutexLock lock(mutex_);
    for (const Failure& failure : failures_) {
      if (!object) object = failure.object;
    }
    if (!object || GetMonotonicTime() < next_retry_time_) return;
    next_retry_time_ = MonotonicTime::max();
  }
  const auto handle_result = [this, &fetcher, object](const StatusOr<FetchedBytes>& result) {
    MutexLock lock(mutex_);
    next_retry_time_ = result.ok() ? MonotonicTime() : GetMonotonicTime() + kRetryInterval;
    if (!result.ok()) return;
    std::erase_if(failures_, [&](const Failure& failure) { return failure.object == object; });
    lock.unlock();
    RetryOldestFetch(fetcher);
  };
  fetcher.FetchObject(*object, FetchPriority::kDemand, handle_result);
}

}  // namespace zenith
