// Finds out which preloaded files a job opens. journal/trace-selection.md has the reasons.
#pragma once

#include <atomic>
#include <string_view>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "worker/prefetch/trace/release_traces.h"

namespace zenith {

// The kernel does not report the use of a cached name or page. So a monitored file enters its
// caches with an entry that has already expired, and the first use costs one LOOKUP without a
// fetch. One monitor serves all jobs of a mount. Thread-safe; never blocks.
class FileUseMonitor {
 public:
  // Each file costs two requests, so that a job loses at most about 0.1 s.
  static constexpr size_t kMaxFileCount = 1024;

  // Monitors the next kMaxFileCount files that `traces` read, and that get an inode without a job's
  // lookup.
  void Start(const ReleaseTracesPtr& traces);
  void Reset();

  // See AccessObserver::ShouldExpireEntry.
  bool ShouldExpireEntry(std::string_view directory, std::string_view name, bool is_new_inode);
  // A job has looked up `path`, which ends its monitoring. Returns false if it was not monitored.
  bool RecordLookup(std::string_view path);
  // True if `path` is monitored, so that no job has used it.
  bool IsUnused(std::string_view path) const;

 private:
  std::atomic<bool> is_started_ = false;
  mutable Mutex mutex_;
  std::weak_ptr<const ReleaseTraces> traces_ ABSL_GUARDED_BY(mutex_);
  size_t remaining_file_count_ ABSL_GUARDED_BY(mutex_) = 0;
  RecentSet<size_t> unused_path_hashes_ ABSL_GUARDED_BY(mutex_){8 * kMaxFileCount};
};

}  // namespace zenith
