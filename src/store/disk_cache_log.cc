#include "store/disk_cache_log.h"

#include <algorithm>
#include <utility>

namespace zenith {
namespace {

using Access = CacheSegment::Access;
using enum DiskCacheIndex::RecordSource;
using enum DiskCacheIndex::RemovalCause;

constexpr uint64_t kMaxAppendBytes = uint64_t{1} << 30;
constexpr uint64_t kMaxPreferredSegmentBytes = uint64_t{1} << 30;
constexpr uint64_t kMaxSegmentBytes = uint64_t{3} << 30;  // Offsets have 32 bits.
constexpr uint64_t kMinSpaceCheckIntervalBytes = 1 << 20;
constexpr uint64_t kMaxSpaceCheckIntervalBytes = 64 << 20;
// How many of the newest segments a process tries to continue before it creates one.
constexpr size_t kMaxContinuedSegmentCount = 64;
// Each failed attempt means that another process has created a segment.
constexpr int kMaxCreationAttempts = 4096;

// True if another process has locked or evicted the segment that was to be opened.
bool IsLostRace(const Status& status) {
  return absl::IsAlreadyExists(status) || absl::IsAborted(status);
}

}  // namespace

DiskCacheLog::DiskCacheLog(const DiskCacheOptions& options, DiskCacheIndex& index)
    : options_(options),
      index_(index),
      directory_lock_(*options.file_system, options.directory, options.is_shared,
                      options.max_bytes),
      space_check_interval_bytes_(kMinSpaceCheckIntervalBytes) {}

Status DiskCacheLog::Load() {
  if (!options_.is_read_only)
    ZENITH_RETURN_IF_ERROR(directory_lock_.AcquireLock(options_.lock_timeout));
  if (options_.is_shared) changes_.ReadChanges(directory_lock_.descriptor());
  ZENITH_ASSIGN_OR_RETURN(const auto names,
                          options_.file_system->ListDirectory(options_.directory));
  for (const uint32_t number : CacheSegment::ParseNumbers({names.begin(), names.end()})) {
    const bool is_exclusive = !options_.is_read_only && !options_.is_shared;
    Status status = LoadSegment(number, is_exclusive ? Access::kAppend : Access::kRead, kStartup);
    // A crash has left one of the two files, or another process is creating or evicting them.
    if (options_.is_shared && absl::IsNotFound(status))
      status = LoadSegment(number, Access::kAppend, kStartup);
    if (!status.ok() && !options_.is_read_only && !IsLostRace(status)) return status;
    SealSegment();
    LimitEntryCount(options_.max_entries);
    LimitSegmentCount();
  }
  if (options_.is_read_only) return OkStatus();
  if (const uint64_t used_bytes = index_.GetStatistics().used_bytes;
      options_.is_restart && used_bytes > directory_lock_.FindLargestLimit()) {
    max_bytes_ = used_bytes;
    is_limit_provisional_ = true;
    max_bytes_time_ = GetMonotonicTime();
  }
  UpdateCapacity();
  LoadChanges();
  EnsureFreeSpace(0).IgnoreError();
  return OkStatus();
}

Status DiskCacheLog::LoadSegment(uint32_t number, Access access,
                                 DiskCacheIndex::RecordSource source) {
  const auto segment =
      std::make_shared<CacheSegment>(*options_.file_system, options_.directory, number);
  ZENITH_ASSIGN_OR_RETURN(const std::vector<CacheRecord> records, segment->Open(access));
  std::span<const CacheRecord> new_records = records;
  if (const CacheSegmentPtr known = index_.FindSegment(number)) {
    if (!known->IsSameFile(*segment) || segment->data_bytes() < known->data_bytes()) {
      RemoveSegments({&known, 1}, kExternal);
    } else {
      // The others keep their verifications, and those that were corrupt stay dropped.
      new_records = new_records.subspan(std::min<size_t>(known->loaded_count(), records.size()));
      DetectModification(*known);
    }
  }
  index_.AddRecords(segment, new_records, source);
  last_number_ = std::max(last_number_, number);
  if (access == Access::kAppend) open_segment_ = segment;
  return OkStatus();
}

void DiskCacheLog::FollowSegment(uint32_t number) {
  const CacheSegmentPtr known = index_.FindSegment(number);
  if (known == nullptr || known->IsUnlinked()) {
    LoadSegment(number, Access::kRead, kOtherProcess).IgnoreError();
  } else if (known != open_segment_) {
    if (const auto records = known->ReadNewRecords(); records.ok())
      index_.AddRecords(known, *records, kOtherProcess);
  }
  LimitEntryCount(options_.max_entries);
  LimitSegmentCount();
}

void DiskCacheLog::LoadChanges() {
  if (!options_.is_shared) return;
  const std::vector<SegmentChange> changes = changes_.ReadChanges(directory_lock_.descriptor());
  std::vector<CacheSegmentPtr> evicted_segments;
  for (const SegmentChange& change : changes) {
    if (change.record_count != SegmentChange::kEvicted) continue;
    if (CacheSegmentPtr segment = index_.FindSegment(change.number))
      evicted_segments.push_back(std::move(segment));
  }
  RemoveSegments(evicted_segments, kEviction);
  for (const SegmentChange& change : changes) {
    if (change.record_count != SegmentChange::kEvicted) FollowSegment(change.number);
  }
  // Simultaneous appends may have used the same free space.
  if (!changes.empty()) EnforceCapacity();
}

void DiskCacheLog::EnforceCapacity() {
  const DiskCacheStatistics statistics = index_.GetStatistics();
  if (statistics.used_bytes <= statistics.capacity_bytes) return;
  UpdateCapacity();
  EnsureFreeSpace(0).IgnoreError();
}

void DiskCacheLog::CheckFiles(std::span<const CacheSegmentPtr> segments,
                              const std::set<std::string>& names) {
  const auto is_complete = [&](const CacheSegmentPtr& segment) {
    return segment->GetFileState(names) == CacheSegment::FileState::kComplete;
  };
  std::vector<CacheSegmentPtr> removed_segments;
  std::ranges::remove_copy_if(segments, std::back_inserter(removed_segments), is_complete);
  // An eviction is reported before its files are removed.
  if (!removed_segments.empty() || HasChanges()) LoadChanges();
  std::erase_if(removed_segments, [this](const CacheSegmentPtr& segment) {
    return index_.FindSegment(segment->number()) != segment;
  });
  for (const CacheSegmentPtr& segment : removed_segments) {
    if (segment->GetFileState(names) == CacheSegment::FileState::kIncomplete &&
        !options_.is_read_only)
      segment->RemoveFiles();
  }
  RemoveSegments(removed_segments, kExternal);
  if (!options_.is_shared) return;
  // Other processes use the lock file of a directory that has replaced this one.
  if (!names.empty()) directory_lock_.AcquireLock(/*timeout=*/{}).IgnoreError();
  for (const uint32_t number : CacheSegment::ParseNumbers(names)) {
    const CacheSegmentPtr known = index_.FindSegment(number);
    if (known == nullptr || known->HasUnrecordedData()) FollowSegment(number);
  }
  // Otherwise only writes apply a lower limit.
  is_limit_provisional_ ? UpdateCapacity() : UpdateLimit();
  EnforceCapacity();
}

Status DiskCacheLog::RemoveUnindexedFiles() {
  FileSystem& file_system = *options_.file_system;
  const auto list_names = [&]() -> StatusOr<std::set<std::string>> {
    const auto names = file_system.ListDirectory(options_.directory);
    if (absl::IsNotFound(names.status())) return std::set<std::string>();
    ZENITH_RETURN_IF_ERROR(names.status());
    return std::set(names->begin(), names->end());
  };
  ZENITH_ASSIGN_OR_RETURN(std::set<std::string> names, list_names());
  CheckFiles(index_.ListNewestSegments(), names);
  for (const uint32_t number : CacheSegment::ParseNumbers(names)) {
    if (index_.FindSegment(number) == nullptr)
      CacheSegment(file_system, options_.directory, number).RemoveFiles();
  }
  ZENITH_ASSIGN_OR_RETURN(names, list_names());
  for (const uint32_t number : CacheSegment::ParseNumbers(names)) {
    if (index_.FindSegment(number) != nullptr) continue;
    return FailedPreconditionError("cannot remove the evicted segment {} of cache {}", number,
                                   options_.directory);
  }
  return names.empty() ? OkStatus() : file_system.SyncDirectory(options_.directory);
}

bool DiskCacheLog::DetectModification(CacheSegment& segment) {
  if (segment.HasExpectedAttributes()) return false;
  segment.RecordAttributes();
  index_.ClearVerifications(segment.number());
  return true;
}

bool DiskCacheLog::ShrinkIfUnused(uint64_t max_bytes) {
  const auto lock = WaitForFileLock(directory_lock_.GetPath(), {}, *options_.file_system);
  if (!lock.ok()) return false;
  while (index_.GetStatistics().used_bytes > max_bytes) {
    index_.FindOldestSegment()->RemoveFiles();
    EvictOldestSegment();
  }
  return true;
}

// A cache has about 256 segments; a small one has at least 16, and a huge one has more. Under a
// low limit of descriptors, it has fewer.
uint64_t DiskCacheLog::GetMaxSegmentBytes() const {
  const uint64_t capacity = index_.GetStatistics().capacity_bytes;
  const uint64_t preferred_bytes = std::clamp(
      capacity / 256, std::min<uint64_t>(capacity / 16, 8 << 20), kMaxPreferredSegmentBytes);
  // A segment ends when the next append does not fit, so it may be only half full.
  const uint64_t min_bytes = capacity / std::max<uint64_t>(options_.max_segment_count / 3, 1);
  return std::min(std::max(preferred_bytes, min_bytes), kMaxSegmentBytes);
}

uint64_t DiskCacheLog::GetMaxAppendBytes() const {
  return std::min(GetMaxSegmentBytes(), kMaxAppendBytes);
}

Status DiskCacheLog::Store(const CacheAppend& append) {
  if (append.records.empty()) return OkStatus();
  Status status = Append(append);
  // A user quota, or a lack of inodes, does not show as a lack of free space.
  if (absl::IsResourceExhausted(status) && unchecked_bytes_ != 0 && EvictOldestSegment()) {
    UpdateCapacity();
    status = Append(append);
  }
  if (!status.ok()) index_.CountFailedWrite();
  LimitDirtyBytes();
  return status;
}

Status DiskCacheLog::Append(CacheAppend append) {
  const uint64_t required_bytes = append.GetMaxDataBytes() + CacheSegment::kOverheadBytes +
                                  append.records.size() * sizeof(CacheRecord);
  if (is_limit_provisional_ || unchecked_bytes_ + required_bytes > space_check_interval_bytes_)
    UpdateCapacity();
  if (Status status = EnsureFreeSpace(required_bytes); !status.ok()) {
    UpdateCapacity();
    return status;
  }
  unchecked_bytes_ += required_bytes;
  ZENITH_RETURN_IF_ERROR(OpenSegment(append.size));
  DetectModification(*open_segment_);
  ZENITH_RETURN_IF_ERROR(open_segment_->Append(append));
  index_.AddRecords(open_segment_, append.records, kOwnWrite);
  ReportChange({open_segment_->number(), static_cast<uint32_t>(open_segment_->record_count())});
  LimitSegmentCount();
  return OkStatus();
}

bool DiskCacheLog::CanAppend(const CacheSegment& segment, uint64_t byte_count) const {
  // An entry is evicted with its segment, and a later process uses the copy in the highest one.
  const bool is_recent =
      index_.GetNewerBytes(segment.number()) <= index_.GetStatistics().capacity_bytes / 8 &&
      segment.number() >= std::min(index_.GetLastCorruptNumber(), last_number_);
  return (segment.data_bytes() == 0 || segment.data_bytes() + byte_count <= GetMaxSegmentBytes()) &&
         segment.record_count() <= options_.max_entries / 16 && is_recent &&
         segment.is_consistent() && !segment.IsUnlinked() && !segment.IsTruncated();
}

Status DiskCacheLog::OpenSegment(uint64_t byte_count) {
  if (open_segment_ != nullptr && CanAppend(*open_segment_, byte_count)) return OkStatus();
  const uint32_t previous_number = open_segment_ != nullptr ? open_segment_->number() : 0;
  SealSegment();
  // Somebody may have emptied the cache by removing its directory.
  ZENITH_RETURN_IF_ERROR(directory_lock_.AcquireLock(/*timeout=*/{}));
  const auto try_segment = [&](uint32_t number) -> StatusOr<bool> {
    const Status status = LoadSegment(number, Access::kAppend, kOtherProcess);
    if (IsLostRace(status)) return false;
    ZENITH_RETURN_IF_ERROR(status);
    if (CanAppend(*open_segment_, byte_count)) return true;
    SealSegment();
    return false;
  };
  // Otherwise every short job would add a segment. Entries stay in the order of their writing.
  for (const CacheSegmentPtr& segment :
       index_.ListNewestSegments(options_.is_shared ? kMaxContinuedSegmentCount : 1)) {
    if (segment->number() <= previous_number || !CanAppend(*segment, byte_count)) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool is_open, try_segment(segment->number()));
    if (is_open) return OkStatus();
  }
  uint32_t number = last_number_;
  for (int attempt = 0; attempt < kMaxCreationAttempts; ++attempt) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_open, try_segment(++number));
    if (is_open) return OkStatus();
  }
  return UnavailableError("other processes hold every new segment of cache {}", options_.directory);
}

void DiskCacheLog::SealSegment() {
  if (open_segment_ != nullptr) std::exchange(open_segment_, nullptr)->Seal();
}

// Flushes the oldest segments, which the kernel has most likely written already.
void DiskCacheLog::LimitDirtyBytes() {
  uint64_t dirty_bytes = 0;
  for (const CacheSegmentPtr& segment : index_.ListNewestSegments()) {
    dirty_bytes += segment->dirty_bytes();
    if (dirty_bytes > options_.max_dirty_bytes) segment->FlushData();
  }
}

void DiskCacheLog::UpdateLimit() {
  const uint64_t max_bytes = directory_lock_.FindLargestLimit();
  const MonotonicTime now = GetMonotonicTime();
  if (max_bytes < max_bytes_ && now - max_bytes_time_ < options_.limit_grace_period) return;
  max_bytes_time_ = now;
  max_bytes_ = max_bytes;
}

void DiskCacheLog::UpdateCapacity() {
  const StatusOr<DiskSpace> space = options_.file_system->GetDiskSpace(options_.directory);
  unchecked_bytes_ = 0;
  const uint64_t old_max_bytes = max_bytes_;
  UpdateLimit();
  is_limit_provisional_ &= max_bytes_ == old_max_bytes;
  if (!space.ok() || space->total_bytes == 0) return index_.SetCapacity(max_bytes_);
  const uint64_t available = index_.GetStatistics().used_bytes + space->available_bytes;
  const uint64_t reserve =
      std::min({options_.min_free_bytes, space->total_bytes / 50, available / 2});
  index_.SetCapacity(std::min(max_bytes_, available - reserve));
  space_check_interval_bytes_ =
      std::clamp(reserve / 16, kMinSpaceCheckIntervalBytes, kMaxSpaceCheckIntervalBytes);
}

Status DiskCacheLog::EnsureFreeSpace(uint64_t required_bytes) {
  const uint64_t capacity = index_.GetStatistics().capacity_bytes;
  const bool can_fit = required_bytes <= std::min(capacity, kMaxAppendBytes);
  while (index_.GetStatistics().used_bytes + (can_fit ? required_bytes : 0) > capacity &&
         EvictOldestSegment()) {
  }
  LimitEntryCount(options_.max_entries - 1);
  if (can_fit) return OkStatus();
  return ResourceExhaustedError("cannot store {} bytes in cache {}, which has room for {}",
                                required_bytes, options_.directory, capacity);
}

void DiskCacheLog::LimitEntryCount(uint64_t max_count) {
  // Other processes may have the memory for a larger index.
  if (options_.is_shared) return index_.LimitEntryCount(max_count);
  while (index_.GetStatistics().entry_count > max_count && EvictOldestSegment()) {
  }
}

void DiskCacheLog::LimitSegmentCount() {
  while (index_.GetSegmentCount() > options_.max_segment_count && EvictOldestSegment()) {
  }
}

bool DiskCacheLog::EvictOldestSegment() {
  const CacheSegmentPtr segment = index_.FindOldestSegment();
  if (segment == nullptr) return false;
  if (!options_.is_read_only) {
    ReportChange({segment->number(), SegmentChange::kEvicted});
    segment->RemoveFiles();
  }
  RemoveSegments({&segment, 1}, kEviction);
  return true;
}

void DiskCacheLog::RemoveSegments(std::span<const CacheSegmentPtr> segments,
                                  DiskCacheIndex::RemovalCause cause) {
  if (std::ranges::count(segments, open_segment_) > 0) SealSegment();
  index_.RemoveSegments(segments, cause);
}

void DiskCacheLog::ReportChange(SegmentChange change) {
  if (options_.is_shared) changes_.WriteChange(directory_lock_.descriptor(), change);
}

}  // namespace zenith
