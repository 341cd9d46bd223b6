#include "grid/site_summary.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace zenith {
namespace {

constexpr int64_t kMinSilenceSeconds = 60;
constexpr uint64_t kMissedReportsPerSilence = 6;

std::vector<PushReport> CombinePushes(const std::vector<const ProxyStatus*>& statuses) {
  std::vector<PushReport> pushes;
  absl::flat_hash_map<std::string_view, size_t> indexes_by_release;
  absl::flat_hash_map<std::string_view, size_t> proxy_counts;
  for (const ProxyStatus* status : statuses) {
    for (const PushReport& push : status->pushes) {
      const auto [found, is_new] = indexes_by_release.try_emplace(push.release, pushes.size());
      PushReport& sum =
          is_new ? pushes.emplace_back(PushReport{push.release}) : pushes[found->second];
      ++proxy_counts[push.release];
      sum.state = std::max(sum.state, push.state);
      sum.cached_bytes += push.cached_bytes;
      sum.total_bytes += push.total_bytes;
    }
  }
  // Each proxy pushes only the objects that it owns.
  for (PushReport& sum : pushes) {
    if (sum.state == PushState::kComplete && proxy_counts[sum.release] < statuses.size())
      sum.state = PushState::kPartial;
  }
  return pushes;
}

void AddStatus(const ProxyStatus& status, SiteSummary& summary) {
  summary.revision = std::min(summary.revision, status.revision);
  if (status.worker_count > 0) {
    summary.min_job_revision =
        std::min(summary.min_job_revision.value_or(UINT64_MAX), status.min_job_revision);
  }
  summary.worker_count += status.worker_count;
  summary.unhealthy_worker_count += status.unhealthy_worker_count;
  // A worker polls every proxy.
  summary.unreporting_address_count =
      std::max(summary.unreporting_address_count, status.unreporting_address_count);
  summary.counts += status.counts;
  if (!status.problem.empty())
    summary.problems.push_back(fmt::format("proxy {}: {}", status.name, status.problem));
  const std::string worker_problem = "a worker: " + status.worker_problem;
  if (!status.worker_problem.empty() && std::ranges::count(summary.problems, worker_problem) == 0)
    summary.problems.push_back(worker_problem);
}

SiteSummary SummarizeSite(const std::string& name, const SiteRecord& site, int64_t now) {
  SiteSummary summary{.name = name,
                      .revision = UINT64_MAX,
                      .proxy_count = site.proxies.size(),
                      .usage_begin_unix_seconds = site.usage_begin_unix_seconds,
                      .usage_end_unix_seconds = site.usage_end_unix_seconds};
  const ProxyRecord* latest = &site.proxies.begin()->second;
  std::vector<const ProxyStatus*> statuses;
  for (const auto& [proxy_name, proxy] : site.proxies) {
    if (proxy.report_unix_seconds > latest->report_unix_seconds) latest = &proxy;
    if (!IsSilent(proxy, now)) statuses.push_back(&proxy.status);
  }
  summary.report_age_seconds = now - latest->report_unix_seconds;
  summary.silent_proxy_count = site.proxies.size() - statuses.size();
  summary.is_silent = statuses.empty();
  if (summary.is_silent) statuses.push_back(&latest->status);
  for (const ProxyStatus* status : statuses) AddStatus(*status, summary);
  summary.pushes = CombinePushes(statuses);
  for (PushReport& sum : summary.pushes) {
    const auto is_unfinished = [&](const PushReport& push) {
      return push.release == sum.release && push.state != PushState::kComplete;
    };
    for (const auto& [proxy_name, proxy] : site.proxies) {
      if (sum.state == PushState::kComplete && IsSilent(proxy, now) &&
          std::ranges::any_of(proxy.status.pushes, is_unfinished)) {
        sum.state = PushState::kPartial;
      }
    }
  }
  return summary;
}

}  // namespace

bool IsSilent(const ProxyRecord& proxy, int64_t now) {
  const uint64_t timeout_seconds = kMissedReportsPerSilence * proxy.status.interval_ms / 1000;
  return now - proxy.report_unix_seconds >
         std::max(kMinSilenceSeconds, static_cast<int64_t>(timeout_seconds));
}

std::string_view SiteSummary::GetState(uint64_t newest_revision) const {
  if (is_silent) return "silent";
  return revision < newest_revision ? "behind" : "current";
}

std::vector<SiteSummary> SummarizeSites(const GridState& state) {
  std::vector<SiteSummary> summaries;
  summaries.reserve(state.sites.size());
  for (const auto& [name, site] : state.sites)
    summaries.push_back(SummarizeSite(name, site, state.unix_seconds));
  return summaries;
}

const ProxyStatus* FindLaggingProxy(const SiteRecord& site, uint64_t revision,
                                    int64_t min_report_time) {
  for (const auto& [name, proxy] : site.proxies) {
    if (proxy.status.revision < revision && proxy.report_unix_seconds >= min_report_time)
      return &proxy.status;
  }
  return nullptr;
}

std::string FindPushObstacle(const SiteRecord& site, std::string_view release,
                             int64_t min_report_time) {
  int64_t last_report_time = INT64_MIN;
  for (const auto& [name, proxy] : site.proxies)
    last_report_time = std::max(last_report_time, proxy.report_unix_seconds);
  for (const auto& [name, proxy] : site.proxies) {
    if (proxy.report_unix_seconds < std::min(min_report_time, last_report_time)) continue;
    const std::vector<PushReport>& pushes = proxy.status.pushes;
    const auto push = std::ranges::find(pushes, release, &PushReport::release);
    if (push != pushes.end()) {
      if (push->state == PushState::kComplete) continue;
      return fmt::format("has a push in the state {} at the proxy {}",
                         GetPushStateName(push->state), Quote(name));
    }
    if (pushes.size() < kMaxPushesPerReport)
      return "has not pushed the release at the proxy " + Quote(name);
    return fmt::format(
        "has the proxy {}, which reports only its latest {} pushes; its /status lists all",
        Quote(name), kMaxPushesPerReport);
  }
  return "";
}

std::string FormatStartBucket(std::optional<size_t> bucket) {
  if (!bucket) return "-";
  if (*bucket == kStartBucketSeconds.size())
    return fmt::format(">{:g}s", kStartBucketSeconds.back());
  return fmt::format("<{:g}s", kStartBucketSeconds.at(*bucket));
}

std::string FormatAge(int64_t seconds) {
  for (const auto& [unit_seconds, suffix] : {std::pair(86'400, 'd'), {3600, 'h'}, {60, 'm'}}) {
    if (seconds >= int64_t{2} * unit_seconds)
      return fmt::format("{}{}", seconds / unit_seconds, suffix);
  }
  return fmt::format("{}s", seconds);
}

std::string FormatDate(int64_t unix_seconds) {
  const std::string time = FormatUnixTime(unix_seconds);
  return time.substr(0, time.find('T'));
}

}  // namespace zenith
