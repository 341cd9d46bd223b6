// Fills caches with a release before any job needs it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string>

#include "base/mutex.h"
#include "catalog/tree_reader.h"
#include "fetch/fetcher.h"
#include "worker/job/warming_target.h"

namespace zenith {

struct WarmingResult {
  uint64_t pack_count = 0;
  uint64_t pack_bytes = 0;
  uint64_t read_bytes = 0;
};

// Blocks. Not thread-safe.
class CacheWarmer {
 public:
  explicit CacheWarmer(Fetcher& fetcher);

  // Returns once every catalog and pack of `target` has passed through the proxy that owns it. A
  // Zenith proxy sends only one block of each pack on.
  Status WarmProxies(const WarmingTarget& target);

  // Reads `target` through the mount at `mount_point`, which fills that worker's caches.
  Status WarmMount(const WarmingTarget& target, const std::string& mount_point);

  const TreeReader& reader() const { return reader_; }
  // Returns the catalogs and extent pages that `reader` has fetched.
  std::vector<Hash> ListLoadedObjects() const;
  const WarmingResult& result() const { return result_; }

 private:
  Fetcher& fetcher_;
  mutable Mutex loaded_mutex_;
  absl::flat_hash_set<Hash> loaded_objects_ ABSL_GUARDED_BY(loaded_mutex_);
  const TreeReader reader_;
  WarmingResult result_;
};

}  // namespace zenith
