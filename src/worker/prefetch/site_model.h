// What a worker knows about the packs that its site has.
#pragma once

#include "base/mutex.h"
#include "base/recent_map.h"
#include "fetch/fetcher.h"

namespace zenith {

// Thread-safe; no method blocks.
class SiteModel {
 public:
  explicit SiteModel(const Fetcher& fetcher) : fetcher_(fetcher) {}

  // Returns false if `pack` was already requested.
  bool RecordRequest(const Hash& pack);
  // Like RecordRequest, for a request that names only some ranges of `pack`.
  void RecordRangeRequest(const Hash& pack);
  bool HasRangeRequest(const Hash& pack) const;
  enum class PackUse { kRepeated, kFirstAfterRequest, kFirstUnpredicted };
  PackUse RecordRead(const Hash& pack);
  bool WasRead(const Hash& pack) const;

  // True if a request has recently waited for the WAN, or would have without a prediction.
  // Otherwise the site's caches hold what the job reads, and predictions that only hide WAN latency
  // would be wasted.
  bool IsCold() const;

  // Forgets all packs, since caches may evict them.
  void Reset();

 private:
  const Fetcher& fetcher_;
  mutable Mutex mutex_;
  RecentSet<Hash> requested_packs_ ABSL_GUARDED_BY(mutex_){16384};
  RecentSet<Hash> partly_requested_packs_ ABSL_GUARDED_BY(mutex_){16384};
  RecentSet<Hash> read_packs_ ABSL_GUARDED_BY(mutex_){16384};
  MonotonicTime last_avoided_miss_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
