// The proxy's stored objects, as response bodies.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/log_throttle.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/text.h"
#include "base/thread_pool.h"
#include "http/message.h"
#include "proxy/suspect_objects.h"
#include "store/disk_cache.h"
#include "store/disk_cache_checker.h"

namespace zenith {

// A DiskCache, and some memory for the objects that it cannot take. Without that, a full, failed or
// hung disk would turn every range request into a WAN fetch of the whole pack. Thread-safe.
class ProxyCache {
 public:
  // `suspects` must outlive this object.
  ProxyCache(std::unique_ptr<DiskCache> disk, SuspectObjects* suspects)
      : disk_(std::move(disk)), suspects_(*suspects) {}

  SuspectObjects& suspects() { return suspects_; }

  // Never blocks. May miss an object that Load would return. Only `range` of the result is sure to
  // be readable without waiting for the disk.
  std::optional<HttpBody> Find(const Hash& hash, ByteRange range = {0, UINT64_MAX});

  // Never blocks.
  bool Contains(const Hash& hash) const { return disk_->Contains(hash) || memory_.Contains(hash); }

  // Writes the entry if only the memory has it, and returns whether the disk has it then. Waits for
  // the disk.
  bool EnsureOnDisk(const Hash& hash);
  // See DiskCache for these two.
  void Renew(const Hash& hash) { disk_->Renew(hash); }
  Status SyncAllEntries() { return disk_->SyncAllEntries(); }

  // Reads the object and verifies it again.
  std::optional<HttpBody> Load(const Hash& hash);
  std::optional<std::string> LoadBytes(const Hash& hash);

  // `bytes` must pass PartCache::IsEntryIntact. Keeps nothing if `inventory_count`, read before
  // their fetch began, is out of date. SuspectObjects must have admitted the object. Waits for the
  // disk only while that completes writes. With `is_demand`, the write precedes the queued ones.
  HttpBody Store(const Hash& hash, std::string bytes, uint64_t inventory_count,
                 bool is_demand = false);

  // Makes the next Store of `hash` replace the entry.
  void Forget(const Hash& hash) {
    disk_->Forget(hash);
    memory_.Erase(hash);
  }
  // See DiskCache::VisitEntries.
  void VisitEntries(const std::function<void(const Hash&, uint64_t)>& visit) const {
    disk_->VisitEntries(visit);
  }

  // Erases `packs`, and stores none of them until the next call. Waits for the disk.
  Status SetPurgedPacks(std::span<const Hash> packs);
  // Erases the objects that `inventory` lacks. Waits for the disk. If that fails, repeat it with
  // `is_repetition`, which disturbs neither the fetches nor the memory, the only cache left.
  Status ApplyInventory(const absl::flat_hash_set<HashPrefix>& inventory,
                        bool is_repetition = false);
  // First waits for the writes that have passed MayBePurged, and then for the disk.
  Status EraseIf(const std::function<bool(HashPrefix)>& should_erase);
  // The inventories that have begun, and those that are applied.
  uint64_t inventory_count() const { return inventory_count_; }
  uint64_t applied_inventory_count() const { return applied_inventory_count_; }

  DiskCacheStatistics GetStatistics() const { return disk_->GetStatistics(); }
  CacheCheckProgress RequestCheck() const { return checker_.RequestCheck(); }

 private:
  static constexpr uint64_t kMemoryBytes = 128 * kMiB;

  // Returns kDeadlineExceeded if the disk is stalled. The write may then still succeed later.
  Status WriteToDisk(const Hash& hash, const HttpBody& body, uint64_t inventory_count,
                     bool is_demand);
  Status PutUnlessPurged(const Hash& hash, std::string_view bytes, uint64_t inventory_count);
  // An EraseIf that begins during `write` waits for it.
  Status RunWrite(absl::FunctionRef<Status()> write);
  // Returns from when on the disk counts as stalled unless it completes a write.
  MonotonicTime GetStallDeadline();
  bool MayBePurged(const Hash& hash, uint64_t inventory_count);

  const std::unique_ptr<DiskCache> disk_;
  SuspectObjects& suspects_;
  mutable DiskCacheChecker checker_{*disk_};
  std::atomic<uint64_t> memory_only_count_ = 0;
  std::atomic<uint64_t> inventory_count_ = 0;
  std::atomic<uint64_t> applied_inventory_count_ = 0;
  LogThrottle log_throttle_;
  Mutex insertion_mutex_;  // Held while `memory_` may have an entry that a purge has missed.
  LruCache<Hash, HttpBody> memory_{kMemoryBytes};

  Mutex mutex_;
  uint64_t unwritten_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime write_progress_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t next_write_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<uint64_t> running_write_ids_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable write_end_condition_;
  absl::flat_hash_set<HashPrefix> purged_packs_ ABSL_GUARDED_BY(mutex_);
  // Their queues are bounded by kMemoryBytes. Destroyed first.
  ThreadPool write_pool_{"proxy-write", 8, SIZE_MAX};
  ThreadPool demand_write_pool_{"proxy-write", 8, SIZE_MAX};
};

}  // namespace zenith
