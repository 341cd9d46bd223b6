// Decides when a replica that has just started may serve its manifest.
#pragma once

#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "http/client.h"
#include "replica/epoch_store.h"
#include "replica/membership.h"
#include "replica/status_query.h"
#include "replica/synchronizer.h"
#include "replica/upstream_follower.h"

namespace zenith {

// No single node can tell that it is current: an origin may be recovering, or fenced without
// knowing it. So a replica has caught up once it holds:
//   - the manifest of a ready origin whose epoch a confirmation quorum still has; or
//   - the manifests of enough confirming replicas to overlap every confirmation, of which a
//     majority are not stale: the stale ones may have formed a quorum with only the origin's copy
//     left. Statuses are always served, so siblings never wait for each other.
// A mirror, which confirms nothing and may be unable to reach those replicas, can also rely on an
// upstream that shows no sign of being stale, or, if it has never reached them, on an intact
// directory.
class CatchUp {
 public:
  CatchUp(Repository* repository, Synchronizer* synchronizer, const EpochStore* epochs,
          Membership* membership, HttpClient* http, const UpstreamList* upstreams)
      : repository_(*repository),
        synchronizer_(*synchronizer),
        epochs_(*epochs),
        membership_(*membership),
        http_(*http),
        upstreams_(*upstreams) {}

  // Makes one attempt, and returns OK or what it is waiting for. `self` is this replica's status.
  Status TryToCatchUp(const FollowerProgress& progress, const NodeStatus& self);

  // Tells the Membership if this replica is a mirror. For the thread of TryToCatchUp.
  void CheckMembership(const NodeStatus& self);

  // Asks the working upstreams for the confirming replicas, if that is due. For the same thread.
  void UpdateDiscoveredUrls(const FollowerProgress& progress);

  // Returns the upstreams, and then the siblings that an epoch names. Thread-safe.
  std::vector<std::string> ListSourceUrls() const;

  // Returns the confirming replicas, as other nodes know them from an epoch. Thread-safe.
  std::vector<std::string> GetDiscoveredUrls() const;

 private:
  std::string GetListPath() const { return repository_.state_directory() + "/discovered-replicas"; }
  std::vector<std::string> LoadDiscoveredUrls() const;
  // Until a node has named the confirming replicas, a mirror uses those that it has recorded.
  const std::vector<std::string>& GetReplicaUrls() const {
    return replica_urls_.empty() && !membership_.MayConfirm() ? discovered_urls_ : replica_urls_;
  }
  // Takes over the list of confirming replicas from `status` if it is of a later epoch.
  void DiscoverReplicas(const NodeStatus& status);
  // Stores kReachedQuorumMarker if the `responses` of the confirming replicas suffice to catch up.
  void RecordQuorum(std::span<const NodeResponse> responses);
  // Learns from the `responses` of the replicas at `urls`. Returns whether that list is current.
  bool RecordResponses(const std::vector<std::string>& urls,
                       std::span<const NodeResponse> responses, const NodeStatus& self);
  bool HoldsManifestOf(const NodeResponse& upstream, const NodeStatus& self) const;
  Status CatchUpAsMirror(const FollowerProgress& progress, const NodeStatus& self,
                         std::span<const NodeResponse> upstreams) const;

  Repository& repository_;
  Synchronizer& synchronizer_;
  const EpochStore& epochs_;
  Membership& membership_;
  HttpClient& http_;
  const UpstreamList& upstreams_;

  // By URL, the first status of each upstream that showed no sign of being stale. Its latest
  // revision would be out of reach for as long as publishes follow each other closely.
  std::map<std::string, NodeStatus> first_statuses_;
  MonotonicTime next_discovery_time_;

  // Only the catch-up thread writes the members below, so it reads them without the lock.
  mutable Mutex mutex_;
  std::vector<std::string> replica_urls_;
  uint64_t replica_urls_limit_ = 0;  // Of the epoch that named replica_urls_.
  // Kept across restarts, since other nodes take an empty list for an origin without replicas.
  std::vector<std::string> discovered_urls_ = LoadDiscoveredUrls();
};

}  // namespace zenith
