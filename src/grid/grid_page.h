// The origin's page about the sites. It has no script, and loads nothing.
#pragma once

#include <deque>

#include "grid/release_ages.h"
#include "grid/site_summary.h"

namespace zenith {

inline constexpr std::string_view kPageSecurityPolicy =
    "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; base-uri 'none'";

// The sums over the sites that are not silent.
struct GridTotals {
  static GridTotals Compute(const GridState& state, const std::vector<SiteSummary>& sites);

  int64_t unix_seconds = 0;
  uint64_t current_site_count = 0;
  uint64_t behind_site_count = 0;
  uint64_t worker_count = 0;
  uint64_t unhealthy_worker_count = 0;
  JobCounts counts;
};

struct GridPageInput {
  std::string_view repository_name;
  const GridState& state;
  const std::deque<GridTotals>& history;  // The oldest first.
  const StatusOr<std::vector<FoundRelease>>& releases;
  std::span<const ReleaseAge> ages;        // Of `releases`, relative to the period.
  int64_t history_begin_unix_seconds = 0;  // See PeriodBoundary::after_unix_seconds.
  uint64_t unused_day_count = 0;
};

std::string RenderGridPage(const GridPageInput& input);

}  // namespace zenith
