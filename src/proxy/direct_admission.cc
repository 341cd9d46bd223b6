#include "proxy/direct_admission.h"

#include "proxy/tuning.h"

namespace zenith {

using namespace proxy_tuning;  // NOLINT(google-build-using-namespace)

bool DirectAdmission::AdmitWorker(WorkerId id, std::optional<Duration> response_time,
                                  double site_load, MonotonicTime now) {
  RemoveInactiveWorkers(now);
  Worker& worker = workers_[id];
  worker.claim_time = now;
  if (response_time) {
    const bool is_slow = *response_time >= kSlowResponseTime;
    congestion_score_ += is_slow ? (1 - congestion_score_) / 2 : -congestion_score_ / 8;
    if (is_slow && congestion_score_ > kMaxCongestionScore) {
      congestion_end_time_ = now + kMinCongestionTime;
      limit_ = initial_limit_;
    } else if (!is_slow && worker.is_direct && limit_ < 2 * direct_count_) {
      ++limit_;
    }
  }
  direct_count_ -= worker.is_direct ? 1 : 0;
  // A few direct workers do not help a storm, but their duplicates delay its first copies.
  // `site_load` includes the workers that send their claims to the other tracker.
  const bool is_storm = (now < congestion_end_time_ && workers_.size() > initial_limit_) ||
                        site_load > kMaxLoadPerDirectWorker * static_cast<double>(limit_);
  worker.is_direct = direct_count_ < limit_ && !is_storm;
  direct_count_ += worker.is_direct ? 1 : 0;
  return worker.is_direct;
}

void DirectAdmission::RemoveInactiveWorkers(MonotonicTime now) {
  if (now - removal_time_ < kClaimActivityTime / 4) return;
  removal_time_ = now;
  absl::erase_if(workers_, [&](const auto& entry) {
    const bool is_inactive = now - entry.second.claim_time > kClaimActivityTime;
    direct_count_ -= is_inactive && entry.second.is_direct ? 1 : 0;
    return is_inactive;
  });
}

}  // namespace zenith
