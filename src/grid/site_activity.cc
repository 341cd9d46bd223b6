#include "grid/site_activity.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr int64_t kMinWorkerTimeoutSeconds = 60;
constexpr int kMissedReportsPerTimeout = 3;
// A key that is in constant use travels to the origin only in one of this many reports.
constexpr int kReportsPerUseUpdate = 60;
constexpr int64_t kCountedMinutes = 60;

int64_t FloorToSeconds(Duration duration) { return duration / std::chrono::seconds(1); }

}  // namespace

SiteActivity::SiteActivity(Duration interval, int64_t usage_begin_unix_seconds)
    : worker_timeout_seconds_(std::max(
          kMinWorkerTimeoutSeconds,
          FloorToSeconds(kMissedReportsPerTimeout * kProxyReportsPerWorkerReport * interval))),
      usage_resolution_seconds_(FloorToSeconds(kReportsPerUseUpdate * interval)),
      usage_begin_unix_seconds_(usage_begin_unix_seconds) {}

void SiteActivity::AddWorkerReport(const WorkerReport& report, const std::string& address,
                                   bool is_copy, int64_t now) {
  RecordUses(report.uses);
  addresses_.erase(address);
  if (is_copy || report.is_final) {
    workers_.erase(report.worker_id);
  } else if (workers_.size() < kMaxWorkerCount || workers_.contains(report.worker_id)) {
    workers_[report.worker_id] = {now, report.job_revision, report.problem};
  }
  if (!is_copy) counts_by_minute_[now / 60] += report.counts;
}

void SiteActivity::RecordManifestRequest(const std::string& address, int64_t now) {
  if (addresses_.size() >= kMaxWorkerCount && !addresses_.contains(address)) return;
  addresses_.try_emplace(address, Address{now}).first->second.last_request_unix_seconds = now;
}

void SiteActivity::RecordUses(const UsageTable::UseMap& uses) {
  for (const auto& [key, use] : uses) {
    const auto known = usage_.uses().find(key);
    if (known != usage_.uses().end() &&
        use.unix_seconds <= known->second.unix_seconds + usage_resolution_seconds_) {
      continue;
    }
    usage_.RecordUse(key, {use.unix_seconds});
    unsent_usage_.RecordUse(key, {use.unix_seconds});
    ++usage_change_count_;
  }
}

SiteReport SiteActivity::BeginReport(int64_t now) {
  const int64_t min_time = now - worker_timeout_seconds_;
  absl::erase_if(workers_,
                 [&](const auto& item) { return item.second.report_unix_seconds < min_time; });
  absl::erase_if(addresses_, [&](const auto& item) {
    return item.second.last_request_unix_seconds < min_time;
  });
  std::erase_if(counts_by_minute_, [&](const auto& item) {
    return item.first <= now / 60 - kCountedMinutes || item.first > now / 60;
  });

  SiteReport report{.record_id = record_id_,
                    .usage_begin_unix_seconds = usage_begin_unix_seconds_,
                    .uses = unsent_usage_.TakeUses(kMaxUsesPerReport)};
  report.has_more_uses = !unsent_usage_.uses().empty();
  ProxyStatus& status = report.status;
  for (const auto& [id, worker] : workers_) {
    if (status.worker_count++ == 0 || worker.job_revision < status.min_job_revision)
      status.min_job_revision = worker.job_revision;
    if (worker.problem.empty()) continue;
    ++status.unhealthy_worker_count;
    status.worker_problem = std::max(status.worker_problem, worker.problem);
  }
  for (const auto& [address, times] : addresses_) {
    if (times.last_request_unix_seconds - times.first_request_unix_seconds >
        worker_timeout_seconds_) {
      ++status.unreporting_address_count;
    }
  }
  for (const auto& [minute, counts] : counts_by_minute_) status.counts += counts;
  return report;
}

void SiteActivity::FinishReport(const SiteReport& report, std::optional<uint64_t> record_id) {
  has_backlog_ = record_id && (*record_id != record_id_ || report.has_more_uses);
  if (!record_id) {
    for (const auto& [key, use] : report.uses) unsent_usage_.RecordUse(key, use);
  } else if (std::exchange(record_id_, *record_id) != *record_id) {
    unsent_usage_ = usage_;
  }
}

}  // namespace zenith
