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
    std::span<const NodeAnswer> upstream_answers) const {
  std::vector<std::string> urls = epochs_.GetReplicaUrls();
  uint64_t highest_limit = epochs_.GetEpoch().value_or(Epoch()).limit;
  for (const NodeAnswer& answer : upstream_answers) {
    const NodeStatus& status = answer.status;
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
  const auto is_sufficient = [&](std::span<const NodeAnswer>) { return self.epoch.has_value(); };
  const Survey upstreams = SurveyNodes(http_, upstream_urls_, {}, is_sufficient, stop_token);
  for (const auto& [url, status] : upstreams.answers) {
    // A status proves its freshness in its body, so it also passes a gateway that drops headers.
    const bool is_serving_origin = status.role == kOriginRole && status.is_serving;
    if (is_serving_origin && !self.manifest.empty() && status.manifest == self.manifest)
      return OkStatus();
  }
  const std::vector<std::string> replica_urls = DiscoverReplicaUrls(upstreams.answers);
  const auto has_overlap = [&](std::span<const NodeAnswer> answers) {
    return HasOverlap(replica_urls.size(), answers);
  };
  Survey survey = SurveyNodes(http_, replica_urls, {}, has_overlap, stop_token);
  const bool has_own_answer = std::ranges::any_of(survey.answers, [&](const NodeAnswer& answer) {
    return answer.status.instance == self.instance;
  });
  const bool is_listed = has_own_answer || (self.epoch && self.replica_urls == replica_urls);
  if (!is_listed) {
    const bool is_intact = self.revision && !repository_.IsRestoredCopy();
    return progress.has_reached_copy || is_intact
               ? OkStatus()
               : UnavailableError("waiting for an upstream that serves a manifest");
  }
  synchronizer_.SyncToAnswers(survey);
  // Its public URL may be unreachable from the replica itself.
  if (!has_own_answer) survey.answers.push_back({"", self});
  if (has_overlap(survey.answers)) return OkStatus();
  return UnavailableError("waiting for the origin, or for more than {} of {} replicas: {}",
                          survey.answers.size(), replica_urls.size(),
                          fmt::join(survey.errors, "; "));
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
