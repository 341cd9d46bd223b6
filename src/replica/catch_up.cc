#include "replica/catch_up.h"

#include <fmt/format.h>

#include <algorithm>

namespace zenith {

std::vector<std::string> CatchUp::ListSourceUrls() const {
  std::vector<std::string> urls = upstream_urls_;
  for (std::string& url : epochs_.GetReplicaUrls()) {
    if (std::ranges::count(urls, url) == 0) urls.push_back(std::move(url));
  }
  return urls;
}

// Returns the replicas that confirm publishes, as the origin or else the highest epoch has them.
std::vector<std::string> CatchUp::DiscoverReplicaUrls(
    std::span<const NodeResponse> upstream_responses) const {
  std::vector<std::string> urls = epochs_.GetReplicaUrls();
  uint64_t highest_limit = epochs_.GetEpoch().value_or(Epoch()).limit;
  for (const NodeResponse& response : upstream_responses) {
    const NodeStatus& status = response.status;
    if (status.role == kOriginRole) return status.replica_urls;
    if (status.epoch && status.epoch->limit > highest_limit) {
      highest_limit = status.epoch->limit;
      urls = status.replica_urls;
    }
  }
  return urls;
}

Status CatchUp::CatchUpWithoutOrigin(const FollowerProgress& progress, const NodeStatus& self,
                                     const std::stop_token& stop_token) {
  const auto is_sufficient = [&](std::span<const NodeResponse>) { return self.epoch.has_value(); };
  const StatusQueryResult upstreams =
      QueryNodes(http_, upstream_urls_, {}, is_sufficient, stop_token);
  for (const auto& [url, status] : upstreams.responses) {
    // A status proves its freshness in its body, so it also passes a gateway that drops headers.
    const bool is_serving_origin = status.role == kOriginRole && status.is_serving;
    if (is_serving_origin && !self.manifest.empty() && status.manifest == self.manifest)
      return OkStatus();
  }
  const std::vector<std::string> replica_urls = DiscoverReplicaUrls(upstreams.responses);
  const auto has_overlap = [&](std::span<const NodeResponse> responses) {
    return HasOverlap(replica_urls.size(), responses);
  };
  StatusQueryResult query = QueryNodes(http_, replica_urls, {}, has_overlap, stop_token);
  const bool has_own_response = std::ranges::any_of(
      query.responses,
      [&](const NodeResponse& response) { return response.status.instance == self.instance; });
  const bool is_listed = has_own_response || (self.epoch && self.replica_urls == replica_urls);
  if (!is_listed) {
    const bool is_intact = self.revision && !repository_.IsRestoredCopy();
    return progress.has_reached_copy || is_intact
               ? OkStatus()
               : UnavailableError("waiting for an upstream that serves a manifest");
  }
  synchronizer_.SyncToResponses(query);
  // Its public URL may be unreachable from the replica itself.
  if (!has_own_response) query.responses.push_back({"", self});
  if (has_overlap(query.responses)) return OkStatus();
  return UnavailableError("waiting for the origin, or for more than {} of {} replicas: {}",
                          query.responses.size(), replica_urls.size(),
                          fmt::join(query.errors, "; "));
}

Status CatchUp::TryToCatchUp(const FollowerProgress& progress, const NodeStatus& self,
                             const std::stop_token& stop_token) {
  if (!progress.has_reached_origin) {
    if (!progress.has_tried_every_upstream) return UnavailableError("syncing with the upstreams");
    ZENITH_RETURN_IF_ERROR(CatchUpWithoutOrigin(progress, self, stop_token));
  }
  return synchronizer_.CompleteHead(upstream_urls_);
}

}  // namespace zenith
