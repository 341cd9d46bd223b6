// A ready origin with replicas. It offers each the current epoch, admits it as a voter once it has
// caught up, and long-polls its status while it lags.
#include <algorithm>
#include <tuple>

#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

bool NeedsOffer(const OriginState& state, const ReplicaView& replica) {
  if (!replica.status) return false;
  const NodeStatus& status = *replica.status;
  const LeaderState& leader = state.leader;
  if (status.epoch && !CanReplaceEpoch(*status.epoch, leader.epoch)) return false;
  const bool lacks_url = status.origin_silence && status.origin_url != state.core.record.origin_url;
  return status.epoch != leader.epoch || lacks_url || !HoldsNames(state.core.record, status) ||
         (!status.is_voter && CanAdmit(leader, replica));
}

bool IsLagging(const ReplicaView& replica, uint64_t head_revision) {
  return !replica.status || !replica.status->is_serving || replica.status->revision < head_revision;
}

void PollReplica(OriginState& state, Transition& transition, ReplicaView& replica) {
  if (replica.pending_request_id != 0) return;
  const bool needs_offer = NeedsOffer(state, replica);
  const bool is_lagging = IsLagging(replica, transition.head()->manifest.revision);
  if (!needs_offer && !is_lagging) {
    replica.retry_delay = kFirstReplicaRetryDelay;
    replica.retry_time = {};
  }
  if (!transition.HasReached(needs_offer || is_lagging ? replica.retry_time : replica.poll_time)) {
    return;
  }
  RequestStatus request;
  if (needs_offer) {
    request = MakeOfferRequest(state, state.leader.epoch, state.config.replica_urls);
    if (CanAdmit(state.leader, replica)) request.offer->admitted_instance = replica.instance;
  } else if (is_lagging && replica.status) {
    request.after_revision = replica.status->revision;
  }
  // An origin that can confirm nothing must not keep a standby from taking over.
  if (transition.now() - state.leader.quorum_time <= kMaxHeartbeatQuorumAge) {
    request.heartbeat_epoch_id = state.leader.epoch.id;
  }
  request.url = replica.url;
  replica.pending_request_id = transition.SendRequest(std::move(request));
  replica.pending_request_time = transition.now();
}

bool HasProgressed(const ReplicaView& replica, const NodeStatus& status) {
  const auto summarize = [](const NodeStatus& other) {
    return std::tie(other.revision, other.epoch, other.is_voter, other.is_serving,
                    other.replica_names);
  };
  return replica.error.empty() &&
         (!replica.status || summarize(*replica.status) != summarize(status));
}

void ScheduleNextPoll(ReplicaView& replica, MonotonicTime now, bool has_progressed) {
  replica.poll_time = now + kIdleReplicaPollInterval;
  replica.retry_time = has_progressed ? now : replica.request_time + replica.retry_delay;
  replica.retry_delay = has_progressed ? kFirstReplicaRetryDelay
                                       : std::min(2 * replica.retry_delay, kMaxReplicaRetryDelay);
}

void ExtendEpoch(OriginState& state, Transition& transition) {
  Epoch& epoch = state.leader.epoch;
  const auto is_extension = [&](const std::optional<Epoch>& other) {
    return other && other->id == epoch.id && other->limit > epoch.limit;
  };
  // An extension is offered only once the origin's own disk has it.
  if (const std::optional<Epoch>& stored = state.core.stored_record.epoch; is_extension(stored)) {
    epoch = *stored;
  }
  if (!epoch.IsEstablished() || is_extension(transition.record().epoch)) return;
  // A record of another epoch stems from a failed start of an origin. The replica replaces it only
  // with an established epoch whose limit exceeds `rival_limit`.
  uint64_t rival_limit = 0;
  for (const ReplicaView& replica : state.leader.replicas) {
    if (replica.status && replica.status->epoch && replica.status->epoch->id != epoch.id) {
      rival_limit = std::max(rival_limit, replica.status->epoch->limit);
    }
  }
  const uint64_t next_revision = ComputeNextRevision(state, transition.head()->manifest.revision);
  if (next_revision + kReservedRevisionCount / 2 <= epoch.limit && rival_limit <= epoch.limit)
    return;
  Epoch extension = epoch;
  extension.limit = std::max(rival_limit + 1, next_revision + kReservedRevisionCount);
  SetOwnEpoch(state, transition, extension, state.config.replica_urls);
}

// Only a quorum can extend the epoch beyond the proposal of an origin whose start has failed. If
// that proposal leaves no quorum, a new recovery replaces it, or yields to it if a standby can take
// over.
bool IsBlockedByFailedStart(OriginState& state, MonotonicTime now) {
  LeaderState& leader = state.leader;
  size_t response_count = 0;
  bool has_rival = false;
  for (const ReplicaView& replica : leader.replicas) {
    if (!replica.status) continue;
    ++response_count;
    const std::optional<Epoch>& epoch = replica.status->epoch;
    has_rival |= epoch && epoch->id != leader.epoch.id && !CanReplaceEpoch(*epoch, leader.epoch);
  }
  if (!has_rival || response_count < GetMajority(leader.replicas.size())) {
    leader.rival_proposal_time.reset();
    return false;
  }
  if (!leader.rival_proposal_time) leader.rival_proposal_time = now;
  return now - std::max(*leader.rival_proposal_time, leader.quorum_time) >
         2 * state.config.takeover_timeout;
}

void BeginAbandoning(OriginState& state, std::string_view cause) {
  state.phase = OriginPhase::kAbandoning;
  state.readiness = UnavailableError("the origin is recovering from {}", cause);
  state.is_serving = false;
}

// No replica can sync past a revision whose object the origin has lost.
void DetectLoss(OriginState& state, Transition& transition) {
  LeaderState& leader = state.leader;
  if (const std::optional<TaskFinished> task = transition.TakeTaskResult()) {
    leader.loss_detection_time = transition.now() + kLossDetectionInterval;
    if (task->result.ok()) return BeginAbandoning(state, "a lost object");
  }
  const uint64_t head_revision = transition.head()->manifest.revision;
  RunTask task{.type = RunTask::Type::kDetectLoss};
  const NodeStatus* newest = nullptr;
  for (const ReplicaView& replica : leader.replicas) {
    if (!replica.status) continue;
    const NodeStatus& status = *replica.status;
    if (status.missing_object) task.missing_objects.push_back(*status.missing_object);
    if (status.revision <= head_revision &&
        (newest == nullptr || status.revision > newest->revision)) {
      newest = &status;
    }
  }
  if (newest == nullptr || newest->revision == head_revision ||
      newest->revision < transition.record().confirmed_revision) {
    leader.loss_detection_time = transition.now() + kLossDetectionInterval;
  } else if (!state.core.is_task_running && transition.HasReached(leader.loss_detection_time)) {
    task.manifest = newest->manifest;
    transition.StartTask(std::move(task));
  }
}

}  // namespace

void StartLeading(OriginState& state, Transition& transition) {
  const RecoveryState& recovery = *state.recovery;
  const uint64_t head_revision = transition.head()->manifest.revision;
  LeaderState& leader = state.leader;
  if (leader.replicas.empty()) {
    leader.recovery_instances = recovery.answered_instances;
    leader.quorum_time = recovery.start_time;
  } else if (head_revision != state.revision_before_loss) {
    // A higher head is from another epoch, and need not include what this one has left unconfirmed.
    const uint64_t last_kept_revision = head_revision < state.revision_before_loss
                                            ? head_revision
                                            : leader.confirmed_revision.value_or(0);
    leader.abandoned_ranges.emplace_back(last_kept_revision + 1, state.revision_before_loss);
  }
  leader.epoch = recovery.epoch;
  leader.first_limit = recovery.proposal->limit;
  leader.first_confirmable_revision =
      GetFirstConfirmableRevision(recovery.epoch, recovery.seen_epochs, head_revision);
  leader.rival_proposal_time.reset();
  leader.replicas.clear();
  for (const std::string& url : state.config.replica_urls) leader.replicas.push_back({.url = url});
}

void RecordReplicaStatus(OriginState& state, Transition& transition, StatusReceived& received) {
  LeaderState& leader = state.leader;
  const auto found =
      std::ranges::find(leader.replicas, received.id, &ReplicaView::pending_request_id);
  if (found == leader.replicas.end()) return;
  ReplicaView& replica = *found;
  replica.request_id = std::exchange(replica.pending_request_id, 0);
  replica.request_time = replica.pending_request_time;
  const Status error = received.status.ok()
                           ? AuthenticateReplica(state, transition, replica.url, *received.status)
                           : received.status.status();
  ScheduleNextPoll(replica, transition.now(),
                   error.ok() && HasProgressed(replica, *received.status));
  const std::string previous_error = std::exchange(replica.error, GetMessage(error));
  if (!error.ok()) {
    if (previous_error.empty() ||
        (absl::IsUnauthenticated(error) && previous_error != replica.error)) {
      transition.Log(LogLevel::kWarning, fmt::format("replica {}: {}", replica.url, error));
    }
    return replica.status.reset();
  }
  const bool had_unverified_majority = HasUnverifiedMajority(leader);
  const NodeStatus& status = replica.status.emplace(*std::move(received.status));
  if (std::exchange(replica.instance, status.instance) != status.instance) {
    replica.admission_revision = transition.head()->manifest.revision;
    replica.first_later_request_id = state.core.next_request_id;
    replica.is_successor_ruled_out = false;
  }
  if (status.epoch && status.epoch->id != leader.epoch.id &&
      status.epoch->limit > leader.epoch.replaceable_limit && status.epoch->IsEstablished()) {
    YieldToSuccessor(state, transition, replica.url, status);
  } else if (!had_unverified_majority && HasUnverifiedMajority(leader)) {
    transition.Log(LogLevel::kError, kUnverifiedMajorityWarning);
  }
}

void AdvanceLeader(OriginState& state, Transition& transition) {
  std::string& origin_url = transition.record().origin_url;
  if (!origin_url.empty() && !state.url.empty()) origin_url = state.url;
  UpdateQuorums(state, transition.head()->manifest.revision);
  if (IsBlockedByFailedStart(state, transition.now())) {
    BeginAbandoning(state, "the failed start of another origin");
    return transition.Log(LogLevel::kWarning, std::string(GetMessage(state.readiness)));
  }
  ExtendEpoch(state, transition);
  for (ReplicaView& replica : state.leader.replicas) PollReplica(state, transition, replica);
  DetectLoss(state, transition);
}

bool NeedsEmptyRevision(const LeaderState& leader, uint64_t head_revision) {
  // An earlier origin may have committed a revision that this one could not recover.
  const auto is_ahead = [&](const ReplicaView& replica) {
    return replica.status && replica.status->revision > head_revision &&
           replica.status->revision < leader.epoch.first_revision;
  };
  return (leader.is_old_revision_awaited && head_revision < leader.first_confirmable_revision) ||
         (!leader.abandoned_ranges.empty() &&
          head_revision < leader.abandoned_ranges.back().second) ||
         std::ranges::any_of(leader.replicas, is_ahead);
}

}  // namespace zenith::replication
