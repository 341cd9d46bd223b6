// Bounds the memory of decoded traces, and of the jobs that replay them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/lru_cache.h"
#include "base/mutex.h"
#include "worker/prefetch/trace/release_traces.h"

namespace zenith {

// Traces that a job uses cannot be evicted, so they and each job's replay state are charged first.
// The rest of the capacity keeps unused traces. Own it by a shared pointer. Thread-safe.
class TraceCache : public std::enable_shared_from_this<TraceCache> {
 public:
  explicit TraceCache(uint64_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), unused_traces_(capacity_bytes) {}

  // Returns null if `key` is not cached. The result is not charged.
  ReleaseTracesPtr Find(size_t key);
  void Insert(size_t key, ReleaseTracesPtr traces);

  // Returns `traces`, or the cached ones of `key`, for one job. They are charged until the last
  // copy of the result is destroyed. Returns null if that exceeds the capacity, unless none are in
  // use.
  ReleaseTracesPtr Acquire(size_t key, const ReleaseTracesPtr& traces);

 private:
  struct UsedTraces {
    ReleaseTracesPtr traces;
    size_t job_count = 0;
  };

  uint64_t GetChargedBytes(const UsedTraces& used) const;
  void Release(size_t key);

  const uint64_t capacity_bytes_;
  Mutex mutex_;
  absl::flat_hash_map<size_t, UsedTraces> used_traces_ ABSL_GUARDED_BY(mutex_);
  uint64_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  LruCache<size_t, ReleaseTracesPtr> unused_traces_;
};

}  // namespace zenith
