#include "store/disk_cache.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/mutex.h"
#include "base/status.h"
#include "store/disk_cache_log.h"

namespace zenith {
namespace {

// Of the newest segments, for SyncNewestEntries. Other processes' hold entries that this one needs.
constexpr size_t kSyncedSegmentCount = 2;
constexpr size_t kSyncedSharedSegmentCount = 16;

CacheKey MakeKey(const Hash& hash) {
  CacheKey key;
  std::memcpy(key.data(), hash.bytes.data(), sizeof key);
  return key;
}

class SegmentedCache final : public DiskCache {
 public:
  explicit SegmentedCache(DiskCacheOptions options) : options_(std::move(options)) {}

  Status Load() {
    const MutexLock write_lock(write_mutex_);
    return log_.Load();
  }

  Status PutAll(std::span<const CacheEntry> entries, CacheWriteMode mode) override {
    if (options_.is_read_only)
      return FailedPreconditionError("cache {} is read-only", options_.directory);
    const MutexLock write_lock(write_mutex_);
    return StoreEntries(entries, mode);
  }

  std::optional<std::string> Get(const Hash& hash) override {
    const uint64_t erasure_count = erasure_count_;
    const CacheKey key = MakeKey(hash);
    const std::optional<CacheLocation> location = index_.Find(key);
    if (!location) return std::nullopt;
    DetectModification(*location->segment);
    std::optional<std::string> bytes = location->segment->Read(location->offset, location->size);
    const bool is_intact = bytes && options_.is_intact(hash, *bytes);
    index_.RecordVerification(key, *location, is_intact);
    if (!is_intact) return std::nullopt;
    if (location->is_near_eviction && !options_.is_read_only) {
      const MutexLock write_lock(write_mutex_);
      if (erasure_count == erasure_count_)
        StoreEntries({{{hash, *bytes}}}, CacheWriteMode::kBuffered).IgnoreError();
    }
    return bytes;
  }

  std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size) override {
    const std::optional<CacheLocation> location = index_.Find(MakeKey(hash));
    if (!location || size > location->size || offset > location->size - size) return std::nullopt;
    if (location->is_near_eviction) Get(hash);
    return location->segment->Read(location->offset + offset, size);
  }

  uint64_t Renew(const Hash& hash) override {
    const uint64_t erasure_count = erasure_count_;
    const CacheKey key = MakeKey(hash);
    const std::optional<CacheLocation> location = index_.Find(key);
    if (options_.is_read_only || !location || !location->is_in_older_half) return 0;
    const std::optional<std::string> bytes = Get(hash);
    if (!bytes) return 0;
    if (location->is_near_eviction) return bytes->size();  // Get has copied it.
    CacheAppend append;
    append.AddEntry(key, *bytes);
    const MutexLock write_lock(write_mutex_);
    if (erasure_count != erasure_count_) return 0;
    log_.LoadChanges();
    // Another process may have copied it meanwhile.
    if (const auto current = index_.Find(key); current && !current->is_in_older_half) return 0;
    return log_.Store(append).ok() ? bytes->size() : 0;
  }

  bool Contains(const Hash& hash) const override { return index_.Contains(MakeKey(hash)); }

  void VisitEntries(const std::function<void(const Hash&, uint64_t)>& visit) const override {
    index_.VisitEntries([&](const CacheKey& key, uint64_t size) {
      Hash hash;
      std::memcpy(hash.bytes.data(), key.data(), sizeof key);
      visit(hash, size);
    });
  }

  void Forget(const Hash& hash) override { index_.Erase(MakeKey(hash)); }

  std::optional<CacheExtent> FindVerified(const Hash& hash) override {
    return FindVerifiedForRange(hash, 0, UINT64_MAX);
  }

  std::optional<CacheExtent> FindVerifiedForRange(const Hash& hash, uint64_t offset,
                                                  uint64_t size) override {
    std::optional<CacheLocation> location = index_.Find(MakeKey(hash));
    if (!location || !location->is_verified || location->is_near_eviction ||
        DetectModification(*location->segment)) {
      return std::nullopt;
    }
    if (offset >= location->size) std::tie(offset, size) = std::pair(0, location->size);
    if (options_.checks_residency &&
        !location->segment->IsResident(location->offset + offset,
                                       std::min(size, location->size - offset))) {
      index_.ClearVerification(MakeKey(hash));  // Put then stores it again, in case Get hangs.
      return std::nullopt;
    }
    const int descriptor = location->segment->descriptor();
    return CacheExtent{descriptor, location->offset, location->size, std::move(location->segment)};
  }

  Status EraseIf(const std::function<bool(HashPrefix)>& should_erase) override {
    if (options_.is_shared) return DiskCache::EraseIf(should_erase);
    std::vector<CacheSegmentPtr> segments;
    Status status;
    {
      const MutexLock write_lock(write_mutex_);
      index_.EraseIf(should_erase);
      ++erasure_count_;
      status = log_.RemoveUnindexedFiles();
      segments = index_.ListNewestSegments();
    }
    // `index_` has only the newest copy of an entry. Appends continue between two segments, and may
    // add to `index_` what is then overwritten.
    std::ranges::reverse(segments);
    for (CacheSegmentPtr& segment : segments) {
      const MutexLock write_lock(write_mutex_);
      // The first append opens the newest segment again.
      if (CacheSegmentPtr current = index_.FindSegment(segment->number())) segment = current;
      status.Update(segment->EraseIf([&](const CacheKey& key) {
        if (!should_erase(key.front())) return false;
        index_.Erase(key);
        return true;
      }));
    }
    return status;
  }

  bool ShrinkIfUnused(uint64_t max_bytes) override {
    const MutexLock write_lock(write_mutex_);
    return log_.ShrinkIfUnused(max_bytes);
  }

  void LoadForeignEntries() override {
    const MutexLock write_lock(write_mutex_);
    if (log_.HasChanges()) log_.LoadChanges();
  }

  Status DropRemovedEntries() override {
    const std::vector<CacheSegmentPtr> segments = index_.ListNewestSegments();
    auto names = options_.file_system->ListDirectory(options_.directory);
    if (absl::IsNotFound(names.status())) names = std::vector<std::string>();
    ZENITH_RETURN_IF_ERROR(names.status());
    const MutexLock write_lock(write_mutex_);
    log_.CheckFiles(segments, {names->begin(), names->end()});
    return OkStatus();
  }

  Status SyncNewestEntries() override {
    const bool has_other_writers = GetStatistics().foreign_bytes > 0;
    return SyncSegments(has_other_writers ? kSyncedSharedSegmentCount : kSyncedSegmentCount);
  }
  Status SyncAllEntries() override { return SyncSegments(SIZE_MAX); }

  Status SyncSegments(size_t newest_count) {
    if (options_.is_read_only) return OkStatus();
    std::vector<CacheSegmentPtr> segments = index_.ListNewestSegments(newest_count);
    const CacheSegmentPtr last_written = index_.FindLastWrittenSegment();
    if (last_written != nullptr && std::ranges::count(segments, last_written) == 0)
      segments.push_back(last_written);
    Status status;
    for (const CacheSegmentPtr& segment : segments) {
      const Status result = segment->Sync();
      if (!options_.is_shared || !segment->IsUnlinked()) status.Update(result);
    }
    return status;
  }

  DiskCacheStatistics GetStatistics() const override { return index_.GetStatistics(); }

 private:
  Status StoreEntries(std::span<const CacheEntry> entries, CacheWriteMode mode)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_) {
    log_.LoadChanges();
    const uint64_t max_write_bytes = log_.GetMaxAppendBytes();
    const bool is_direct = mode == CacheWriteMode::kDirect && options_.allows_direct_writes;
    CacheAppend append{.is_direct = is_direct};
    absl::flat_hash_set<CacheKey> new_keys;
    Status status;
    for (const CacheEntry& entry : entries) {
      const CacheKey key = MakeKey(entry.hash);
      const std::optional<CacheLocation> existing = index_.Find(key);
      if (!existing && entry.is_optional && !index_.AdmitEntry(key, entry.bytes.size())) continue;
      if ((existing && CanKeepCopy(key, *existing, entry.bytes)) || !new_keys.insert(key).second)
        continue;
      index_.CountWrite(entry.bytes.size(), /*is_copy=*/existing.has_value());
      if (append.size + entry.bytes.size() > max_write_bytes ||
          append.records.size() > options_.max_entries / 16) {
        status.Update(log_.Store(std::exchange(append, {.is_direct = is_direct})));
      }
      append.AddEntry(key, entry.bytes);
    }
    status.Update(log_.Store(append));
    return status;
  }

  // Returns true if the entry `key` with `bytes` need not be stored beside its copy at `location`.
  bool CanKeepCopy(const CacheKey& key, const CacheLocation& location, std::string_view bytes) {
    if (location.is_near_eviction) return false;
    if (location.is_verified || !options_.is_shared) return location.is_verified;
    const bool is_intact = location.segment->Read(location.offset, location.size) == bytes;
    index_.RecordVerification(key, location, is_intact);
    return is_intact;
  }

  // An append in progress looks like a modification, so the decision is then left to the next
  // append or read.
  bool DetectModification(CacheSegment& segment) {
    if (segment.HasExpectedAttributes()) return false;
    const MutexLock write_lock(write_mutex_, std::try_to_lock);
    return write_lock.owns_lock() && log_.DetectModification(segment);
  }

  const DiskCacheOptions options_;
  DiskCacheIndex index_{options_.max_entries};
  // The calls of EraseIf. A read that began before one does not copy its entry to a new segment.
  std::atomic<uint64_t> erasure_count_ = 0;
  Mutex write_mutex_;  // Serializes appends, as the kernel would for one file.
  DiskCacheLog log_ ABSL_GUARDED_BY(write_mutex_){options_, index_};
};

}  // namespace

StatusOr<std::unique_ptr<DiskCache>> DiskCache::Open(DiskCacheOptions options) {
  auto cache = std::make_unique<SegmentedCache>(std::move(options));
  ZENITH_RETURN_IF_ERROR(cache->Load());
  return cache;
}

bool IsEntryOnDisk(FileSystem& file_system, const std::string& directory, const Hash& hash) {
  const auto names = file_system.ListDirectory(directory).value_or(std::vector<std::string>());
  const std::set<uint32_t> numbers = CacheSegment::ParseNumbers({names.begin(), names.end()});
  return std::any_of(numbers.rbegin(), numbers.rend(), [&](uint32_t number) {
    CacheSegment segment(file_system, directory, number);
    const auto records = segment.Open(CacheSegment::Access::kRead);
    const auto is_intact_copy = [&](const CacheRecord& record) {
      return record.key == MakeKey(hash) &&
             ComputeHash(segment.Read(record.offset, record.size).value_or("")) == hash;
    };
    return records.ok() && std::ranges::any_of(*records, is_intact_copy);
  });
}

}  // namespace zenith
