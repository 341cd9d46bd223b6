#include "store/disk_cache.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/mutex.h"
#include "base/status.h"
#include "store/disk_cache_lock.h"
#include "store/disk_cache_segment.h"
#include "store/refetch_filter.h"

namespace zenith {
namespace {

using std::chrono::steady_clock;

constexpr uint64_t kMaxSegmentBytes = uint64_t{1} << 30;  // And of an entry: offsets have 32 bits.
constexpr uint64_t kMinSpaceCheckIntervalBytes = 1 << 20;
constexpr uint64_t kMaxSpaceCheckIntervalBytes = 64 << 20;
// An entry that was unused for this long may have left the page cache, where sendfile would stall
// an event loop, and may have decayed on disk. It has to be read and verified again.
constexpr uint32_t kVerifiedIdleSeconds = 600;
// Copying a used entry evicts others, so reads alone may copy only a quarter of the capacity. New
// entries renew that allowance.
constexpr uint64_t kCopiedBytesPerNewByte = 4;

struct IndexEntry {
  uint32_t segment_number = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t verified_until_seconds = 0;  // On the clock of GetSeconds.
};

struct SegmentSlot {
  std::shared_ptr<CacheSegment> segment;
  uint64_t log_position = 0;  // The bytes that were appended to the cache before this segment.
};

struct Location {
  std::shared_ptr<CacheSegment> segment;
  IndexEntry entry;
  bool is_near_eviction = false;
  bool is_in_older_half = false;
};

CacheKey MakeKey(const Hash& hash) {
  CacheKey key;
  std::memcpy(key.data(), hash.bytes.data(), sizeof key);
  return key;
}

uint32_t GetSeconds() {
  const auto uptime = steady_clock::now().time_since_epoch();
  return static_cast<uint32_t>(std::chrono::duration_cast<std::chrono::seconds>(uptime).count());
}

class SegmentedCache final : public DiskCache {
 public:
  explicit SegmentedCache(DiskCacheOptions options) : options_(std::move(options)) {}

  Status Load() {
    if (!options_.is_read_only)
      ZENITH_RETURN_IF_ERROR(directory_lock_.AcquireLock(options_.lock_timeout));
    ZENITH_ASSIGN_OR_RETURN(const std::vector<uint32_t> numbers,
                            CacheSegment::ListNumbers(*options_.file_system, options_.directory));
    const MutexLock write_lock(write_mutex_);
    for (const uint32_t number : numbers) {
      // The writer of a directory that is opened read-only may just have evicted the segment.
      if (Status status = OpenSegment(number); !status.ok() && !options_.is_read_only)
        return status;
      while (GetStatistics().entry_count > options_.max_entries) EvictOldestSegment();
    }
    if (options_.is_read_only) return OkStatus();
    UpdateCapacity();
    EnsureFreeSpace(0).IgnoreError();
    return OkStatus();
  }

  Status PutAll(std::span<const CacheEntry> entries, CacheWriteMode mode) override {
    if (options_.is_read_only)
      return FailedPreconditionError("cache {} is read-only", options_.directory);
    const MutexLock write_lock(write_mutex_);
    const uint64_t max_write_bytes = GetMaxSegmentBytes();
    const bool is_direct = mode == CacheWriteMode::kDirect && options_.allows_direct_writes;
    CacheAppend append{.is_direct = is_direct};
    absl::flat_hash_set<CacheKey> new_keys;
    Status status;
    for (const CacheEntry& entry : entries) {
      const CacheKey key = MakeKey(entry.hash);
      const std::optional<Location> existing = Find(key);
      if (!existing && entry.is_optional && !AdmitEntry(key, entry.bytes.size())) continue;
      if ((existing && IsReadyToSend(*existing)) || !new_keys.insert(key).second) continue;
      CountWrite(entry.bytes.size(), /*is_copy=*/existing.has_value());
      if (append.size + entry.bytes.size() > max_write_bytes ||
          append.records.size() > options_.max_entries / 16) {
        status.Update(Store(std::exchange(append, {.is_direct = is_direct})));
      }
      append.AddEntry(key, entry.bytes);
    }
    status.Update(Store(append));
    return status;
  }

  std::optional<std::string> Get(const Hash& hash) override {
    const CacheKey key = MakeKey(hash);
    const std::optional<Location> location = Find(key);
    if (!location) return std::nullopt;
    DetectModification(*location->segment);
    std::optional<std::string> bytes =
        location->segment->Read(location->entry.offset, location->entry.size);
    const bool is_intact = bytes && ComputeHash(*bytes) == hash;
    RecordVerification(key, location->entry, is_intact);
    if (!is_intact) return std::nullopt;
    if (location->is_near_eviction) Put(hash, *bytes).IgnoreError();
    return bytes;
  }

  std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size) override {
    const std::optional<Location> location = Find(MakeKey(hash));
    if (!location || size > location->entry.size || offset > location->entry.size - size) {
      return std::nullopt;
    }
    if (location->is_near_eviction) Get(hash);
    return location->segment->Read(location->entry.offset + offset, size);
  }

  uint64_t Renew(const Hash& hash) override {
    const CacheKey key = MakeKey(hash);
    const std::optional<Location> location = Find(key);
    if (options_.is_read_only || !location || !location->is_in_older_half) return 0;
    const std::optional<std::string> bytes = Get(hash);
    if (!bytes) return 0;
    if (location->is_near_eviction) return bytes->size();  // Get has copied it.
    CacheAppend append;
    append.AddEntry(key, *bytes);
    const MutexLock write_lock(write_mutex_);
    return Store(append).ok() ? bytes->size() : 0;
  }

  bool Contains(const Hash& hash) const override {
    const MutexLock lock(index_mutex_);
    return index_.contains(MakeKey(hash));
  }

  std::optional<CacheExtent> FindVerified(const Hash& hash) override {
    return FindVerifiedForRange(hash, 0, UINT64_MAX);
  }

  std::optional<CacheExtent> FindVerifiedForRange(const Hash& hash, uint64_t offset,
                                                  uint64_t size) override {
    std::optional<Location> location = Find(MakeKey(hash));
    if (!location || !IsReadyToSend(*location) || DetectModification(*location->segment)) {
      return std::nullopt;
    }
    const IndexEntry& entry = location->entry;
    if (offset >= entry.size) std::tie(offset, size) = std::pair(0, entry.size);
    if (options_.checks_residency &&
        !location->segment->IsResident(entry.offset + offset,
                                       std::min(size, entry.size - offset))) {
      // Put then stores the entry again, in case Get hangs.
      const MutexLock lock(index_mutex_);
      const auto found = index_.find(MakeKey(hash));
      if (found != index_.end()) found->second.verified_until_seconds = 0;
      return std::nullopt;
    }
    const int descriptor = location->segment->descriptor();
    return CacheExtent{descriptor, location->entry.offset, location->entry.size,
                       std::move(location->segment)};
  }

  Status EraseIf(const std::function<bool(HashPrefix)>& should_erase) override {
    std::vector<std::shared_ptr<CacheSegment>> segments;
    {
      const MutexLock write_lock(write_mutex_);
      const MutexLock lock(index_mutex_);
      absl::erase_if(index_, [&](const auto& item) { return should_erase(item.first.front()); });
      for (const auto& [number, slot] : segments_) segments.push_back(slot.segment);
    }
    // `index_` has only the newest copy of an entry. Appends continue between two segments, and may
    // add to `index_` what is then overwritten.
    Status status;
    for (const auto& segment : segments) {
      const MutexLock write_lock(write_mutex_);
      status.Update(segment->EraseIf([&](const CacheKey& key) {
        if (!should_erase(key.front())) return false;
        const MutexLock lock(index_mutex_);
        index_.erase(key);
        return true;
      }));
    }
    return status;
  }

  bool ShrinkIfUnused(uint64_t max_bytes) override {
    const MutexLock write_lock(write_mutex_);
    const auto lock = WaitForFileLock(directory_lock_.GetPath(), {}, *options_.file_system);
    if (!lock.ok()) return false;
    while (GetStatistics().used_bytes > max_bytes && !segments_.empty()) {
      segments_.begin()->second.segment->RemoveFiles();
      EvictOldestSegment();
    }
    return true;
  }

  Status DropRemovedEntries() override {
    const uint32_t max_number = last_segment_number_;
    ZENITH_ASSIGN_OR_RETURN(const std::set<std::string> names, ListFileNames());
    const MutexLock write_lock(write_mutex_);
    DropRemovedSegments(names, max_number);
    return OkStatus();
  }

  Status SyncNewestEntries() override {
    std::vector<std::shared_ptr<CacheSegment>> segments;
    if (const MutexLock lock(index_mutex_); !options_.is_read_only) {
      for (auto slot = segments_.rbegin(); slot != segments_.rend() && segments.size() < 2; ++slot)
        segments.push_back(slot->second.segment);
    }
    Status status;
    for (const auto& segment : segments) status.Update(segment->Sync());
    return status;
  }

  DiskCacheStatistics GetStatistics() const override {
    const MutexLock lock(index_mutex_);
    DiskCacheStatistics statistics = statistics_;
    statistics.entry_count = index_.size();
    return statistics;
  }

 private:
  static bool IsReadyToSend(const Location& location) {
    return location.entry.verified_until_seconds != 0 && !location.is_near_eviction;
  }

  bool IsNearlyFull() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(index_mutex_) {
    return statistics_.used_bytes > statistics_.capacity_bytes / 8 * 7;
  }

  void CountWrite(uint64_t byte_count, bool is_copy) {
    const MutexLock lock(index_mutex_);
    copied_bytes_ =
        is_copy ? copied_bytes_ + byte_count
                : copied_bytes_ - std::min(copied_bytes_, kCopiedBytesPerNewByte * byte_count);
  }

  bool AdmitEntry(const CacheKey& key, uint64_t byte_count) {
    const MutexLock lock(index_mutex_);
    return !IsNearlyFull() ||
           refetch_filter_.AdmitEntry(key, byte_count, statistics_.capacity_bytes);
  }

  StatusOr<std::set<std::string>> ListFileNames() const {
    const auto names = options_.file_system->ListDirectory(options_.directory);
    if (absl::IsNotFound(names.status())) return std::set<std::string>();
    ZENITH_RETURN_IF_ERROR(names.status());
    return std::set<std::string>(names->begin(), names->end());
  }

  // `names` were listed after the segments up to `max_number` were opened.
  void DropRemovedSegments(const std::set<std::string>& names, uint32_t max_number)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    std::vector<std::shared_ptr<CacheSegment>> removed_segments;
    for (const auto& [number, slot] : segments_) {
      if (number > max_number) break;
      const CacheSegment::FileState state = slot.segment->GetFileState(names);
      if (state != CacheSegment::FileState::kComplete) removed_segments.push_back(slot.segment);
      if (state == CacheSegment::FileState::kIncomplete && !options_.is_read_only)
        slot.segment->RemoveFiles();
    }
    if (removed_segments.empty()) return;
    const MutexLock lock(index_mutex_);
    for (const auto& segment : removed_segments) {
      statistics_.used_bytes -= segment->GetDiskBytes();
      statistics_.removed_bytes += segment->GetDiskBytes();
      segments_.erase(segment->number());
    }
    absl::erase_if(index_, [this](const auto& item) {
      return !segments_.contains(item.second.segment_number);
    });
  }

  // Counts as a use of the entry. In the result, `verified_until_seconds` is 0 unless it holds now.
  std::optional<Location> Find(const CacheKey& key) {
    const uint32_t now = GetSeconds();
    const MutexLock lock(index_mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return std::nullopt;
    IndexEntry& entry = found->second;
    entry.verified_until_seconds =
        entry.verified_until_seconds > now ? now + kVerifiedIdleSeconds : 0;
    const SegmentSlot& slot = segments_.at(entry.segment_number);
    const uint64_t newer_bytes = log_size_ - (slot.log_position + entry.offset + entry.size);
    const uint64_t quarter_bytes = statistics_.capacity_bytes / 4;
    const bool is_near_eviction =
        newer_bytes > 3 * quarter_bytes && IsNearlyFull() && copied_bytes_ < quarter_bytes;
    return Location{slot.segment, entry, is_near_eviction, newer_bytes > 2 * quarter_bytes};
  }

  void RecordVerification(const CacheKey& key, const IndexEntry& checked, bool is_intact) {
    const MutexLock lock(index_mutex_);
    const auto found = index_.find(key);
    if (found == index_.end() || found->second.segment_number != checked.segment_number ||
        found->second.offset != checked.offset) {
      return;  // Evicted or replaced meanwhile.
    }
    if (is_intact) {
      refetch_filter_.RecordHit(checked.size);
      found->second.verified_until_seconds = GetSeconds() + kVerifiedIdleSeconds;
    } else {
      index_.erase(found);
      ++statistics_.corrupt_entry_count;
    }
  }

  // Returns true, and voids the segment's verifications, if another process has written to it. An
  // append in progress looks the same, so the decision is then left to the next append or read.
  bool DetectModification(CacheSegment& segment) {
    if (segment.HasExpectedAttributes()) return false;
    const MutexLock write_lock(write_mutex_, std::try_to_lock);
    return write_lock.owns_lock() && DetectModificationLocked(segment);
  }

  bool DetectModificationLocked(CacheSegment& segment) ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    if (segment.HasExpectedAttributes()) return false;
    segment.RecordAttributes();
    const MutexLock lock(index_mutex_);
    for (auto& [key, entry] : index_) {
      if (entry.segment_number == segment.number()) entry.verified_until_seconds = 0;
    }
    return true;
  }

  Status Store(const CacheAppend& append) ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    if (append.records.empty()) return OkStatus();
    Status status = Append(append);
    // A user quota, or a lack of inodes, does not show as a lack of free space.
    if (absl::IsResourceExhausted(status) && unchecked_bytes_ != 0 && EvictOldestSegment()) {
      UpdateCapacity();
      status = Append(append);
    }
    if (!status.ok()) {
      const MutexLock lock(index_mutex_);
      ++statistics_.failed_write_count;
    }
    LimitDirtyBytes();
    return status;
  }

  // Flushes the oldest segments, which the kernel has most likely written already.
  void LimitDirtyBytes() ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    uint64_t dirty_bytes = 0;
    for (auto slot = segments_.rbegin(); slot != segments_.rend(); ++slot) {
      dirty_bytes += slot->second.segment->dirty_bytes();
      if (dirty_bytes > options_.max_dirty_bytes) slot->second.segment->FlushData();
    }
  }

  Status Append(CacheAppend append) ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    const uint64_t record_bytes = append.records.size() * sizeof(CacheRecord);
    const uint64_t required_bytes =
        append.GetMaxDataBytes() + record_bytes + CacheSegment::kOverheadBytes;
    if (unchecked_bytes_ + required_bytes > space_check_interval_bytes_) UpdateCapacity();
    if (Status status = EnsureFreeSpace(required_bytes); !status.ok()) {
      UpdateCapacity();
      return status;
    }
    unchecked_bytes_ += required_bytes;
    if (NeedsNewSegment(append.size)) {
      // Somebody may have emptied the cache by removing its directory.
      ZENITH_RETURN_IF_ERROR(directory_lock_.AcquireLock(/*timeout=*/{}));
      ZENITH_RETURN_IF_ERROR(OpenSegment(last_segment_number_ + 1));
    }
    CacheSegment& segment = *segments_.rbegin()->second.segment;
    DetectModificationLocked(segment);
    const uint64_t old_data_bytes = segment.data_bytes();
    ZENITH_RETURN_IF_ERROR(segment.Append(append));
    const uint64_t data_bytes = segment.data_bytes() - old_data_bytes;
    const uint32_t verified_until_seconds = GetSeconds() + kVerifiedIdleSeconds;
    const MutexLock lock(index_mutex_);
    statistics_.used_bytes += data_bytes + record_bytes;
    log_size_ += data_bytes;
    for (const CacheRecord& record : append.records) {
      index_[record.key] = {segment.number(), record.offset, record.size, verified_until_seconds};
    }
    return OkStatus();
  }

  // A cache has about 256 segments; a small one has at least 16, and a huge one has more.
  uint64_t GetMaxSegmentBytes() const {
    const uint64_t capacity = GetStatistics().capacity_bytes;
    return std::clamp(capacity / 256, std::min<uint64_t>(capacity / 16, 8 << 20), kMaxSegmentBytes);
  }

  bool NeedsNewSegment(uint64_t entry_size) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    if (!segments_.contains(last_segment_number_)) return true;  // The others are sealed.
    const uint64_t limit = GetMaxSegmentBytes();
    const CacheSegment& newest = *segments_.rbegin()->second.segment;
    return (newest.data_bytes() > 0 && newest.data_bytes() + entry_size > limit) ||
           newest.record_count() > options_.max_entries / 16 || newest.IsUnlinked() ||
           newest.IsTruncated();
  }

  Status OpenSegment(uint32_t number) ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    const auto segment =
        std::make_shared<CacheSegment>(*options_.file_system, options_.directory, number);
    ZENITH_ASSIGN_OR_RETURN(const std::vector<CacheRecord> records,
                            segment->Open(options_.is_read_only));
    if (!segments_.empty()) segments_.rbegin()->second.segment->Seal();
    last_segment_number_ = number;
    const MutexLock lock(index_mutex_);
    for (const CacheRecord& record : records) {
      index_[record.key] = {number, record.offset, record.size, 0};
    }
    statistics_.used_bytes += segment->GetDiskBytes();
    segments_[number] = {segment, log_size_};
    log_size_ += segment->data_bytes();
    return OkStatus();
  }

  void UpdateCapacity() ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    const StatusOr<DiskSpace> space = options_.file_system->GetDiskSpace(options_.directory);
    unchecked_bytes_ = 0;
    const MutexLock lock(index_mutex_);
    statistics_.capacity_bytes = options_.max_bytes;
    if (!space.ok() || space->total_bytes == 0) return;
    const uint64_t available = statistics_.used_bytes + space->available_bytes;
    const uint64_t reserve =
        std::min({options_.min_free_bytes, space->total_bytes / 50, available / 2});
    statistics_.capacity_bytes = std::min(options_.max_bytes, available - reserve);
    space_check_interval_bytes_ =
        std::clamp(reserve / 16, kMinSpaceCheckIntervalBytes, kMaxSpaceCheckIntervalBytes);
  }

  Status EnsureFreeSpace(uint64_t required_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    DiskCacheStatistics statistics = GetStatistics();
    const uint64_t capacity = statistics.capacity_bytes;
    const bool can_fit = required_bytes <= std::min(capacity, kMaxSegmentBytes);
    while ((statistics.used_bytes + (can_fit ? required_bytes : 0) > capacity ||
            statistics.entry_count >= options_.max_entries) &&
           EvictOldestSegment()) {
      statistics = GetStatistics();
    }
    if (can_fit) return OkStatus();
    return ResourceExhaustedError("cannot store {} bytes in cache {}, which has room for {}",
                                  required_bytes, options_.directory, capacity);
  }

  bool EvictOldestSegment() ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    if (segments_.empty()) return false;
    const std::shared_ptr<CacheSegment> segment = segments_.begin()->second.segment;
    if (!options_.is_read_only) segment->RemoveFiles();
    const MutexLock lock(index_mutex_);
    absl::erase_if(index_, [&](const auto& item) {
      index_mutex_.AssumeHeld();
      if (item.second.segment_number != segment->number()) return false;
      refetch_filter_.RecordEviction(item.first);
      return true;
    });
    statistics_.used_bytes -= segment->GetDiskBytes();
    statistics_.evicted_bytes += segment->data_bytes();
    segments_.erase(segments_.begin());
    return true;
  }

  const DiskCacheOptions options_;
  DiskCacheLock directory_lock_{*options_.file_system, options_.directory};

  // Serializes appends, as the kernel would for one file. Acquired before `index_mutex_`.
  Mutex write_mutex_;
  std::atomic<uint32_t> last_segment_number_ = 0;               // Changed only with `write_mutex_`.
  uint64_t unchecked_bytes_ ABSL_GUARDED_BY(write_mutex_) = 0;  // Appended since UpdateCapacity.
  uint64_t space_check_interval_bytes_ ABSL_GUARDED_BY(write_mutex_) = kMinSpaceCheckIntervalBytes;

  // Guards the members below and is never held during I/O. Changing `segments_` requires both
  // mutexes, so either allows reading it.
  mutable Mutex index_mutex_;
  absl::flat_hash_map<CacheKey, IndexEntry> index_ ABSL_GUARDED_BY(index_mutex_);
  std::map<uint32_t, SegmentSlot> segments_;
  uint64_t log_size_ ABSL_GUARDED_BY(index_mutex_) = 0;
  DiskCacheStatistics statistics_ ABSL_GUARDED_BY(index_mutex_);
  uint64_t copied_bytes_ ABSL_GUARDED_BY(index_mutex_) = 0;  // See kCopiedBytesPerNewByte.
  RefetchFilter refetch_filter_ ABSL_GUARDED_BY(index_mutex_);
};

}  // namespace

StatusOr<std::unique_ptr<DiskCache>> DiskCache::Open(DiskCacheOptions options) {
  auto cache = std::make_unique<SegmentedCache>(std::move(options));
  ZENITH_RETURN_IF_ERROR(cache->Load());
  return cache;
}

bool IsEntryOnDisk(FileSystem& file_system, const std::string& directory, const Hash& hash) {
  const auto numbers = CacheSegment::ListNumbers(file_system, directory);
  return numbers.ok() && std::any_of(numbers->rbegin(), numbers->rend(), [&](uint32_t number) {
           CacheSegment segment(file_system, directory, number);
           const auto records = segment.Open(/*is_read_only=*/true);
           const auto is_intact_copy = [&](const CacheRecord& record) {
             return record.key == MakeKey(hash) &&
                    ComputeHash(segment.Read(record.offset, record.size).value_or("")) == hash;
           };
           return records.ok() && std::ranges::any_of(*records, is_intact_copy);
         });
}

}  // namespace zenith
