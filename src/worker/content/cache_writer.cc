#include "worker/content/cache_writer.h"

#include <pthread.h>

#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

// Waking the writer costs more than writing a block.
constexpr uint64_t kBatchBytes = 2 * kMiB;
constexpr std::chrono::milliseconds kBatchDelay{10};
// A batch holds its memory until all of it is written.
constexpr uint64_t kMaxBatchBytes = 4 * kMiB;
// A direct write of fewer bytes costs more CPU time than it saves.
constexpr uint64_t kMinDirectBatchBytes = 256 * kKiB;
// How long writes stay buffered after the backlog was half full.
constexpr std::chrono::milliseconds kDirectWritePause{250};
// Writes stay buffered for this multiple of the bytes that jobs read back, up to a limit.
constexpr uint64_t kBufferedBytesPerReadByte = 32;
constexpr uint64_t kMaxRemainingBufferedBytes = 128 * kMiB;
constexpr uint64_t kUrgentReserveBytes = 8 * kMiB;
// No read waits for a disk that has finished no batch for this long.
constexpr std::chrono::seconds kStallTimeout{5};
// Delays an adoption, which the freshness bound includes.
constexpr std::chrono::seconds kMaxSyncWaitTime{1};
// How soon an idle mount sees the entries of other mounts, which may evict its catalogs.
constexpr std::chrono::seconds kForeignEntryInterval{1};
// RetainCatalogs runs this often per turnover of the disk cache.
constexpr uint64_t kRetentionsPerCacheTurnover = 32;

}  // namespace

CacheWriter::CacheWriter(DiskCache& disk, const CatalogCache& decoded_catalogs, ErrorLog& errors)
    : disk_(disk),
      decoded_catalogs_(decoded_catalogs),
      errors_(errors),
      thread_(&CacheWriter::RunWriter, this) {}

CacheWriter::~CacheWriter() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  batch_changed_.notify_one();
  thread_.join();
}

void CacheWriter::QueueBlocks(std::span<const BlockRef> adjacent_blocks, SharedBytes bytes) {
  Write write{.bytes = std::move(bytes), .is_optional = true};
  for (const BlockRef& block : adjacent_blocks) {
    write.entries.push_back({block.hash, block.stored_size});
  }
  const MutexLock lock(mutex_);
  if (HasCapacity(write.bytes.view.size(), 0)) QueueWrite(std::move(write), /*is_urgent=*/false);
}

void CacheWriter::QueueObject(const ObjectRef& object, SharedBytes bytes, bool is_pack) {
  const MutexLock lock(mutex_);
  if (HasCapacity(bytes.view.size(), is_pack ? 0 : kUrgentReserveBytes)) {
    QueueWrite({{object}, std::move(bytes)}, /*is_urgent=*/true);
  } else if (!is_pack) {
    ++abandoned_write_count_;
  }
}

bool CacheWriter::TryQueueRequiredBlocks(std::span<const StoredBlock> blocks) {
  const MutexLock lock(mutex_);
  // Other blocks leave the reserve free, so they cannot starve these. Catalogs keep half of it.
  if (!HasCapacity(0, kUrgentReserveBytes / 2)) {
    if (GetMonotonicTime() - progress_time_ < kStallTimeout) return false;
    abandoned_write_count_ += blocks.size();
    return true;
  }
  for (const auto& [block, bytes] : blocks) {
    QueueWrite({{{block.hash, block.stored_size}}, bytes}, /*is_urgent=*/false);
  }
  return true;
}

Status CacheWriter::SyncWrites() {
  const CacheWriterStatistics start = GetStatistics();
  PollUntil(
      [&] { return GetStatistics().finished_bytes >= start.finished_bytes + start.queued_bytes; },
      kMaxSyncWaitTime, std::chrono::milliseconds(1));
  return disk_.SyncNewestEntries();
}

bool CacheWriter::RequireIfQueued(const Hash& entry) {
  const MutexLock lock(mutex_);
  const auto found = queued_entries_.find(entry);
  if (found == queued_entries_.end() || found->second == EntryState::kBeingWrittenAsOptional)
    return false;
  found->second = EntryState::kRequired;
  return true;
}

CacheWriterStatistics CacheWriter::GetStatistics() const {
  const MutexLock lock(mutex_);
  return {queued_bytes_, finished_bytes_, abandoned_write_count_};
}

void CacheWriter::RecordDemandRead(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  remaining_buffered_bytes_ =
      std::min(remaining_buffered_bytes_ + kBufferedBytesPerReadByte * byte_count,
               kMaxRemainingBufferedBytes);
}

bool CacheWriter::HasCapacity(uint64_t byte_count, uint64_t reserve_bytes) const {
  return queued_bytes_ == 0 ||
         queued_bytes_ + byte_count <= GetShareBytes(kWriteBacklogMemory) + reserve_bytes;
}

void CacheWriter::QueueWrite(Write write, bool is_urgent) {
  const uint64_t max_bytes = GetShareBytes(kWriteBacklogMemory);
  if (queued_bytes_ == 0) progress_time_ = GetMonotonicTime();
  for (const ObjectRef& entry : write.entries) {
    EntryState& state =
        queued_entries_.try_emplace(entry.hash, EntryState::kOptional).first->second;
    if (!write.is_optional) state = EntryState::kRequired;
  }
  queued_bytes_ += write.bytes.view.size();
  batch_.push_back(std::move(write));
  is_batch_due_ |= is_urgent || queued_bytes_ >= std::min(kBatchBytes, max_bytes / 4);
  if (batch_.size() == 1 || is_batch_due_) batch_changed_.notify_one();
}

void CacheWriter::RunWriter() {
  pthread_setname_np(pthread_self(), "cache-writer");
  for (std::vector<Write> batch; !(batch = TakeBatch()).empty();) {
    const uint64_t batch_bytes = WriteBatch(batch);
    for (Write& write : batch) write.bytes = {};
    RetainCatalogs(batch_bytes);
    const MutexLock lock(mutex_);
    for (const Write& write : batch) {
      for (const ObjectRef& entry : write.entries) queued_entries_.erase(entry.hash);
    }
    queued_bytes_ -= batch_bytes;
    finished_bytes_ += batch_bytes;
    progress_time_ = GetMonotonicTime();
  }
}

std::vector<CacheWriter::Write> CacheWriter::TakeBatch() {
  // RetainCatalogs runs between batches, so one batch must not turn over much of a small cache.
  const uint64_t max_batch_bytes = std::clamp<uint64_t>(
      disk_.GetStatistics().capacity_bytes / kRetentionsPerCacheTurnover, 1, kMaxBatchBytes);
  MutexLock lock(mutex_);
  while (batch_.empty() && !is_stopping_) {
    if (batch_changed_.wait_for(lock, kForeignEntryInterval) != std::cv_status::timeout) continue;
    lock.unlock();
    disk_.LoadForeignEntries();
    RetainCatalogs(/*written_bytes=*/0);
    lock.lock();
  }
  if (!is_batch_due_ && !is_stopping_) batch_changed_.wait_for(lock, kBatchDelay);
  std::vector<Write> batch;
  for (uint64_t size = 0; size < max_batch_bytes && !batch_.empty(); batch_.pop_front()) {
    size += batch.emplace_back(std::move(batch_.front())).bytes.view.size();
  }
  is_batch_due_ = !batch_.empty();
  return batch;
}

CacheWriteMode CacheWriter::ChooseWriteMode(uint64_t batch_bytes) {
  const MonotonicTime now = GetMonotonicTime();
  const MutexLock lock(mutex_);
  if (remaining_buffered_bytes_ > 0) {
    remaining_buffered_bytes_ -= std::min(remaining_buffered_bytes_, batch_bytes);
    return CacheWriteMode::kBuffered;
  }
  // The page cache absorbs what a slow disk cannot write at once, so that no write is dropped.
  if (queued_bytes_ > GetShareBytes(kWriteBacklogMemory) / 2) {
    next_direct_write_time_ = now + kDirectWritePause;
  }
  return batch_bytes >= kMinDirectBatchBytes && now >= next_direct_write_time_
             ? CacheWriteMode::kDirect
             : CacheWriteMode::kBuffered;
}

uint64_t CacheWriter::WriteBatch(std::span<const Write> batch) {
  std::vector<CacheEntry> entries;
  uint64_t batch_bytes = 0;
  MutexLock lock(mutex_);
  for (const Write& write : batch) {
    std::string_view bytes = write.bytes.view;
    batch_bytes += bytes.size();
    for (const ObjectRef& entry : write.entries) {
      EntryState& state = queued_entries_[entry.hash];
      const bool is_optional = write.is_optional && state != EntryState::kRequired;
      state = is_optional ? EntryState::kBeingWrittenAsOptional : EntryState::kRequired;
      entries.push_back({entry.hash, bytes.substr(0, entry.size), is_optional});
      bytes.remove_prefix(entry.size);
    }
  }
  lock.unlock();
  if (const Status status = disk_.PutAll(entries, ChooseWriteMode(batch_bytes)); !status.ok()) {
    errors_.AddWarning(fmt::format("cannot write to the disk cache: {}", status));
  }
  return batch_bytes;
}

void CacheWriter::RetainCatalogs(uint64_t written_bytes) {
  const DiskCacheStatistics disk = disk_.GetStatistics();
  const uint64_t capacity_bytes = disk.capacity_bytes;
  bytes_since_retention_ +=
      written_bytes + disk.foreign_bytes - std::exchange(foreign_bytes_, disk.foreign_bytes);
  if (bytes_since_retention_ <= capacity_bytes / kRetentionsPerCacheTurnover &&
      disk.added_entry_count - added_entry_count_ <=
          disk.max_entry_count / kRetentionsPerCacheTurnover)
    return;
  added_entry_count_ = disk.added_entry_count;
  bytes_since_retention_ = 0;
  // The disk cache does not see the uses of a decoded catalog.
  uint64_t retained_bytes = 0;
  for (const ObjectRef& catalog : decoded_catalogs_.ListKeys()) {
    if ((retained_bytes += catalog.size) > capacity_bytes / 8) return;
    disk_.Renew(catalog.hash);
  }
}

}  // namespace zenith
