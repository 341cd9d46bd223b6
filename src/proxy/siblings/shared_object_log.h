// The cached objects of which a sibling should keep a second copy.
#pragma once

#include <deque>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "base/signing.h"
#include "proxy/parts/part_cache.h"
#include "proxy/siblings/sibling_protocol.h"

namespace zenith {

// An object is shared once it is pushed, or two workers have asked for it. It enters the log when
// it is also cached, with each further part that is stored, and again if workers still use it after
// kRelistingInterval, by when a sibling may have evicted it. Thread-safe; no method blocks.
class SharedObjectLog {
 public:
  // Keeps the newest entries, up to `max_bytes` of objects. With 0, it records nothing.
  SharedObjectLog(const PartCache& cache, uint64_t max_bytes)
      : cache_(cache), max_bytes_(max_bytes) {}

  // Call for each request or hint of a worker.
  void RecordUse(const ObjectRef& object, uint64_t worker_id);
  // Does nothing if `object` is in the log, so that two siblings do not renew each other's entries.
  void RecordSharing(const ObjectRef& object);
  void RecordStore(const ObjectPart& part);

  // Starts at the oldest entry if `cursor` is of another instance.
  SharedObjectPage ReadPage(LogCursor cursor) const;
  uint64_t instance_id() const { return instance_id_; }

 private:
  struct Usage {
    uint64_t first_worker_id = 0;
    bool is_shared = false;
    uint64_t entry_number = 0;  // Of its latest entry. Entries are numbered from 1.
    MonotonicTime entry_time;
  };

  Usage& GetUsage(const Hash& hash, uint64_t worker_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Appends what is cached of `part`.
  void AppendIfCached(ObjectPart part, Usage& usage) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  static constexpr size_t kMaxEntryCount = 65'536;

  const PartCache& cache_;
  const uint64_t max_bytes_;
  const uint64_t instance_id_ = ComputeHash(GenerateRandomBytes(Hash::kSize)).GetPrefix();

  mutable Mutex mutex_;
  RecentMap<Hash, Usage> usages_ ABSL_GUARDED_BY(mutex_){kMaxEntryCount};
  std::deque<ObjectPart> entries_ ABSL_GUARDED_BY(mutex_);
  uint64_t dropped_entry_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t entry_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
