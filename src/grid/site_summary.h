// Combines the reports of each site's proxies, for `zenith sites` and the origin's page.
#pragma once

#include "grid/reports.h"

namespace zenith {

bool IsSilent(const ProxyRecord& proxy, int64_t now);

// Only the proxies that still report count, or else the one that reported last.
struct SiteSummary {
  // Returns "silent", "behind" or "current".
  std::string_view GetState(uint64_t newest_revision) const;
  // True if the uses at this site are known from `unix_seconds` until its current report.
  bool CoversUsageSince(int64_t unix_seconds) const {
    return !is_silent && usage_end_unix_seconds != 0 && usage_begin_unix_seconds <= unix_seconds;
  }

  std::string name;
  bool is_silent = false;
  int64_t report_age_seconds = 0;
  uint64_t revision = 0;  // The lowest.
  std::optional<uint64_t> min_job_revision;
  uint64_t proxy_count = 0;
  uint64_t silent_proxy_count = 0;
  uint64_t worker_count = 0;
  uint64_t unhealthy_worker_count = 0;
  uint64_t unreporting_address_count = 0;
  JobCounts counts;
  std::vector<std::string> problems;  // Any bytes.
  std::vector<PushReport> pushes;     // With the worst state and the sums of the proxies' bytes.
  int64_t usage_begin_unix_seconds = 0;
  int64_t usage_end_unix_seconds = 0;
};

// Returns the sites in the order of their names.
std::vector<SiteSummary> SummarizeSites(const GridState& state);

// Returns a proxy below `revision`, silent or not, that has reported since `min_report_time`, or
// null.
const ProxyStatus* FindLaggingProxy(const SiteRecord& site, uint64_t revision,
                                    int64_t min_report_time);

// Returns why not every proxy that has reported since `min_report_time`, silent or not, is known to
// have completed the push of `release`, or an empty string. The latest report always counts.
std::string FindPushObstacle(const SiteRecord& site, std::string_view release,
                             int64_t min_report_time);

// Returns text such as "<2s" or ">60s" for a bucket of JobCounts::start_counts, or "-".
std::string FormatStartBucket(std::optional<size_t> bucket);
// Returns text such as "12s", "5m" or "3d".
std::string FormatAge(int64_t seconds);
// Returns text such as "2027-01-07".
std::string FormatDate(int64_t unix_seconds);

}  // namespace zenith
