#include "worker/content/cache_writer.h"

#include <pthread.h>

#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

// Waking the writer costs more than writing a block.
constexpr uint64_t kBatchBytes = 2 * kMiB;
constexpr std::chrono::milliseconds kBatchDelay{10};
constexpr uint64_t kUrgentReserveBytes = 8 * kMiB;
// A use protects an entry only during the last eighth of its time in the disk cache.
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
  Write write{.bytes = std::move(bytes)};
  for (const BlockRef& block : adjacent_blocks) {
    write.entries.push_back({block.hash, block.stored_size});
  }
  QueueWrite(std::move(write), /*is_urgent=*/false);
}

void CacheWriter::QueueObject(const ObjectRef& object, SharedBytes bytes) {
  QueueWrite({{object}, std::move(bytes)}, /*is_urgent=*/true);
}

void CacheWriter::QueueWrite(Write write, bool is_urgent) {
  const uint64_t max_bytes =
      GetShareBytes(kWriteBacklogMemory) + (is_urgent ? kUrgentReserveBytes : 0);
  const MutexLock lock(mutex_);
  if (queued_bytes_ + write.bytes.view.size() > max_bytes) return;
  queued_bytes_ += write.bytes.view.size();
  batch_.push_back(std::move(write));
  is_batch_due_ |= is_urgent || queued_bytes_ >= std::min(kBatchBytes, max_bytes / 4);
  if (batch_.size() == 1 || is_batch_due_) batch_changed_.notify_one();
}

void CacheWriter::RunWriter() {
  pthread_setname_np(pthread_self(), "cache-writer");
  for (std::vector<Write> batch; !(batch = TakeBatch()).empty();) {
    for (Write& queued : batch) {
      const Write write = std::move(queued);
      WriteToDisk(write);
      const MutexLock lock(mutex_);
      queued_bytes_ -= write.bytes.view.size();
    }
  }
}

std::vector<CacheWriter::Write> CacheWriter::TakeBatch() {
  MutexLock lock(mutex_);
  while (batch_.empty() && !is_stopping_) batch_changed_.wait(lock);
  if (!is_batch_due_ && !is_stopping_) batch_changed_.wait_for(lock, kBatchDelay);
  is_batch_due_ = false;
  return std::exchange(batch_, {});
}

void CacheWriter::WriteToDisk(const Write& write) {
  if (const Status status = disk_.PutAll(write.entries, write.bytes.view); !status.ok()) {
    errors_.AddWarning(fmt::format("cannot write to the disk cache: {}", status));
  }
  const uint64_t capacity_bytes = disk_.GetStatistics().capacity_bytes;
  bytes_since_retention_ += write.bytes.view.size();
  if (bytes_since_retention_ <= capacity_bytes / kRetentionsPerCacheTurnover) return;
  bytes_since_retention_ = 0;
  // The disk cache does not see the uses of a decoded catalog. An empty read counts as one.
  uint64_t retained_bytes = 0;
  for (const ObjectRef& catalog : decoded_catalogs_.ListKeys()) {
    if ((retained_bytes += catalog.size) > capacity_bytes / 8) return;
    disk_.ReadRange(catalog.hash, 0, 0);
  }
}

}  // namespace zenith
