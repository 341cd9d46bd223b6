#pragma once

#include <set>
#include <string>

#include "base/clock.h"
#include "store/disk_cache_changes.h"
#include "store/disk_cache_index.h"
#include "store/disk_cache_lock.h"

namespace zenith {

// The segment files of a disk cache: appends to them, evicts them, and keeps a DiskCacheIndex in
// step with what other processes do to them. Not thread-safe.
//
// A process appends only to the one segment whose flock it holds, and any process evicts the
// segment with the lowest number. So none waits for another (journal/shared-cache.md).
class DiskCacheLog {
 public:
  // Both arguments must outlive this object.
  DiskCacheLog(const DiskCacheOptions& options, DiskCacheIndex& index);

  // Call once, before the other methods.
  Status Load();
  Status Store(const CacheAppend& append);
  // Reads what the processes that share the directory have reported since the last call.
  void LoadChanges();
  // See SegmentChangeTable::HasChanged.
  bool HasChanges() const { return changes_.HasChanged(directory_lock_.descriptor()); }
  // Compares `segments` with `names`, a listing of the directory that began after they were opened.
  void CheckFiles(std::span<const CacheSegmentPtr> segments, const std::set<std::string>& names);
  // Durably removes the segment files that the index lacks, such as those of a failed eviction.
  // Not for a shared cache.
  Status RemoveUnindexedFiles();
  // Returns true, and voids the segment's verifications, if another process has written to it.
  bool DetectModification(CacheSegment& segment);
  // See DiskCache::ShrinkIfUnused.
  bool ShrinkIfUnused(uint64_t max_bytes);
  uint64_t GetMaxAppendBytes() const;

 private:
  uint64_t GetMaxSegmentBytes() const;
  Status LoadSegment(uint32_t number, CacheSegment::Access access,
                     DiskCacheIndex::RecordSource source);
  // Adds the segment `number`, or its new records.
  void FollowSegment(uint32_t number);
  Status Append(CacheAppend append);
  bool CanAppend(const CacheSegment& segment, uint64_t byte_count) const;
  // Makes `open_segment_` one that accepts `byte_count` bytes.
  Status OpenSegment(uint64_t byte_count);
  void SealSegment();
  void LimitDirtyBytes();
  void UpdateLimit();
  void UpdateCapacity();
  void EnforceCapacity();
  Status EnsureFreeSpace(uint64_t required_bytes);
  void LimitEntryCount(uint64_t max_count);
  void LimitSegmentCount();
  bool EvictOldestSegment();
  void RemoveSegments(std::span<const CacheSegmentPtr> segments,
                      DiskCacheIndex::RemovalCause cause);
  void ReportChange(SegmentChange change);

  const DiskCacheOptions& options_;
  DiskCacheIndex& index_;
  DiskCacheLock directory_lock_;
  SegmentChangeTable changes_;    // In the file of `directory_lock_`.
  CacheSegmentPtr open_segment_;  // May be null.
  uint64_t max_bytes_ = 0;        // The largest limit of the processes, within the grace period.
  MonotonicTime max_bytes_time_;  // When a process last had that limit.
  bool is_limit_provisional_ = false;  // The capacity is the size at a restart.
  uint32_t last_number_ = 0;
  uint64_t unchecked_bytes_ = 0;  // Appended since UpdateCapacity.
  uint64_t space_check_interval_bytes_;
};

}  // namespace zenith
