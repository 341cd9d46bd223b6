// Decides which bytes of a pack a proxy fetches. docs/sites.md has the rules.
#pragma once

#include <atomic>

#include "base/recent_map.h"
#include "proxy/miss_collapser.h"
#include "proxy/proxy.h"

namespace zenith {

// Composes a requested part of what is cached, what is being fetched, and a fetch of the rest. That
// is the whole object if most of it is absent, or if the upstream sends no ranges.
// Thread-safe; no method blocks. Stop `client`, which is that of `misses`, before destroying it.
class PartFetcher {
 public:
  PartFetcher(const ProxyOptions& options, PartCache& cache, MissCollapser& misses,
              HttpClient& client)
      : fetches_whole_packs_(options.fetches_whole_packs),
        cache_(cache),
        misses_(misses),
        client_(client) {}

  // Only a whole object is verified.
  void Fetch(MissRequest request, MissWaiter waiter);
  // For the range of a worker. Also fetches the rest of the pack if more misses in it are likely.
  void FetchWorkerRange(MissRequest request, MissWaiter waiter);

  // Queues what is not cached of `parts`, until the queue is full, and raises the priority of what
  // is pending. Each call is a flow of its own.
  void Prefetch(const std::string& upstream_url, std::vector<ObjectPart> parts,
                FetchPriority priority);
  // Turns all pending fetches of the objects of `parts` into demand of the flow `flow_id`.
  void Promote(std::vector<ObjectPart> parts, uint64_t flow_id);

  // Returns about how many bytes Prefetch would fetch for `part` if none of it were pending.
  uint64_t EstimateFetchBytes(const ObjectPart& part) const;

 private:
  struct FetchPlan {
    bool IsWhole() const { return !fetched_parts.empty() && fetched_parts.front().IsWhole(); }

    RangeList cached_ranges;
    std::vector<ObjectPart> fetched_parts;
    bool needs_new_fetch = false;  // Otherwise all of `fetched_parts` are pending.
  };

  struct PackMisses {
    bool is_traced = false;  // It had cached or pending ranges before its first miss.
    int demand_count = 0;
    int total_count = 0;
  };

  bool ShouldFetchWhole(const ObjectRef& object, uint64_t absent_bytes) const;

  // These run on the client's thread.
  // An early range is fetched although the whole pack is, or soon will be.
  FetchPlan PlanFetch(const MissRequest& request, bool is_early_range = false);
  void AddWaiter(const MissRequest& request, const FetchPlan& plan, MissWaiter waiter);
  void AddHint(MissRequest request);
  void AddWorkerRange(const MissRequest& request, MissWaiter waiter);
  // Returns true if the rest of the pack should be fetched too.
  bool RecordMiss(const MissRequest& request, uint64_t part_bytes);
  bool ShouldFetchRangeEarly(const MissRequest& request, uint64_t part_bytes);
  // Returns the size of the cached and the pending ranges of `object`.
  uint64_t CountPartBytes(const ObjectRef& object);

  const bool fetches_whole_packs_;
  PartCache& cache_;
  MissCollapser& misses_;
  HttpClient& client_;
  std::atomic<size_t> posted_hint_count_ = 0;
  std::atomic<uint64_t> prefetch_call_count_ = 0;
  RecentMap<Hash, PackMisses> pack_misses_{65'536};  // Used on the client's thread only.
};

}  // namespace zenith
