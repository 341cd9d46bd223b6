#pragma once

#include <condition_variable>
#include <thread>

#include "base/mutex.h"
#include "store/disk_cache.h"

namespace zenith {

// Checks are numbered from 1.
struct CacheCheckProgress {
  uint64_t requested_number = 0;  // This check begins after the request.
  uint64_t completed_number = 0;  // Of the last successful check.
};

// Calls DiskCache::DropRemovedEntries every few seconds, and on request. Thread-safe.
class DiskCacheChecker {
 public:
  explicit DiskCacheChecker(DiskCache& cache);

  // Never blocks.
  CacheCheckProgress RequestCheck();

 private:
  void RunChecks(const std::stop_token& stop_token);

  DiskCache& cache_;
  Mutex mutex_;
  std::condition_variable_any check_requested_;
  uint64_t started_number_ ABSL_GUARDED_BY(mutex_) = 0;
  CacheCheckProgress progress_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace zenith
