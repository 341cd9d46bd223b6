#include "origin/retention_clock.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/clock.h"
#include "origin/tuning.h"
#include "replica/status_query.h"

namespace zenith {

RetentionTime FetchRetentionTime(HttpClient& http, const NodeStatus& origin,
                                 const std::stop_token& stop_token) {
  const StatusQueryResult query = QueryNodes(
      http, origin.replica_urls, {.repository = origin.repository},
      [](auto responses) { return !responses.empty(); }, stop_token);
  if (query.responses.empty() && !origin.replica_urls.empty()) {
    return {.warning =
                fmt::format("no revision expires: no replica verifies the origin's clock ({})",
                            fmt::join(query.errors, "; "))};
  }
  int64_t earliest_seconds = std::min(origin.unix_seconds, GetUnixSeconds());
  std::string_view earliest_node = "this machine";
  for (const NodeResponse& replica : query.responses) {
    if (replica.status.unix_seconds >= earliest_seconds) continue;
    earliest_seconds = replica.status.unix_seconds;
    earliest_node = replica.url;
  }
  RetentionTime time{.unix_seconds = std::max<int64_t>(earliest_seconds, 0)};
  if (origin.unix_seconds > time.unix_seconds + origin_tuning::kMaxIgnoredSkewSeconds) {
    time.warning = fmt::format("--keep uses the clock of {}, which is {} s behind the origin's",
                               earliest_node, origin.unix_seconds - time.unix_seconds);
  }
  return time;
}

}  // namespace zenith
