#include "grid/grid_table.h"

#include <algorithm>

#include "base/hash.h"
#include "base/signing.h"
#include "grid/site_summary.h"

namespace zenith {
namespace {

constexpr int64_t kDaySeconds = 86'400;
constexpr int64_t kReplacedProxyLifetimeSeconds = kDaySeconds;
constexpr int64_t kSiteLifetimeSeconds = 400 * kDaySeconds;
constexpr int64_t kMinSiteLifetimeSeconds = 7 * kDaySeconds;  // In a full table.
// Workers keep their uses until a proxy takes them, so a short interruption loses none.
constexpr int64_t kMaxUsageGapSeconds = 3600;
constexpr int64_t kIntervalsPerRefill = 3;
constexpr int64_t kMinAbsenceSeconds = 600;
constexpr int64_t kTimeToleranceSeconds = 3;  // Ages are rounded, and take time to arrive.
// Stands for the proxies that their site has no room for. Its revision is 0, so no wait passes.
constexpr char kExcessProxyName[] = "(others)";

int64_t GetReportTime(const std::pair<const std::string, ProxyRecord>& item) {
  return item.second.report_unix_seconds;
}

int64_t GetLastReportTime(const std::pair<const std::string, SiteRecord>& item) {
  return GetReportTime(*std::ranges::max_element(item.second.proxies, {}, GetReportTime));
}

}  // namespace

GridTable::GridTable(GridState state, int64_t now)
    : state_(std::move(state)),
      start_unix_seconds_(now),
      next_record_id_((ComputeHash(GenerateRandomBytes(16)).GetPrefix() >> 1) + 1) {
  RemoveOldRecords(now);
}

Status GridTable::MakeRoom(SiteReport& report, int64_t now) {
  const auto site = state_.sites.find(report.site_name);
  if (site != state_.sites.end()) {
    auto& proxies = site->second.proxies;
    if (proxies.contains(report.status.name)) return OkStatus();
    if (proxies.size() == kMaxProxiesPerSite || proxy_count_ == kMaxProxyCount) {
      const auto oldest = std::ranges::min_element(proxies, {}, GetReportTime);
      if (!IsSilent(oldest->second, now)) {
        report.status = {.name = kExcessProxyName,
                         .interval_ms = report.status.interval_ms,
                         .problem = fmt::format("the origin records only {} proxies of this site; "
                                                "divide them among several --site names",
                                                proxies.size())};
      }
      if (!proxies.contains(report.status.name)) proxies.erase(oldest);
      return OkStatus();
    }
  } else if (state_.sites.size() == kMaxSiteCount || proxy_count_ == kMaxProxyCount) {
    const auto oldest = std::ranges::min_element(state_.sites, {}, GetLastReportTime);
    if (now - GetLastReportTime(*oldest) < kMinSiteLifetimeSeconds) {
      return ResourceExhaustedError("the origin has {} sites with {} proxies, and takes no more",
                                    state_.sites.size(), proxy_count_);
    }
    proxy_count_ -= oldest->second.proxies.size();
    state_.sites.erase(oldest);
  }
  ++proxy_count_;
  return OkStatus();
}

StatusOr<uint64_t> GridTable::AddReport(SiteReport report, int64_t now) {
  ZENITH_RETURN_IF_ERROR(MakeRoom(report, now));
  const auto [position, is_new_site] = state_.sites.try_emplace(report.site_name);
  SiteRecord& site = position->second;
  const int64_t refill_seconds =
      kIntervalsPerRefill * static_cast<int64_t>((report.status.interval_ms + 999) / 1000);
  const bool was_absent = is_new_site || now - GetLastReportTime(*position) > kMinAbsenceSeconds;
  ProxyRecord& proxy = site.proxies[report.status.name];
  // A proxy that has restarted names no record.
  const bool may_know_other_origin =
      report.record_id != 0
          ? report.record_id != proxy.record_id
          : proxy.record_id == 0 &&
                report.usage_begin_unix_seconds < start_unix_seconds_ - kTimeToleranceSeconds;
  if (was_absent && may_know_other_origin)
    refill_end_unix_seconds_ = std::max(refill_end_unix_seconds_, now + refill_seconds);
  for (auto& [key, use] : report.uses) {
    use.site_name = report.site_name;
    state_.usage.RecordUse(key, use);
  }
  if (proxy.record_id == 0) proxy.record_id = next_record_id_++;
  proxy.status = std::move(report.status);
  proxy.report_unix_seconds = now;
  if (report.record_id == proxy.record_id && !report.has_more_uses) {
    const int64_t begin = report.usage_begin_unix_seconds;
    if (begin < site.usage_begin_unix_seconds ||
        begin > site.usage_end_unix_seconds + kMaxUsageGapSeconds) {
      site.usage_begin_unix_seconds = begin;
    }
    site.usage_end_unix_seconds = now;
  }
  return proxy.record_id;
}

void GridTable::RemoveOldRecords(int64_t now) {
  std::erase_if(state_.sites, [&](const auto& item) {
    return now - GetLastReportTime(item) > kSiteLifetimeSeconds;
  });
  proxy_count_ = 0;
  for (auto& site : state_.sites) {
    const int64_t last_report_time = GetLastReportTime(site);
    const int64_t min_time = last_report_time - kReplacedProxyLifetimeSeconds;
    std::erase_if(site.second.proxies, [&](const auto& item) {
      return GetReportTime(item) < min_time ||
             (item.first == kExcessProxyName && IsSilent(item.second, last_report_time));
    });
    proxy_count_ += site.second.proxies.size();
  }
}

const GridState& GridTable::GetState(uint64_t revision, int64_t now) {
  state_.unix_seconds = now;
  state_.revision = revision;
  state_.may_lack_sites = now < refill_end_unix_seconds_;
  return state_;
}

}  // namespace zenith
