// Carries out what the predictors decide.
#pragma once

#include <atomic>
#include <span>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "fetch/fetch_counters.h"
#include "worker/content/block_cache.h"
#include "worker/content/block_store.h"
#include "worker/prefetch/speculation_queue.h"

namespace zenith {

// No method blocks, and all are best effort. Thread-safe.
class Prefetcher {
 public:
  // Stop `fetcher` before destroying this object.
  Prefetcher(Fetcher& fetcher, BlockStore& blocks, BlockCache& cache)
      : fetcher_(fetcher), blocks_(blocks), cache_(cache) {}

  // Makes `loads` wait for `blocks`, at once, and counts the absent ones as prefetched.
  void StartLoads(const std::vector<BlockRef>& blocks, LoadContext& loads);
  void StartDecoding(std::span<const StoredBlock> blocks) { cache_.StartDecoding(blocks); }

  // Brings `blocks` into the disk cache, and with `should_decode` also into memory.
  void PrefetchBlocks(std::vector<BlockRef> blocks, bool should_decode);

  // Brings a catalog or an extent page into memory. `on_cached` must not block.
  void PrefetchMetadata(const ObjectRef& object, std::function<void()> on_cached);

  // Moves `packs` across the WAN, in order. A Zenith proxy gets hints, so the packs stop there.
  // From any other source they are fetched into the disk cache. A pack is requested once until
  // Reset.
  void PrefetchPacks(std::span<const ObjectRef> packs);
  // Hints that wait until the WAN is idle. They do not make a pack known.
  void HintInBackground(std::span<const ObjectRef> objects) {
    fetcher_.SendHints(objects, HintPriority::kBackground);
  }

  enum class PackUse { kRepeated, kFirstAfterPrefetch, kFirstUnpredicted };
  PackUse RecordPackUse(const Hash& pack);
  bool WasPackRead(const Hash& pack) const;
  // True if it was read or prefetched.
  bool IsPackKnown(const Hash& pack) const;

  // True if a request has recently waited for the WAN, or would have but for PrefetchPacks.
  // Otherwise the site's caches hold what the job reads, and speculation that only hides WAN
  // latency would be wasted.
  bool IsSiteCold() const;

  // Forgets which packs were requested, since caches may evict them.
  void Reset();

 private:
  void LoadBlocks(std::vector<BlockRef> blocks, bool should_decode, SpeculationQueue::Done done);

  Fetcher& fetcher_;
  BlockStore& blocks_;
  BlockCache& cache_;
  InstanceCounter prefetched_bytes_{
      "zenith_client_prefetched_bytes_total",
      "Bytes that this worker requested before any read needed them."};
  SpeculationQueue block_queue_{12};
  SpeculationQueue metadata_queue_{48};
  SpeculationQueue pack_queue_{12};

  mutable Mutex mutex_;
  RecentSet<Hash> prefetched_packs_ ABSL_GUARDED_BY(mutex_){16384};
  RecentSet<Hash> read_packs_ ABSL_GUARDED_BY(mutex_){16384};
  MonotonicTime last_avoided_miss_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
