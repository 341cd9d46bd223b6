#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <future>

#include "base/thread_pool.h"
#include "catalog/tree_reader.h"

namespace zenith {

// Loads the catalogs that a depth-first walk will enter next into the cache of `reader`, so that
// the walk does not wait one round trip for each. `reader` must outlive it. Not thread-safe.
class ShardPrefetcher {
 public:
  // The walk starts in `listing`.
  ShardPrefetcher(const TreeReader& reader, const Listing& listing);

  // For a comparison of two trees, which skips their common shards: loads none that `other`, the
  // prefetcher of the other tree, has found too. `other` must outlive the calls of PrepareShard.
  void ExcludeShardsOf(const ShardPrefetcher& other) { other_tree_ = &other; }

  // Call it before the walk enters `shard`. The shards that the walk has skipped are forgotten.
  Status PrepareShard(const Shard& shard);

 private:
  struct UpcomingShard {
    Shard shard;
    std::future<void> loaded;  // Valid once the load is queued.
  };

  // Puts the shards in and below `listing` before the other upcoming ones.
  void AddShards(const Listing& listing);
  void StartLoads();

  const TreeReader& reader_;
  std::deque<UpcomingShard> upcoming_shards_;
  absl::flat_hash_set<Hash> found_catalogs_;
  const ShardPrefetcher* other_tree_ = nullptr;
  ThreadPool pool_;
};

}  // namespace zenith
