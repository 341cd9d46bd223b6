#pragma once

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
  ThreadPool pool_;
};

}  // namespace zenith
