#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/shared_bytes.h"
#include "catalog/tree_reader.h"
#include "store/disk_cache.h"
#include "worker/content/block_cache.h"
#include "worker/content/error_log.h"

namespace zenith {

struct CacheWriterStatistics {
  uint64_t queued_bytes = 0;
  uint64_t finished_bytes = 0;         // No longer queued, whether or not their write succeeded.
  uint64_t abandoned_write_count = 0;  // Of catalogs, and of TryQueueRequiredBlocks.
};

// Writes to the disk cache in batches, on a thread for which no read waits. Thread-safe.
//
// Cached blocks are unreachable without their catalogs, which a restarted process can read only
// from disk during an outage. So the catalogs that are in use are protected from eviction.
//
// A large batch is part of a bulk download, whose content the kernel caches decompressed. It
// bypasses the page cache as long as the disk keeps up, and jobs read few blocks back
// (journal/cold-start-cpu.md).
class CacheWriter {
 public:
  // `decoded_catalogs` are those in use.
  CacheWriter(DiskCache& disk, const CatalogCache& decoded_catalogs, ErrorLog& errors);
  // Writes what is queued.
  ~CacheWriter();

  // `bytes` are verified. Neither method blocks. Beyond a backlog of kWriteBacklogMemory, writes
  // are dropped, which costs only a later fetch. An object may be a catalog, so it is written at
  // once and may exceed the backlog a little, unless it is known to be a pack.
  void QueueBlocks(std::span<const BlockRef> adjacent_blocks, SharedBytes bytes);
  void QueueObject(const ObjectRef& object, SharedBytes bytes, bool is_pack);
  // For blocks that must not be dropped. Returns false, and queues none, if the caller has to wait
  // for the backlog. If the disk has stalled, it abandons them instead.
  bool TryQueueRequiredBlocks(std::span<const StoredBlock> blocks);
  // Waits briefly for the writes that are queued now, and makes the last writes durable. Blocks.
  Status SyncWrites();
  // Returns true if `entry` is queued. Its write is then not optional.
  bool RequireIfQueued(const Hash& entry);
  CacheWriterStatistics GetStatistics() const;
  // A job waits for a block of `byte_count` bytes from the disk cache.
  void RecordDemandRead(uint64_t byte_count);
  uint64_t GetQueuedBytes() {
    const MutexLock lock(mutex_);
    return queued_bytes_;
  }

 private:
  enum class EntryState { kOptional, kRequired, kBeingWrittenAsOptional };
  struct Write {
    std::vector<ObjectRef> entries;
    SharedBytes bytes;
    bool is_optional = false;  // See CacheEntry.
  };

  void QueueWrite(Write write, bool is_urgent) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasCapacity(uint64_t byte_count, uint64_t reserve_bytes) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunWriter();
  // Waits for a batch. Returns none once the writer has stopped.
  std::vector<Write> TakeBatch();
  CacheWriteMode ChooseWriteMode(uint64_t batch_bytes);
  // Returns the size of `batch` in bytes.
  uint64_t WriteBatch(std::span<const Write> batch);
  void RetainCatalogs(uint64_t written_bytes);

  DiskCache& disk_;
  const CatalogCache& decoded_catalogs_;
  ErrorLog& errors_;
  // These belong to the writer thread.
  uint64_t bytes_since_retention_ = 0;
  uint64_t foreign_bytes_ = 0;      // Of DiskCacheStatistics, at the last RetainCatalogs.
  uint64_t added_entry_count_ = 0;  // Likewise, at the last one that renewed.
  MonotonicTime next_direct_write_time_;

  mutable Mutex mutex_;
  std::condition_variable batch_changed_;
  std::deque<Write> batch_ ABSL_GUARDED_BY(mutex_);
  uint64_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Includes the batch that is being written.
  absl::flat_hash_map<Hash, EntryState> queued_entries_ ABSL_GUARDED_BY(mutex_);
  uint64_t finished_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t abandoned_write_count_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime progress_time_ ABSL_GUARDED_BY(mutex_);  // When a batch ended or the queue filled.
  uint64_t remaining_buffered_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_batch_due_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::thread thread_;
};

}  // namespace zenith
