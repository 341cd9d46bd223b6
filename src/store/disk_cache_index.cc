#include "store/disk_cache_index.h"

#include <algorithm>

namespace zenith {
namespace {

// An entry that was unused for this long may have left the page cache, where sendfile would stall
// an event loop, and may have decayed on disk. It has to be read and verified again.
constexpr uint32_t kVerifiedIdleSeconds = 600;
// Copying a used entry evicts others, so reads alone may copy only a quarter of the capacity. New
// entries renew that allowance.
constexpr uint64_t kCopiedBytesPerNewByte = 4;

uint32_t GetSeconds() {
  const auto uptime = std::chrono::steady_clock::now().time_since_epoch();
  return static_cast<uint32_t>(std::chrono::duration_cast<std::chrono::seconds>(uptime).count());
}

}  // namespace

uint32_t DiskCacheIndex::GetVerificationEnd(const Slot& slot, uint32_t now_seconds) {
  return std::max(now_seconds + kVerifiedIdleSeconds, slot.min_verified_until_seconds);
}

bool DiskCacheIndex::IsNearlyFull() const {
  return statistics_.used_bytes > statistics_.capacity_bytes / 8 * 7;
}

void DiskCacheIndex::AddRecords(const CacheSegmentPtr& segment,
                                std::span<const CacheRecord> records, RecordSource source) {
  const uint32_t number = segment->number();
  const MutexLock lock(mutex_);
  const auto [position, is_new] = slots_.try_emplace(number);
  Slot& slot = position->second;
  auto newer = std::next(position);
  if (is_new) {
    slot.log_position = newer == slots_.end() ? log_size_ : newer->second.log_position;
    slot.record_position =
        newer == slots_.end() ? log_record_count_ : newer->second.record_position;
  }
  const uint64_t added_bytes = segment->data_bytes() - slot.data_bytes;  // Modulo 2^64.
  for (; newer != slots_.end(); ++newer) {
    newer->second.log_position += added_bytes;
    newer->second.record_position += records.size();
  }
  log_size_ += added_bytes;
  log_record_count_ += records.size();
  statistics_.used_bytes += segment->GetDiskBytes() - slot.disk_bytes;
  slot.segment = segment;
  slot.data_bytes = segment->data_bytes();
  slot.disk_bytes = segment->GetDiskBytes();
  slot.is_indexed = true;
  const bool is_own = source == RecordSource::kOwnWrite;
  if (is_own) last_written_number_ = number;
  const uint32_t verified_until_seconds = is_own ? GetVerificationEnd(slot, GetSeconds()) : 0;
  for (const CacheRecord& record : records) {
    const auto [found, is_absent] = entries_.try_emplace(record.key);
    if (is_own || found->second.segment_number <= number)
      found->second = {number, record.offset, record.size, verified_until_seconds};
    if (is_absent && source != RecordSource::kStartup) ++statistics_.added_entry_count;
    if (!is_absent || source != RecordSource::kOtherProcess) continue;
    statistics_.foreign_bytes += record.size;
    copied_bytes_ -= std::min(copied_bytes_, kCopiedBytesPerNewByte * record.size);
  }
}

void DiskCacheIndex::RemoveSegments(std::span<const CacheSegmentPtr> segments, RemovalCause cause) {
  if (segments.empty()) return;
  const bool is_eviction = cause == RemovalCause::kEviction;
  std::vector<uint32_t> numbers;
  const MutexLock lock(mutex_);
  for (const CacheSegmentPtr& segment : segments) {
    const Slot& slot = slots_.at(segment->number());
    statistics_.used_bytes -= slot.disk_bytes;
    if (!is_eviction) statistics_.removed_bytes += slot.disk_bytes;
    if (is_eviction && slot.is_indexed) statistics_.evicted_bytes += slot.data_bytes;
    numbers.push_back(segment->number());
    slots_.erase(segment->number());
  }
  std::ranges::sort(numbers);
  absl::erase_if(entries_, [&](const auto& item) {
    mutex_.AssumeHeld();
    const uint32_t number = item.second.segment_number;
    if (number > numbers.back() || !std::ranges::binary_search(numbers, number)) return false;
    if (is_eviction) refetch_filter_.RecordEviction(item.first);
    return true;
  });
}

void DiskCacheIndex::LimitEntryCount(uint64_t max_count) {
  const MutexLock lock(mutex_);
  for (auto slot = slots_.begin(); slot != slots_.end() && entries_.size() > max_count; ++slot) {
    if (!std::exchange(slot->second.is_indexed, false)) continue;
    statistics_.evicted_bytes += slot->second.data_bytes;
    absl::erase_if(entries_,
                   [&](const auto& item) { return item.second.segment_number == slot->first; });
  }
}

void DiskCacheIndex::EraseIf(const std::function<bool(HashPrefix)>& should_erase) {
  const MutexLock lock(mutex_);
  absl::erase_if(entries_, [&](const auto& item) { return should_erase(item.first.front()); });
}

void DiskCacheIndex::Erase(const CacheKey& key) {
  const MutexLock lock(mutex_);
  entries_.erase(key);
}

void DiskCacheIndex::VisitEntries(
    const std::function<void(const CacheKey&, uint64_t)>& visit) const {
  const MutexLock lock(mutex_);
  for (const auto& [key, entry] : entries_) visit(key, entry.size);
}

CacheSegmentPtr DiskCacheIndex::FindSegment(uint32_t number) const {
  const MutexLock lock(mutex_);
  const auto found = slots_.find(number);
  return found != slots_.end() ? found->second.segment : nullptr;
}

CacheSegmentPtr DiskCacheIndex::FindOldestSegment() const {
  const MutexLock lock(mutex_);
  return slots_.empty() ? nullptr : slots_.begin()->second.segment;
}

std::vector<CacheSegmentPtr> DiskCacheIndex::ListNewestSegments(size_t max_count) const {
  std::vector<CacheSegmentPtr> segments;
  const MutexLock lock(mutex_);
  for (auto slot = slots_.rbegin(); slot != slots_.rend() && segments.size() < max_count; ++slot)
    segments.push_back(slot->second.segment);
  return segments;
}

size_t DiskCacheIndex::GetSegmentCount() const {
  const MutexLock lock(mutex_);
  return slots_.size();
}

uint64_t DiskCacheIndex::GetNewerBytes(uint32_t number) const {
  const MutexLock lock(mutex_);
  const auto newer = slots_.upper_bound(number);
  return newer == slots_.end() ? 0 : log_size_ - newer->second.log_position;
}

bool DiskCacheIndex::Contains(const CacheKey& key) const {
  const MutexLock lock(mutex_);
  return entries_.contains(key);
}

std::optional<CacheLocation> DiskCacheIndex::Find(const CacheKey& key) {
  const uint32_t now = GetSeconds();
  const MutexLock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end()) return std::nullopt;
  Entry& entry = found->second;
  const Slot& slot = slots_.at(entry.segment_number);
  const bool is_verified = entry.verified_until_seconds > now &&
                           entry.verified_until_seconds >= slot.min_verified_until_seconds;
  entry.verified_until_seconds = is_verified ? GetVerificationEnd(slot, now) : 0;
  const uint64_t newer_bytes = log_size_ - (slot.log_position + entry.offset + entry.size);
  const uint64_t quarter_bytes = statistics_.capacity_bytes / 4;
  const uint64_t newer_count = log_record_count_ - slot.record_position;
  const uint64_t quarter_count = statistics_.max_entry_count / 4;
  const bool is_in_oldest_quarter =
      (newer_bytes > 3 * quarter_bytes && IsNearlyFull()) ||
      (newer_count > 3 * quarter_count && entries_.size() > 3 * quarter_count);
  const bool is_in_older_half = newer_bytes > 2 * quarter_bytes || newer_count > 2 * quarter_count;
  const bool may_copy = copied_bytes_ < quarter_bytes;
  return CacheLocation{.segment = slot.segment,
                       .offset = entry.offset,
                       .size = entry.size,
                       .is_verified = is_verified,
                       .is_near_eviction = is_in_oldest_quarter && may_copy,
                       .is_in_older_half = is_in_older_half};
}

void DiskCacheIndex::RecordVerification(const CacheKey& key, const CacheLocation& location,
                                        bool is_intact) {
  const uint32_t number = location.segment->number();
  const MutexLock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second.segment_number != number ||
      found->second.offset != location.offset) {
    return;
  }
  if (is_intact) {
    refetch_filter_.RecordHit(location.size);
    found->second.verified_until_seconds = GetVerificationEnd(slots_.at(number), GetSeconds());
  } else {
    entries_.erase(found);
    ++statistics_.corrupt_entry_count;
    last_corrupt_number_ = std::max(last_corrupt_number_, number);
  }
}

void DiskCacheIndex::ClearVerification(const CacheKey& key) {
  const MutexLock lock(mutex_);
  const auto found = entries_.find(key);
  if (found != entries_.end()) found->second.verified_until_seconds = 0;
}

void DiskCacheIndex::ClearVerifications(uint32_t segment_number) {
  const MutexLock lock(mutex_);
  const auto found = slots_.find(segment_number);
  if (found == slots_.end()) return;
  found->second.min_verified_until_seconds = GetVerificationEnd(found->second, GetSeconds()) + 1;
}

uint32_t DiskCacheIndex::GetLastCorruptNumber() const {
  const MutexLock lock(mutex_);
  return last_corrupt_number_;
}

bool DiskCacheIndex::AdmitEntry(const CacheKey& key, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  return !IsNearlyFull() || refetch_filter_.AdmitEntry(key, byte_count, statistics_.capacity_bytes);
}

void DiskCacheIndex::CountWrite(uint64_t byte_count, bool is_copy) {
  const MutexLock lock(mutex_);
  copied_bytes_ =
      is_copy ? copied_bytes_ + byte_count
              : copied_bytes_ - std::min(copied_bytes_, kCopiedBytesPerNewByte * byte_count);
}

void DiskCacheIndex::CountFailedWrite() {
  const MutexLock lock(mutex_);
  ++statistics_.failed_write_count;
}

void DiskCacheIndex::SetCapacity(uint64_t capacity_bytes) {
  const MutexLock lock(mutex_);
  statistics_.capacity_bytes = capacity_bytes;
}

DiskCacheStatistics DiskCacheIndex::GetStatistics() const {
  const MutexLock lock(mutex_);
  DiskCacheStatistics statistics = statistics_;
  statistics.entry_count = entries_.size();
  return statistics;
}

}  // namespace zenith
