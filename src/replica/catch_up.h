// Decides when a replica that has just started may serve its manifest.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "http/client.h"
#include "replica/epoch_store.h"
#include "replica/status_query.h"
#include "replica/synchronizer.h"
#include "replica/upstream_follower.h"

namespace zenith {

// A replica has caught up once it has reached the origin's manifest. While it cannot:
//   - One that confirms publishes must hear from enough of its siblings to overlap every
//     confirmation. Statuses are always served, so siblings never wait for each other.
//   - A mirror, which confirms nothing, must reach any upstream, or else have an intact directory.
class CatchUp {
 public:
  CatchUp(Repository* repository, Synchronizer* synchronizer, const EpochStore* epochs,
          HttpClient* http, std::vector<std::string> upstream_urls)
      : repository_(*repository),
        synchronizer_(*synchronizer),
        epochs_(*epochs),
        http_(*http),
        upstream_urls_(std::move(upstream_urls)) {}

  // Makes one attempt, and returns OK or what it is waiting for. `self` is this replica's status.
  Status TryToCatchUp(const FollowerProgress& progress, const NodeStatus& self,
                      const std::stop_token& stop_token);

  // Returns the upstreams, and then the siblings that an epoch names. Thread-safe.
  std::vector<std::string> ListSourceUrls() const;

 private:
  std::vector<std::string> DiscoverReplicaUrls(
      std::span<const NodeResponse> upstream_responses) const;
  Status CatchUpWithoutOrigin(const FollowerProgress& progress, const NodeStatus& self,
                              const std::stop_token& stop_token);

  Repository& repository_;
  Synchronizer& synchronizer_;
  const EpochStore& epochs_;
  HttpClient& http_;
  const std::vector<std::string> upstream_urls_;
};

}  // namespace zenith
