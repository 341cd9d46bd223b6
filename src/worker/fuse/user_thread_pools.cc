#include "worker/fuse/user_thread_pools.h"

#include <algorithm>

namespace zenith {

UserThreadPools::Lease UserThreadPools::AcquirePool(uint32_t user_id) {
  const auto count_leases = [](const Entry& entry) { return entry.user_id.use_count() - 1; };
  const MutexLock lock(mutex_);
  auto found =
      std::ranges::find(entries_, user_id, [](const Entry& entry) { return *entry.user_id; });
  if (found == entries_.end()) {
    found = std::ranges::min_element(entries_, {}, count_leases);
    if ((found == entries_.end() || count_leases(*found) > 0) && entries_.size() < kMaxPoolCount)
      found = entries_.emplace(entries_.end(), name_, max_threads_per_user_);
    *found->user_id = user_id;
  }
  return {found->pool, found->user_id};
}

}  // namespace zenith
