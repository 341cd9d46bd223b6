// Performs the I/O of every prediction.

#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <random>

#include "base/recent_map.h"
#include "worker/content/catalog_store.h"
#include "worker/prefetch/prefetcher.h"
#include "worker/prefetch/slice_builder.h"

namespace zenith {

// Runs the batches of each stream in order while its budget lasts, and takes turns among the
// streams. It cuts a batch of any size into slices and skips what is already at its target. The
// lookups of a slice overlap the fetch of its blocks, and its pages are stored when both have
// ended. The slices in progress form the memory window.
//
// The kernel does not report a read of a stored page. So one extent of each slice, its checkpoint,
// is fetched but not stored, and a read of that block confirms the slice's cost.
//
// A failed fetch drops the other batches of its stream, so that prefetching adds no load to an
// outage. Thread-safe; no method blocks.
class PrefetchExecutor {
 public:
  // The limit on the steps and objects of all unfinished batches.
  static constexpr size_t kMaxQueuedSteps = 1 << 17;

  // All streams together stay at most `max_lookahead_bytes` ahead of their jobs.
  PrefetchExecutor(BlockStore& blocks, CatalogStore& catalogs, Prefetcher& prefetcher,
                   uint64_t max_lookahead_bytes = UINT64_MAX)
      : blocks_(blocks),
        catalogs_(catalogs),
        prefetcher_(prefetcher),
        max_lookahead_bytes_(max_lookahead_bytes) {}

  // Call at most once. `target` is used until Stop.
  void SetPreloadTarget(PreloadTarget* target);
  // Drops every batch. On return, no callback is running or will run. Idempotent.
  void Stop();

  // Returns false, and drops `batch` without a callback, if it would exceed kMaxQueuedSteps or the
  // executor has stopped.
  bool Submit(const PrefetchStreamPtr& stream, PrefetchBatch batch);
  // Call for each read of a job, before its loads start. Returns the cost of the blocks that the
  // read has to fetch itself.
  uint64_t ConfirmRead(const Entry& file, uint64_t offset, uint64_t length);
  // Call after a budget has grown or a stream was destroyed.
  void Resume();

 private:
  using StreamKey = std::weak_ptr<const PrefetchStream>;
  struct Batch {
    StreamKey stream;
    PrefetchBatch plan;
    BatchPosition position;
    // Holds the extent pages that the next slice has waited for.
    std::shared_ptr<LoadContext> loads = LoadContext::Create(FetchPriority::kSpeculative);
    bool is_waiting = false;
    size_t reference_count = 1;  // Its queue and its running slices.
    Status status;
  };
  using BatchPtr = std::shared_ptr<Batch>;
  // What a read of a checkpoint confirms.
  struct Charge {
    StreamKey stream;
    uint64_t cost_bytes = 0;
    uint64_t position = 0;
    uint64_t fetch_cost_bytes = 0;
  };

  // Returns null unless the target is available.
  PreloadTarget* GetPreloadTarget() const;
  // Runs `event`, and then StartSlices, on the executor's thread.
  void PostEvent(std::function<void()> event);

  // These run on that thread.
  void StartExtentPageLoads(const PrefetchBatch& plan);
  void StartSlices();
  // Returns the size of the next slice of `stream`, or 0 if it has to wait.
  uint64_t ChooseSliceBytes(const PrefetchStream& stream) const;
  // Returns false if the first batch of `queue` has to wait.
  bool AdvanceQueue(std::deque<BatchPtr>& queue);
  void RequestPacks(std::span<const BlockRef> blocks);
  // Spends the cost of `slice`, and with `is_stored` takes its checkpoint out of its ranges.
  void ChargeSlice(const PrefetchStreamPtr& stream, Slice& slice, bool is_stored);
  void LoadSlice(const BatchPtr& batch, Slice slice, PreloadTarget* target, bool is_urgent);
  void DropBatches(const StreamKey& stream);
  void ReleaseBatch(Batch& batch);

  BlockStore& blocks_;
  CatalogStore& catalogs_;
  Prefetcher& prefetcher_;
  const uint64_t max_lookahead_bytes_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> is_resuming_ = false;
  std::atomic<size_t> queued_step_count_ = 0;

  mutable Mutex mutex_;
  PreloadTarget* preload_target_ ABSL_GUARDED_BY(mutex_) = nullptr;
  // By the hash of the checkpoint's block.
  RecentMap<Hash, std::vector<Charge>> charges_ ABSL_GUARDED_BY(mutex_){8192};

  // These belong to the executor's thread.
  std::map<StreamKey, std::deque<BatchPtr>, std::owner_less<>> queues_;
  StreamKey last_stream_;  // The stream that had the last turn.
  uint64_t window_bytes_ = 0;
  std::minstd_rand random_;

  // Batches and slices bound the number of events.
  ThreadPool thread_{"prefetch-exec", 1, SIZE_MAX};
};

}  // namespace zenith
