// Decides when a replica that has just started may serve its manifest.
//
// No single node can tell that it is current: an origin may be recovering, or fenced without
// knowing it. So a replica has caught up once it holds:
//   - the manifest of a ready origin whose epoch a confirmation quorum still has; or
//   - the manifests of enough confirming replicas to overlap every confirmation, of which a
//     majority are not stale: the stale ones may have formed a quorum with only the origin's copy
//     left. Statuses are always served, so siblings never wait for each other.
// A mirror, which confirms nothing and may be unable to reach those replicas, can also rely on a
// timestamp that the origin has issued since the mirror's start, on an upstream that is the origin
// or has it as a working upstream, or, if it knows of no such replicas, on an intact directory.
#include <fmt/ranges.h>

#include <algorithm>

#include "replication/replica_rules.h"

namespace zenith::replication {
namespace {

using Responses = std::span<const NodeResponse>;

bool HasRevisionOfOrigin(const NodeStatus& status) {
  return IsReadyOrigin(status) ||
         (status.reaches_origin && status.is_serving && status.error.empty() &&
          std::ranges::none_of(status.peers, [&](const PeerStatus& upstream) {
            return upstream.revision > status.revision;
          }));
}

bool ReachesQuorum(const NodeStatus& origin) {
  const size_t count = std::ranges::count_if(
      origin.peers, [](const PeerStatus& replica) { return replica.revision.has_value(); });
  return count >= GetConfirmationQuorum(origin.peers.size());
}

class CatchUp {
 public:
  CatchUp(ReplicaState& state, Transition& transition)
      : state_(state), attempt_(state.attempt), transition_(transition) {}

  std::optional<Status> HandleUpstreams() {
    auto query = transition_.TakeQueryResult([&](Responses responses) {
      return (self().epoch && !attempt_.upstreams.has_reached_origin) ||
             std::ranges::any_of(responses, [](const NodeResponse& response) {
               return response.status.role == kOriginRole;
             });
    });
    if (!query) return std::nullopt;
    attempt_.upstream_responses = std::move(query->responses);
    if (self().epoch) DiscoverReplicas(state_, self());
    for (const NodeResponse& upstream : attempt_.upstream_responses) RecordUpstream(upstream);
    attempt_.queried_urls = GetReplicaUrls(state_);
    if (attempt_.queried_urls.empty()) return CatchUpAsMirror();
    attempt_.is_listed =
        self().epoch && MayConfirm() && self().replica_urls == attempt_.queried_urls;
    state_.phase = ReplicaPhase::kQueryingReplicas;
    transition_.StartQuery(attempt_.queried_urls);
    return std::nullopt;
  }

  std::optional<Status> HandleReplicas() {
    auto query =
        transition_.TakeQueryResult([&](Responses responses) { return IsSufficient(responses); });
    if (!query) return std::nullopt;
    if (!RecordResponses(state_, transition_, query->responses)) {
      return UnavailableError("the list of replicas has changed");
    }
    attempt_.is_listed = (attempt_.is_listed && MayConfirm()) || IncludesSelf(query->responses);
    if (IsOriginCurrent(query->responses)) return OkStatus();
    attempt_.response_count = query->responses.size();
    state_.phase = ReplicaPhase::kSyncing;
    transition_.StartTask({.type = RunTask::Type::kSyncToResponses, .query = *std::move(query)});
    return std::nullopt;
  }

  std::optional<Status> HandleSync() {
    const std::optional<TaskFinished> task = transition_.TakeTaskResult();
    if (!task) return std::nullopt;
    const StatusQueryResult& query = task->query;
    if (IsSufficient(query.responses)) return OkStatus();
    if (query.responses.size() == attempt_.response_count) {
      // Before the first epoch, no replica has confirmed anything.
      const bool has_epoch =
          state_.known_urls_limit > 0 ||
          std::ranges::any_of(attempt_.upstream_responses, [](const NodeResponse& upstream) {
            return upstream.status.epoch.has_value();
          });
      if (!has_epoch && attempt_.upstreams.has_reached_origin) return OkStatus();
      if (!attempt_.is_listed) return CatchUpAsMirror();
    }
    const std::vector<NodeResponse> responses = AddSelf(query.responses);
    if (HasOverlap(attempt_.queried_urls.size(), responses)) {
      return UnavailableError(
          "waiting for the origin, because too many replicas have an empty or restored directory");
    }
    return UnavailableError("waiting for the origin, or for more than {} of {} replicas: {}",
                            responses.size(), attempt_.queried_urls.size(),
                            fmt::join(query.errors, "; "));
  }

 private:
  const NodeStatus& self() const { return attempt_.own_status; }
  bool MayConfirm() const { return transition_.record().role == Role::kReplica; }

  bool HoldsManifestOf(const NodeResponse& upstream) const {
    return HasRevisionOfOrigin(upstream.status) &&
           self().revision >= state_.first_statuses.at(upstream.url).revision;
  }

  void RecordUpstream(const NodeResponse& upstream) {
    const NodeStatus& status = upstream.status;
    DiscoverReplicas(state_, status);
    NodeStatus& first = state_.first_statuses[upstream.url];
    const bool is_first = first.instance != status.instance || first.epoch != status.epoch;
    if (is_first && HasRevisionOfOrigin(status)) first = status;
    if (status.role == kOriginRole && status.epoch && HoldsManifestOf(upstream) &&
        status.epoch->limit > attempt_.origin_epoch.value_or(Epoch()).limit) {
      attempt_.origin_epoch = status.epoch;
    }
  }

  bool IncludesSelf(Responses responses) const {
    return std::ranges::any_of(responses, [&](const NodeResponse& response) {
      return response.status.instance == self().instance;
    });
  }

  // A listed replica counts itself, since it may be unable to reach its own public URL.
  std::vector<NodeResponse> AddSelf(Responses responses) const {
    std::vector<NodeResponse> result(responses.begin(), responses.end());
    if (attempt_.is_listed && !IncludesSelf(responses)) result.push_back({"", self()});
    return result;
  }

  bool IsOriginCurrent(Responses others) const {
    if (!attempt_.origin_epoch) return false;
    const size_t replica_count = attempt_.queried_urls.size();
    std::vector<NodeResponse> responses = AddSelf(others);
    if (CountEpochHolders(responses, *attempt_.origin_epoch) >= replica_count) return true;
    // A replica accepts an epoch even if its lost disk held a later one.
    std::erase_if(responses,
                  [](const NodeResponse& response) { return response.status.is_epoch_unverified; });
    return CountEpochHolders(responses, *attempt_.origin_epoch) >=
           GetConfirmationQuorum(replica_count);
  }

  bool IsSufficient(Responses responses) const {
    return IsOriginCurrent(responses) ||
           HoldEveryConfirmation(attempt_.queried_urls.size(), AddSelf(responses));
  }

  // An origin may have been replaced if it is cut off from its replicas, and none of those answers.
  // It must still be able to fill the new replicas that are to replace them.
  bool IsVouchedForBy(const NodeResponse& upstream) const {
    const NodeStatus& status = upstream.status;
    return HoldsManifestOf(upstream) &&
           (attempt_.response_count > 0 ||
            (status.role == kOriginRole && (ReachesQuorum(status) || state_.is_stale)));
  }

  Status CatchUpAsMirror() const {
    const UpstreamsPolled& upstreams = attempt_.upstreams;
    const bool knows_list = !state_.known_urls.empty();
    if (!self().epoch && MayConfirm() && (knows_list || !upstreams.has_reached_origin)) {
      return UnavailableError(
          "the epoch record is corrupt; waiting for the origin or its replicas");
    }
    if (upstreams.has_fresh_timestamp ||
        std::ranges::any_of(attempt_.upstream_responses,
                            std::bind_front(&CatchUp::IsVouchedForBy, this))) {
      return OkStatus();
    }
    if (!transition_.record().discovered_urls.empty() && !state_.config.allows_old_manifest) {
      return UnavailableError(
          "waiting for an upstream that serves a current manifest, or for a quorum of the "
          "confirming replicas; to serve a manifest that may be old, pass --allow-old-manifest");
    }
    const bool has_reached_upstream =
        !knows_list && (upstreams.has_reached_origin || upstreams.has_reached_copy);
    // A node with an epoch and a list is not taken for a mirror: it may be a confirming replica
    // that cannot reach its own URL.
    const bool is_intact_mirror =
        self().revision && !state_.is_stale && !(MayConfirm() && knows_list);
    return has_reached_upstream || is_intact_mirror
               ? OkStatus()
               : UnavailableError("waiting for an upstream that serves a current manifest");
  }

  ReplicaState& state_;
  ReplicaState::Attempt& attempt_;
  Transition& transition_;
};

}  // namespace

void StartCatchUp(ReplicaState& state, Transition& transition) {
  state.phase = ReplicaPhase::kQueryingUpstreams;
  transition.StartQuery(state.upstreams.urls);
}

std::optional<Status> AdvanceCatchUp(ReplicaState& state, Transition& transition) {
  CatchUp catch_up(state, transition);
  if (state.phase == ReplicaPhase::kQueryingUpstreams) return catch_up.HandleUpstreams();
  if (state.phase == ReplicaPhase::kQueryingReplicas) return catch_up.HandleReplicas();
  return catch_up.HandleSync();
}

}  // namespace zenith::replication
