// Performs the I/O of every prediction.

#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "base/recent_map.h"
#include "fetch/fetch_counters.h"
#include "worker/content/block_cache.h"
#include "worker/content/catalog_store.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/mapping_prober.h"
#include "worker/prefetch/prefetch_activity.h"
#include "worker/prefetch/proof_quota.h"
#include "worker/prefetch/site_model.h"
#include "worker/prefetch/slice_builder.h"

namespace zenith {

// Returns what a budget pays for fetching `block`.
uint64_t GetFetchCostBytes(const BlockRef& block);

// Runs the batches of each stream in order while its budget lasts, and takes turns among the
// streams. It cuts a batch of any size into slices and skips what is already at its target. The
// lookups of a slice start at once, and the fetch of its blocks when they fit into the
// window, so names are resolved ahead of content. Its pages are stored when both have ended.
//
// Only a read of a block confirms its fetch, and the kernel sends no request for a stored page. It
// reports the read of a watched file, which proves the block of a small one, and a probe finds the
// pages that a job has mapped. Where that is not enough, some pages of a slice, its checkpoints,
// are fetched but not stored.
//
// A failed fetch drops the other batches of its stream, so that prefetching adds no load to an
// outage. Thread-safe; no method blocks.
class PrefetchExecutor {
 public:
  // The limit on the steps and blocks of all unfinished batches.
  static constexpr size_t kMaxQueuedSteps = 1 << 17;

  // All streams together stay at most `max_lookahead_bytes` ahead of their jobs.
  // Stop `fetcher` before destroying this object.
  PrefetchExecutor(Fetcher& fetcher, BlockStore& blocks, BlockCache& cache, CatalogStore& catalogs,
                   uint64_t max_lookahead_bytes = UINT64_MAX)
      : fetcher_(fetcher),
        blocks_(blocks),
        cache_(cache),
        catalogs_(catalogs),
        max_lookahead_bytes_(max_lookahead_bytes) {}

  // Call at most once. `target` is used until Stop.
  void SetPreloadTarget(PreloadTarget* target);
  // Drops every batch. On return, no callback is running or will run. Idempotent.
  void Stop();

  // Returns false, and drops `batch` without a callback, if it would exceed kMaxQueuedSteps or the
  // executor has stopped.
  bool Submit(const PrefetchStreamPtr& stream, PrefetchBatch batch);
  // Requests the first of `blocks` that the budget covers now, or for kSite their packs. A guess is
  // soon out of date, so the others are dropped. `stream` must not target the page cache, which
  // would hide the job's reads from its recorder. For kWorker, `on_done` is PrefetchBatch::on_done.
  void SubmitGuess(const PrefetchStreamPtr& stream, std::span<const BlockRef> blocks,
                   std::function<void(const Status&)> on_done = nullptr);
  // Call for each read of a job, before its loads start. Returns the cost of the blocks that the
  // read has to fetch itself.
  uint64_t ConfirmRead(const Entry& file, uint64_t offset, uint64_t length);
  // Call after a budget has grown or a stream was destroyed.
  void Resume();

  // True if pages can be stored without hiding their use.
  bool CanWatchAccesses() const;

  SiteModel& site() { return site_; }
  uint64_t max_lookahead_bytes() const { return max_lookahead_bytes_; }

 private:
  using StreamKey = std::weak_ptr<const PrefetchStream>;
  struct Batch {
    StreamKey stream;
    PrefetchBatch plan;
    bool is_guess = false;  // Its blocks are already charged.
    bool should_decode = false;
    BatchPosition position;
    // Holds the extent pages that the next slice has waited for.
    std::shared_ptr<LoadContext> loads = LoadContext::Create(FetchPriority::kSpeculative);
    bool is_waiting = false;
    size_t reference_count = 1;  // Its queue and its running slices.
    Status status;
  };
  using BatchPtr = std::shared_ptr<Batch>;
  struct RunningSlice {
    BatchPtr batch;
    Slice slice;
    PreloadTarget* target = nullptr;
    PreloadRequest request;
    uint64_t block_bytes = 0;
    uint64_t total_bytes = 0;                  // Includes the memory of its steps.
    bool is_dropped = false;                   // Its blocks are not to be fetched.
    std::atomic<int> pending_stage_count = 1;  // Of its fetch and its lookups.
    BlockBytesMap loaded_blocks;
    PrefetchActivity activity;
  };
  using SlicePtr = std::shared_ptr<RunningSlice>;
  // What a read of a block or pack confirms.
  struct Charge {
    StreamKey stream;
    WasteBudget::Cost cost;
    bool is_guess = false;
    uint64_t position = 0;
    uint64_t estimated_used_bytes = 0;  // Includes the blocks without a checkpoint.
  };

  // Returns null unless the target is available.
  PreloadTarget* GetPreloadTarget() const;
  bool Enqueue(Batch batch);
  // Records that a read of the block or pack with the hash prefix `key` confirms `charge`, which is
  // already spent.
  void AddCharge(Charge charge, uint64_t key);
  bool HasCharge(uint64_t key) const;
  void ConfirmCharges(std::span<const uint64_t> keys);
  // Spends the cost of fetching `block`, and adds that charge.
  void ChargeGuess(const PrefetchStreamPtr& stream, const BlockRef& block);
  // True if a running job has paid for fetching `block`, and no job has read it since.
  bool IsCharged(const BlockRef& block);
  // Like BlockStore::Locate, but a block of `deferred_slices_` is in flight, since it is charged.
  BlockStore::Location LocateBlock(const BlockRef& block) const;
  bool HasZenithProxy(const ObjectRef& pack) const;
  // See FetchUnitFinder. Only a Zenith proxy sends parts of packs. The result is empty for a pack
  // that is being fetched for another block.
  BlockRef FindFetchUnit(const BlockRef& block) const;
  // Returns the cost of the absent `blocks` by the hash prefixes of their fetch units. The caller
  // is about to load them.
  absl::flat_hash_map<uint64_t, uint64_t> BeginFetches(std::span<const BlockRef> blocks);
  uint64_t GetMaxLookaheadBytes(size_t stream_count) const;
  // Moves the absent `blocks` across the WAN, in order; unless `hints_ranges`, their whole packs,
  // once each. A pack that was hinted in ranges is continued in ranges. A Zenith proxy gets hints.
  // From any other source a pack is fetched if `guess_stream` pays for it, or if `are_catalogs`.
  void RequestPacks(std::span<const BlockRef> blocks, const PrefetchStreamPtr& guess_stream,
                    bool hints_ranges = false, bool are_catalogs = false);
  // Runs `event`, and then StartSlices, on the executor's thread.
  void PostEvent(std::function<void()> event);

  // These run on that thread.
  void StartExtentPageLoads(const PrefetchBatch& plan);
  void StartSlices();
  // Returns the size of the next slice of `stream`, or 0 if it has to wait.
  uint64_t ChooseSliceBytes(const PrefetchStream& stream, bool is_guess);
  // Returns false if the first batch of `queue` has to wait.
  bool AdvanceQueue(std::deque<BatchPtr>& queue);
  // Spends the cost of `slice`, and with `is_stored` takes its checkpoints out of its ranges.
  void ChargeSlice(const PrefetchStreamPtr& stream, Slice& slice, bool is_stored,
                   bool is_unordered);
  // The stages of a slice, in order.
  void StartSlice(const BatchPtr& batch, Slice slice, PreloadTarget* target, bool is_urgent);
  void FetchSlice(const SlicePtr& running);
  void EndFetch(RunningSlice& running, const LoadContext& loads);
  void StoreSlice(const SlicePtr& running);
  void EndSlice(const RunningSlice& running);
  // Passes `deferred_slices_` to FetchSlice while the window has space.
  void FetchDeferredSlices();
  void DropBatches(const StreamKey& stream);
  void ReleaseBatch(Batch& batch);

  Fetcher& fetcher_;
  BlockStore& blocks_;
  BlockCache& cache_;
  CatalogStore& catalogs_;
  const uint64_t max_lookahead_bytes_;
  const uint64_t window_bytes_ = GetShareBytes(kPrefetchWindowMemory);
  SiteModel site_{fetcher_};
  const PrefetchStreamPtr pack_stream_ = MakeStream({});  // Fetches what cannot be hinted.
  MappingProber prober_{fetcher_,
                        {std::bind_front(&PrefetchExecutor::GetPreloadTarget, this),
                         std::bind_front(&PrefetchExecutor::HasCharge, this),
                         std::bind_front(&PrefetchExecutor::ConfirmCharges, this),
                         std::bind_front(&PrefetchExecutor::PostEvent, this)}};
  InstanceCounter prefetched_bytes_{
      "zenith_client_prefetched_bytes_total",
      "Bytes that this worker requested before any read needed them."};
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> is_resuming_ = false;
  // False only if no stream waits for its budget, so that a confirmation need not wake the thread.
  std::atomic<bool> may_wait_for_budget_ = false;
  std::atomic<size_t> queued_step_count_ = 0;

  mutable Mutex mutex_;
  PreloadTarget* preload_target_ ABSL_GUARDED_BY(mutex_) = nullptr;
  // By the hash prefix of a block, or of a guessed pack.
  RecentMap<uint64_t, std::vector<Charge>> charges_ ABSL_GUARDED_BY(mutex_){14'000};
  RecentSet<Hash> fetched_packs_ ABSL_GUARDED_BY(mutex_){64};  // Includes those in flight.
  // The hash prefixes of the blocks of `deferred_slices_`.
  absl::flat_hash_set<uint64_t> deferred_blocks_ ABSL_GUARDED_BY(mutex_);

  // These belong to the executor's thread.
  std::map<StreamKey, std::deque<BatchPtr>, std::owner_less<>> queues_;
  StreamKey last_stream_;  // The stream that had the last turn.
  // A new stream may reuse an address. It starts without lookahead, which resets the quota.
  RecentMap<const PrefetchStream*, ProofQuota> quotas_{1024};
  std::deque<SlicePtr> deferred_slices_;  // They wait for space in the window.
  uint64_t used_window_bytes_ = 0;        // The sum of `block_bytes` after FetchSlice.
  uint64_t running_bytes_ = 0;            // The sum of `total_bytes` after StartSlice.
  bool has_exhausted_budget_ = false;     // In the current call of StartSlices.

  // Batches and slices bound the number of events.
  ThreadPool thread_{"prefetch-exec", 1, SIZE_MAX};
};

}  // namespace zenith
