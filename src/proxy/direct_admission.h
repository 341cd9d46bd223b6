// Which workers may use a site's proxies without a grant for each block.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "proxy/block_leases.h"

namespace zenith {

// A congestion window in units of workers. It grows while the admitted workers report fast
// responses, and closes when several reports are slow. So idle proxies serve everybody at once, and
// the tracker needs no knowledge of their capacity. No I/O; not thread-safe.
class DirectAdmission {
 public:
  // Admits nobody if `initial_limit` is zero, and everybody at a site with at most that many
  // workers.
  explicit DirectAdmission(uint64_t initial_limit)
      : initial_limit_(initial_limit), limit_(initial_limit) {}

  // Call for each claim. `site_load` is the mean number of workers that wait for a fetch.
  bool AdmitWorker(WorkerId worker, std::optional<Duration> response_time, double site_load,
                   MonotonicTime now);

  // The number of workers that have sent a claim lately.
  size_t active_count() const { return workers_.size(); }

 private:
  struct Worker {
    MonotonicTime claim_time;
    bool is_direct = false;
  };

  void RemoveInactiveWorkers(MonotonicTime now);

  const uint64_t initial_limit_;
  uint64_t limit_;
  uint64_t direct_count_ = 0;
  double congestion_score_ = 0;  // From 0 to 1. A slow report outweighs several fast ones.
  MonotonicTime congestion_end_time_;
  MonotonicTime removal_time_;
  absl::flat_hash_map<WorkerId, Worker> workers_;
};

}  // namespace zenith
