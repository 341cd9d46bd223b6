#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/mutex.h"
#include "store/disk_cache.h"
#include "store/disk_cache_segment.h"
#include "store/refetch_filter.h"

namespace zenith {

using CacheSegmentPtr = std::shared_ptr<CacheSegment>;

struct CacheLocation {
  CacheSegmentPtr segment;
  uint32_t offset = 0;
  uint32_t size = 0;
  bool is_verified = false;  // Recently, and its file has not been modified since.
  bool is_near_eviction = false;
  bool is_in_older_half = false;
};

// What one process knows of a disk cache: its segments, ordered by number from the oldest to the
// newest, and the newest copy of each entry. Does no I/O. Thread-safe, but callers serialize the
// methods that add or remove segments and records.
class DiskCacheIndex {
 public:
  enum class RecordSource { kStartup, kOwnWrite, kOtherProcess };
  enum class RemovalCause { kEviction, kExternal };

  // An entry ages with the bytes and with the entries that follow it, whichever reach their limit
  // first. The caller enforces both limits.
  explicit DiskCacheIndex(uint64_t max_entry_count)
      : statistics_{.max_entry_count = max_entry_count} {}

  // Adds `segment` or updates its size. Call after each change of that.
  void AddRecords(const CacheSegmentPtr& segment, std::span<const CacheRecord> records,
                  RecordSource source);
  void RemoveSegments(std::span<const CacheSegmentPtr> segments, RemovalCause cause);
  // Drops the entries of the oldest segments, whose bytes still count, until at most `max_count`
  // remain.
  void LimitEntryCount(uint64_t max_count);
  void EraseIf(const std::function<bool(HashPrefix)>& should_erase);
  void Erase(const CacheKey& key);

  // These return null if there is no such segment.
  CacheSegmentPtr FindSegment(uint32_t number) const;
  CacheSegmentPtr FindOldestSegment() const;
  CacheSegmentPtr FindLastWrittenSegment() const { return FindSegment(last_written_number_); }
  std::vector<CacheSegmentPtr> ListNewestSegments(size_t max_count = SIZE_MAX) const;
  size_t GetSegmentCount() const;
  // Returns the size of the data in the segments above `number`.
  uint64_t GetNewerBytes(uint32_t number) const;

  bool Contains(const CacheKey& key) const;
  // Calls `visit` with the key and the size of each entry.
  void VisitEntries(const std::function<void(const CacheKey&, uint64_t)>& visit) const;
  // Counts as a use of the entry.
  std::optional<CacheLocation> Find(const CacheKey& key);
  // Drops the entry unless `is_intact`. Does nothing if it has left `location`.
  void RecordVerification(const CacheKey& key, const CacheLocation& location, bool is_intact);
  void ClearVerification(const CacheKey& key);
  void ClearVerifications(uint32_t segment_number);
  // The highest number of a segment in which an entry was corrupt.
  uint32_t GetLastCorruptNumber() const;

  // Returns true if the absent entry `key` should be stored. See RefetchFilter.
  bool AdmitEntry(const CacheKey& key, uint64_t byte_count);
  void CountWrite(uint64_t byte_count, bool is_copy);
  void CountFailedWrite();
  void SetCapacity(uint64_t capacity_bytes);
  DiskCacheStatistics GetStatistics() const;

 private:
  struct Entry {
    uint32_t segment_number = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
    uint32_t verified_until_seconds = 0;  // On the monotonic clock.
  };

  struct Slot {
    CacheSegmentPtr segment;
    uint64_t log_position = 0;     // Grows by the `data_bytes` of each older segment.
    uint64_t record_position = 0;  // Grows by the records of each older segment.
    uint64_t data_bytes = 0;
    uint64_t disk_bytes = 0;
    // A verification with a lower Entry::verified_until_seconds precedes a modification.
    uint32_t min_verified_until_seconds = 0;
    bool is_indexed = true;  // See LimitEntryCount.
  };

  static uint32_t GetVerificationEnd(const Slot& slot, uint32_t now_seconds);
  bool IsNearlyFull() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<uint32_t> last_written_number_ = 0;  // By this process.
  mutable Mutex mutex_;
  absl::flat_hash_map<CacheKey, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::map<uint32_t, Slot> slots_ ABSL_GUARDED_BY(mutex_);
  uint64_t log_size_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t log_record_count_ ABSL_GUARDED_BY(mutex_) = 0;
  DiskCacheStatistics statistics_ ABSL_GUARDED_BY(mutex_);
  uint64_t copied_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // See kCopiedBytesPerNewByte.
  uint32_t last_corrupt_number_ ABSL_GUARDED_BY(mutex_) = 0;
  RefetchFilter refetch_filter_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
