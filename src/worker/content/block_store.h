// The stored bytes of blocks and whole objects, from memory, the disk cache or the network.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <span>
#include <vector>

#include "worker/content/cache_writer.h"
#include "worker/content/load_context.h"
#include "worker/content/memory_window.h"

namespace zenith {

// The store treats a catalog, an extent page or a pack as one block that covers its object.
inline BlockRef MakeWholeObjectBlock(const ObjectRef& object) {
  const auto size = static_cast<uint32_t>(object.size);
  return {.pack = object, .stored_size = size, .content_size = size, .hash = object.hash};
}

// True if one request can fetch `run`, which is not empty, and then `block`.
bool CanShareRequest(std::span<const BlockRef> run, const BlockRef& block);

// Each block has one state, which reads and prefetches share, so it is loaded and hashed once
// however many wait for it. Every result is verified, and no error is cached.
//
// The disk cache finds a block of a whole pack only through that pack. So in memory, too, such a
// block serves no reference to another pack: whatever is read is also found on the disk later.
//
// Only the store's own threads touch the disk. If one of their reads is overdue, the block is also
// fetched, and the first result counts. Thread-safe; no method blocks.
class BlockStore {
 public:
  // Receives the outcome of the block at `index` of a Load call. Runs on any thread, possibly
  // inside that call, and must not block.
  using Callback = std::function<void(size_t index, const StatusOr<SharedBytes>& outcome)>;

  // A disk read that the network cannot replace fails after `disk_timeout`.
  BlockStore(Fetcher& fetcher, DiskCache& disk, CacheWriter& writer, ErrorLog& errors,
             Duration disk_timeout);

  enum class Location { kAbsent, kInFlight, kLocal };
  // A local block may still turn out to be corrupt or evicted.
  Location Locate(const BlockRef& block) const;

  bool IsLinkSlow() const { return fetcher_.IsLinkSlow(); }
  std::optional<SharedBytes> FindInMemory(const BlockRef& block) const;

  // Joins or starts the loads of `blocks`. Those that follow each other here and in their pack
  // share a request. `callback`, which may be empty, runs once for each.
  void Load(std::span<const BlockRef> blocks, FetchPriority priority, Callback callback);
  // Makes `loads` wait for `blocks`.
  void Load(std::vector<BlockRef> blocks, LoadContext& loads);

  // Implements Client::TryStoreBlocks. Returns a pending error while `loads` waits.
  StatusOr<bool> TryStoreBlocks(std::span<const BlockRef> blocks, LoadContext& loads);

  // The only methods that block. See CacheWriter and Client::FinishCacheWrites.
  void FinishWrites(Duration timeout);
  Status SyncWrites() { return writer_.SyncWrites(); }

  // Call after Fetcher::Stop. Waits for the running callbacks; later ones run inside Load.
  void Stop();

 private:
  struct Waiter {
    BlockRef block;
    size_t index = 0;
    FetchPriority priority = FetchPriority::kDemand;
    MonotonicTime start_time;
    std::shared_ptr<const Callback> callback;
  };

  // The load of one block from disk, or of adjacent blocks from the network. `blocks` and
  // `start_time` are constant once it has started, and mutex_ guards the rest.
  struct Transfer {
    std::vector<BlockRef> blocks;
    MonotonicTime start_time;
    FetchPriority priority = FetchPriority::kDemand;
    bool is_reading_disk = false;
    bool is_fetching = false;
    bool is_finished = false;
    bool is_read_from_pack = false;  // The disk cache has its block only as a part of the pack.
    std::vector<Waiter> waiters;
    std::shared_ptr<FetchCall> call;
  };
  using TransferPtr = std::shared_ptr<Transfer>;

  bool IsOnDisk(const BlockRef& block) const;
  // Returns null unless `window_` has `block` as an entry of its own.
  const SharedBytes* FindInWindow(const BlockRef& block) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the transfer of `block`. One that is new is appended to `new_transfers`.
  Transfer& FindOrAddTransfer(const BlockRef& block, FetchPriority priority,
                              std::vector<TransferPtr>& new_transfers)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartTransfer(const TransferPtr& transfer);
  void ReadFromDisk(const TransferPtr& transfer);
  void CheckDiskReads();
  // Does nothing if `transfer` is finished or being fetched.
  void StartFetch(const TransferPtr& transfer);
  void HandleFetchResult(const TransferPtr& transfer, const StatusOr<FetchedBytes>& fetched);
  // `bytes` are the blocks of `transfer`, or all of their pack.
  void FinishTransfer(const TransferPtr& transfer, const StatusOr<SharedBytes>& bytes,
                      bool is_whole_pack);

  Fetcher& fetcher_;
  DiskCache& disk_;
  CacheWriter& writer_;
  ErrorLog& errors_;
  const Duration disk_timeout_;

  std::atomic<bool> discards_fetches_ = false;  // After FinishWrites.
  std::atomic<int> running_handler_count_ = 0;  // Of HandleFetchResult.

  mutable Mutex mutex_;
  MemoryWindow window_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Hash, TransferPtr> transfers_by_block_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<TransferPtr> disk_reads_ ABSL_GUARDED_BY(mutex_);  // Unfinished ones.
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_disk_check_scheduled_ ABSL_GUARDED_BY(mutex_) = false;
  // A read was overdue, and none has finished in time since.
  bool is_disk_unresponsive_ ABSL_GUARDED_BY(mutex_) = false;

  ThreadPool demand_disk_pool_;
  ThreadPool prefetch_disk_pool_;
};

}  // namespace zenith
