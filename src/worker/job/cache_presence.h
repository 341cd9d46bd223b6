// Asks the caches that `zenith prefetch` has filled which of the data their disks lack.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "http/client.h"
#include "worker/job/cache_capacity.h"
#include "worker/job/cache_warmer.h"

namespace zenith {

// Blocks. Not thread-safe.
class CachePresence {
 public:
  // `mount_point` is that of caches[kWorkerCache], if there is one.
  static StatusOr<CachePresence> Create(Fetcher& fetcher, const CacheUsages& caches,
                                        std::string mount_point);

  // False for a cache of 0.5.0 or earlier, which the other methods omit.
  bool CanCheck(int cache_index) const { return caches_.contains(cache_index); }

  // Returns kAborted if a cache's disk lacks a part of `target`, which `warmer` has warmed. After
  // a success, it is durable.
  Status CheckTarget(const CacheWarmer& warmer, const WarmingTarget& target) const;
  // Makes the caches write those parts of `target` again that they would evict soon.
  Status RenewTarget(const CacheWarmer& warmer, const WarmingTarget& target) const {
    const Status status = QueryTarget(warmer, target, "renew");
    return absl::IsAborted(status) ? OkStatus() : status;
  }

 private:
  // A block, and the pack that a cache may hold instead. For a proxy, both are the whole object.
  using Item = std::pair<Hash, Hash>;

  CachePresence(Fetcher& fetcher, std::unique_ptr<HttpClient> http, std::string mount_point)
      : fetcher_(fetcher), http_(std::move(http)), mount_point_(std::move(mount_point)) {}

  // `option` is "count", "renew" or "sync". See kAbsentObjectsUrlPath.
  StatusOr<uint64_t> CountAbsentItems(int cache_index, std::span<const Item> items,
                                      const char* option) const;
  Status QueryTarget(const CacheWarmer& warmer, const WarmingTarget& target,
                     const char* option) const;

  Fetcher& fetcher_;
  std::unique_ptr<HttpClient> http_;
  std::string mount_point_;
  CacheUsages caches_;
};

}  // namespace zenith
