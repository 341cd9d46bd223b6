#include "store/disk_cache_checker.h"

#include <pthread.h>

#include "base/log_throttle.h"
#include "base/logging.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kCheckInterval{5};

}  // namespace

DiskCacheChecker::DiskCacheChecker(DiskCache& cache)
    : cache_(cache), thread_(std::bind_front(&DiskCacheChecker::RunChecks, this)) {}

CacheCheckProgress DiskCacheChecker::RequestCheck() {
  const MutexLock lock(mutex_);
  progress_.requested_number = started_number_ + 1;
  check_requested_.notify_one();
  return progress_;
}

void DiskCacheChecker::RunChecks(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "cache-checker");
  LogThrottle log_throttle;
  while (true) {
    MutexLock lock(mutex_);
    check_requested_.wait_for(lock, stop_token, kCheckInterval, [this] {
      mutex_.AssumeHeld();
      return progress_.requested_number > started_number_;
    });
    if (stop_token.stop_requested()) return;
    ++started_number_;
    lock.unlock();
    const uint64_t old_removed_bytes = cache_.GetStatistics().removed_bytes;
    const Status status = cache_.DropRemovedEntries();
    if (log_throttle.ShouldLog(status)) LogWarning("cannot check the disk cache: {}", status);
    if (const uint64_t byte_count = cache_.GetStatistics().removed_bytes - old_removed_bytes) {
      LogWarning("another process has removed {} of the disk cache", FormatByteSize(byte_count));
    }
    lock.lock();
    if (status.ok()) progress_.completed_number = started_number_;
  }
}

}  // namespace zenith
