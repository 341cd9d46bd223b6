// Keeps `zenith prefetch` from reporting success for data that a cache does not retain.
#pragma once

#include <map>
#include <string>

#include "store/disk_cache_checker.h"
#include "worker/job/warming_target.h"

namespace zenith {

struct CacheUsage {
  std::string description;  // For error messages.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t evicted_bytes = 0;
  uint64_t failed_write_count = 0;
  uint64_t removed_bytes = 0;
  CacheCheckProgress checks;
};

// By proxy index, or kWorkerCache.
using CacheUsages = std::map<int, CacheUsage>;
inline constexpr int kWorkerCache = kDirect - 1;

// Asks the Zenith proxies of `sources`, and the mount at `mount_point` unless that is empty. Other
// proxies, and those that do not answer, are omitted. Each cache first checks for removed files.
StatusOr<CacheUsages> FetchCacheUsages(const SourceSelector& sources,
                                       const std::string& mount_point);

// Returns kResourceExhausted if a cache cannot hold its share of `target`. Fetches only catalogs.
Status CheckTargetFits(Fetcher& fetcher, const TreeReader& reader, const WarmingTarget& target,
                       const CacheUsages& caches);

// Returns kResourceExhausted if a cache has lost data that it received between the two samples.
// Evictions count only for a cache whose index `is_presence_checked` rejects.
Status CheckDataWasRetained(const CacheUsages& before, const CacheUsages& after,
                            absl::FunctionRef<bool(int)> is_presence_checked);

}  // namespace zenith
