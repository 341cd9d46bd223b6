// A standby is an origin whose recovery stops before it proposes an epoch, and starts again, for as
// long as the replicas hear from another origin. Times decide only when it proposes: the takeover
// is an ordinary recovery.
#include <fmt/ranges.h>

#include <algorithm>

#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

// The replicas measure the first half of the takeover timeout, and the standby the second. So the
// origin has time to reach replicas that return from a pause or a partition.
bool HasLostOrigin(const OriginState& state, const NodeStatus& status) {
  return status.origin_silence >= state.config.takeover_timeout / 2;
}

// Voters hold every confirmed revision however many disks are old. All replicas together may not,
// if the only other copy is on the lost origin.
bool HasVoterMajority(size_t replica_count, std::span<const NodeResponse> responses) {
  const size_t voter_count = std::ranges::count_if(
      responses, [](const NodeResponse& response) { return response.status.is_voter; });
  return voter_count >= GetMajority(replica_count);
}

// Returns why the standby could not take over if the origin were lost now, or an empty string.
std::string DescribeObstacle(const OriginState& state) {
  const RecoveryState& recovery = *state.recovery;
  if (recovery.lists.HasChanged()) {
    return fmt::format("its --replica options differ from the origin's, [{}]",
                       fmt::join(recovery.lists.ListPrevious().back(), ", "));
  }
  std::vector<NodeResponse> responses = recovery.query.responses;
  std::erase_if(responses,
                [](const NodeResponse& response) { return !response.status.origin_silence; });
  if (HasQuorumInEach(recovery.lists.ListPrevious(), responses, HasVoterMajority)) return "";
  return fmt::format(
      "no majority of the replicas are voters with a version after 0.4.0; if no origin will "
      "return, restart this one {}",
      state.config.is_standby ? "without --standby" : "with --promote");
}

// Whether the operator has declared that no other origin will return.
bool IsPromoted(const OriginState& state) {
  const OriginConfig& config = state.config;
  return !config.is_standby &&
         (config.is_forced || state.core.record.standby_cause == StandbyCause::kOption);
}

// Returns the responses that hold the latest epoch, unless that is this directory's or an earlier
// one.
std::vector<const NodeResponse*> ListLaterEpochHolders(const OriginState& state) {
  const RecoveryState& recovery = *state.recovery;
  std::optional<Epoch> latest;
  for (const NodeResponse& response : recovery.query.responses) {
    const std::optional<Epoch>& epoch = response.status.epoch;
    if (epoch && (!latest || std::pair(epoch->first_revision, epoch->limit) >
                                 std::pair(latest->first_revision, latest->limit))) {
      latest = epoch;
    }
  }
  const auto is_later_than = [&](const std::optional<Epoch>& own) {
    return !own || (latest->id != own->id && latest->limit > own->replaceable_limit);
  };
  std::vector<const NodeResponse*> holders;
  if (!latest || !is_later_than(recovery.proposal) ||
      (state.is_intact && !is_later_than(recovery.own_epoch))) {
    return holders;
  }
  for (const NodeResponse& response : recovery.query.responses) {
    if (CountEpochHolders({&response, 1}, *latest) > 0) holders.push_back(&response);
  }
  return holders;
}

// Whether the `holders` of a later epoch have only its proposal, and too few voters are left for
// any standby to take over. The standby of that epoch has then confirmed nothing.
bool IsInterruptedTakeover(const OriginState& state, std::span<const NodeResponse* const> holders) {
  const auto has_only_proposal = [](const NodeResponse* holder) {
    const NodeStatus& status = holder->status;
    return !status.epoch->IsEstablished() && status.revision < status.epoch->first_revision;
  };
  const auto may_have_confirmed = [&](const NodeResponse& response) {
    const std::optional<Epoch>& epoch = response.status.epoch;
    return response.status.is_epoch_unverified ||
           (epoch && epoch->IsEstablished() && epoch->limit > state.recovery->own_epoch->limit);
  };
  return state.is_intact && state.recovery->own_epoch &&
         !HasQuorumInEach(state.recovery->lists.ListPrevious(), state.recovery->query.responses,
                          HasVoterMajority) &&
         std::ranges::all_of(holders, has_only_proposal) &&
         std::ranges::none_of(state.recovery->query.responses, may_have_confirmed);
}

}  // namespace

bool StartsAsStandby(const OriginState& state) {
  const bool was_replaced = state.core.record.standby_cause == StandbyCause::kReplacement;
  return state.config.was_demoted || (state.config.is_standby && !state.is_intact) ||
         (was_replaced && !IsPromoted(state));
}

bool NeedsOwnUrl(const OriginState& state) {
  return state.config.is_standby || state.core.record.standby_cause != StandbyCause::kNone ||
         (state.recovery && state.recovery->has_seen_origin_url);
}

void BecomeStandby(OriginState& state, Transition& transition) {
  NodeRecord& record = transition.record();
  // Without --standby, nothing shows that the successor is not a thief of the signing key.
  if (state.is_intact && !state.config.is_standby && !record.review) {
    const uint64_t revision = transition.head()->manifest.revision;
    record.review = {revision, revision};
  }
  if (record.role == Role::kOrigin) record.role = Role::kMirror;
  record.standby_cause =
      state.config.is_standby ? StandbyCause::kOption : StandbyCause::kReplacement;
  state.is_standby = true;
  state.is_intact = false;
  state.readiness = UnavailableError("the standby is starting");
}

bool IsDemotedBy(const OriginState& state, const NodeStatus& status) {
  return state.config.is_standby || !status.origin_url.empty();
}

void YieldToSuccessor(OriginState& state, Transition& transition, const std::string& url,
                      const NodeStatus& status) {
  state.phase = OriginPhase::kReplaced;
  state.is_serving = false;
  state.is_demoted = IsDemotedBy(state, status);
  if (state.is_demoted) transition.record().standby_cause = StandbyCause::kReplacement;
  state.readiness =
      state.is_demoted
          ? UnavailableError("another origin has taken over replica {}; becoming its standby", url)
          : FailedPreconditionError(
                "another origin has taken over replica {}; stop one of the two, and restart the "
                "other",
                url);
  transition.Log(state.is_demoted ? LogLevel::kWarning : LogLevel::kError,
                 std::string(GetMessage(state.readiness)));
}

const NodeResponse* FindSuccessor(const OriginState& state) {
  if (state.is_standby || state.recovery->is_forced) return nullptr;
  const std::vector<const NodeResponse*> holders = ListLaterEpochHolders(state);
  if (IsInterruptedTakeover(state, holders)) return nullptr;
  for (const NodeResponse* holder : holders) {
    const NodeStatus& status = holder->status;
    // The silence of a replica that no origin has admitted counts only from its own start.
    const bool is_running = status.is_voter && !HasLostOrigin(state, status);
    if (IsDemotedBy(state, status) && (is_running || !IsPromoted(state))) return holder;
  }
  return nullptr;
}

// One heartbeat proves nothing: a pause or partition can delay that of this server's previous
// process for any time.
const NodeResponse* TrackHeartbeatsOfOwnEpoch(OriginState& state, MonotonicTime now) {
  RecoveryState& recovery = *state.recovery;
  auto start_times = std::exchange(recovery.heartbeat_start_times, {});
  if (!state.config.is_standby || state.is_standby || !state.leader.replicas.empty() ||
      !recovery.own_epoch || recovery.own_epoch->last_revision) {
    return nullptr;
  }
  for (const NodeResponse& response : recovery.query.responses) {
    const NodeStatus& status = response.status;
    // A replica's start also resets its silence, but ends its vote.
    if (status.is_voter && status.epoch && status.epoch->id == recovery.own_epoch->id &&
        status.origin_silence.value_or(kMaxOriginSilence) < kMaxHeartbeatGap) {
      const MonotonicTime start_time = start_times.emplace(response.url, now).first->second;
      if (recovery.start_time - start_time >= 2 * kMaxHeartbeatGap) return &response;
      recovery.heartbeat_start_times[response.url] = start_time;
    }
  }
  return nullptr;
}

bool ShouldTakeOver(OriginState& state, const Transition& transition) {
  const RecoveryState& recovery = *state.recovery;
  std::vector<NodeResponse> responses = recovery.query.responses;
  std::erase_if(responses, [&](const NodeResponse& response) {
    const bool holds_proposal =
        recovery.proposal && CountEpochHolders({&response, 1}, *recovery.proposal) > 0;
    return !holds_proposal && !HasLostOrigin(state, response.status);
  });
  if (recovery.lists.HasChanged() ||
      !HasQuorumInEach(recovery.lists.ListPrevious(), responses, HasVoterMajority)) {
    state.origin_loss_time.reset();
    return false;
  }
  if (!state.origin_loss_time) state.origin_loss_time = transition.now();
  return transition.now() - *state.origin_loss_time >= state.config.takeover_timeout / 2;
}

// A revision that only a minority holds may be forged, or have a key change that gets lost.
void KeepConfirmedRevisions(OriginState& state) {
  RecoveryState& recovery = *state.recovery;
  std::vector<NodeResponse>& responses = recovery.query.responses;
  recovery.obstacle = DescribeObstacle(state);
  const auto get_revision = [](const NodeResponse& response) { return response.status.revision; };
  std::ranges::sort(responses, std::greater(), get_revision);
  const size_t quorum =
      std::max<size_t>(1, GetConfirmationQuorum(recovery.lists.configured().size()));
  const std::optional<uint64_t> revision =
      responses.size() >= quorum ? get_revision(responses[quorum - 1]) : std::nullopt;
  std::erase_if(responses,
                [&](const NodeResponse& response) { return get_revision(response) > revision; });
}

void FinishFollowing(OriginState& state, Transition& transition, const StatusQueryResult& synced) {
  const RecoveryState finished = *std::move(state.recovery);
  std::string problem = finished.obstacle;
  if (synced.responses.size() < finished.query.responses.size()) problem = synced.errors.back();
  state.is_in_sync = problem.empty();
  const Status readiness =
      state.is_in_sync
          ? UnavailableError("this is a standby, which takes over once the origin is lost")
          : UnavailableError("this standby cannot take over: {}", problem);
  if (std::exchange(state.readiness, readiness) != readiness) {
    transition.Log(state.is_in_sync ? LogLevel::kInfo : LogLevel::kWarning,
                   std::string(GetMessage(readiness)), readiness);
  }
  StartRecovery(state, transition);
  state.recovery->skipped_revision = finished.skipped_revision;
  state.recovery->start_time = transition.now() + kStandbyPollInterval +
                               1ms * (state.config.first_epoch_id % kStandbyPollInterval.count());
}

}  // namespace zenith::replication
