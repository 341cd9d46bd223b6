#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "worker/content/catalog_store.h"
#include "worker/prefetch/prefetcher.h"
#include "worker/prefetch/slice_builder.h"

namespace zenith {

// Runs batches as a pipeline of slices. The lookups of a slice overlap the fetch of its blocks, and
// its pages are stored when both have ended. The slices in progress form the memory window.
class BatchExecutor final : public PrefetchExecutor {
 public:
  BatchExecutor(BlockStore& blocks, CatalogStore& catalogs, Prefetcher& prefetcher)
      : blocks_(blocks), catalogs_(catalogs), prefetcher_(prefetcher) {}

  // Call at most once. `target` is used until Stop.
  void SetPreloadTarget(PreloadTarget* target);
  // Drops every batch. On return, no on_done is running or will run. Idempotent.
  void Stop();

  bool Submit(JobId job, PrefetchBatch batch) override;
  void Cancel(JobId job) override;
  bool CanFillPageCache() const override { return GetTarget() != nullptr; }

 private:
  struct Batch {
    JobId job = 0;
    PrefetchBatch plan;
    BatchPosition position;
    // Holds the extent pages that the next slice has waited for.
    std::shared_ptr<LoadContext> loads = LoadContext::Create(FetchPriority::kSpeculative);
    bool is_waiting = false;
    size_t reference_count = 1;  // Its queue and its running slices.
    Status status;
  };
  using BatchPtr = std::shared_ptr<Batch>;
  using QueueKey = std::pair<JobId, PrefetchDepth>;

  // Returns null unless the target is available.
  PreloadTarget* GetTarget() const;
  // Runs `event`, and then StartSlices, on the executor's thread.
  void PostEvent(std::function<void()> event);

  // These run on that thread.
  void StartExtentPageLoads(const PrefetchBatch& plan);
  void StartSlices();
  // Returns false if the first batch of `queue` has to wait.
  bool AdvanceQueue(std::deque<BatchPtr>& queue);
  void RequestPacks(PrefetchDepth depth, std::span<const BlockRef> blocks);
  void LoadSlice(const BatchPtr& batch, Slice slice, PreloadTarget* target);
  void CancelBatches(JobId job);
  void ReleaseBatch(Batch& batch);

  BlockStore& blocks_;
  CatalogStore& catalogs_;
  Prefetcher& prefetcher_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<size_t> queued_step_count_ = 0;
  mutable Mutex target_mutex_;
  PreloadTarget* target_ ABSL_GUARDED_BY(target_mutex_) = nullptr;

  // These belong to the executor's thread.
  std::map<QueueKey, std::deque<BatchPtr>> queues_;
  QueueKey last_queue_key_;  // The queue that had the last turn.
  uint64_t window_bytes_ = 0;

  // Batches and slices bound the number of events.
  ThreadPool thread_{"prefetch-exec", 1, SIZE_MAX};
};

}  // namespace zenith
