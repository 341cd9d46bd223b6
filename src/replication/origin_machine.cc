#include "replication/origin_machine.h"

#include <algorithm>

#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

using enum OriginPhase;

bool IsReady(const OriginState& state) {
  return state.phase == kStandalone || state.phase == kLeading;
}

bool IsIntact(const OriginConfig& config, const NodeRecord& record, const RepositoryHead* head) {
  return head != nullptr && !config.is_restored_copy && record.role == Role::kOrigin;
}

void BeginBecomingReady(OriginState& state, Transition& transition) {
  state.phase = kBecomingReady;
  transition.record().role = Role::kOrigin;
  transition.record().standby_cause = StandbyCause::kNone;
  std::erase_if(transition.record().replica_names, [&](const auto& entry) {
    return std::ranges::count(state.config.replica_urls, entry.first) == 0;
  });
  transition.StartTask({.type = RunTask::Type::kMarkCaughtUp});
}

void Start(OriginState& state, Transition& transition) {
  const OriginConfig& config = state.config;
  NodeRecord& record = transition.record();
  state.readiness = UnavailableError("the origin is recovering");
  state.is_intact = IsIntact(config, record, transition.head());
  record.is_witnessed = false;
  if (transition.head() == nullptr && record.role == Role::kOrigin) {
    record.role = record.epoch ? Role::kReplica : Role::kMirror;
  }
  // An empty or restored directory may have lost the flag, and unsigned statuses cannot disprove
  // that.
  record.requires_signatures |= config.has_replica_key && !state.is_intact;
  if (record.review && record.review->recovered_revision <= config.accepted_revision) {
    record.review.reset();
  }
  if (StartsAsStandby(state)) BecomeStandby(state, transition);
  // Recovery checks the numbering if there are replicas. Unless forced, so does their removal.
  const bool had_replicas = !record.replica_urls.empty();
  if (config.replica_urls.empty() && (!had_replicas || config.is_forced)) {
    if (const Status status = CheckNextRevisionIsKnown(state, *transition.head()); !status.ok()) {
      transition.Log(LogLevel::kWarning, fmt::format("not accepting publishes: {}", status));
      state.phase = kNeedsNextRevision;
      state.readiness = status;
      state.is_serving = true;
      return;
    }
  }
  if (config.replica_urls.empty() && !had_replicas) return BeginBecomingReady(state, transition);
  StartRecovery(state, transition);
}

void BecomeReady(OriginState& state, Transition& transition) {
  const uint64_t head_revision = transition.head()->manifest.revision;
  state.phase = state.config.replica_urls.empty() ? kStandalone : kLeading;
  if (state.phase == kLeading) StartLeading(state, transition);
  state.first_revision = ComputeNextRevision(state, head_revision);
  if (state.recovery) {
    transition.Log(LogLevel::kInfo, fmt::format("recovered at revision {}; the next revision is {}",
                                                head_revision, state.first_revision));
  }
  if (const Status review = CheckNoReviewIsPending(transition.record()); !review.ok()) {
    transition.Log(LogLevel::kWarning, std::string(GetMessage(review)));
  }
  state.recovery.reset();
  state.is_intact = true;
  // Until a revision supersedes them, replicas adopt the unconfirmed ones of a former origin.
  state.gap_deadline = transition.now() + (state.is_standby ? Duration(0) : kGapRevisionDelay);
  state.is_standby = state.is_in_sync = false;
  // After abandoning revisions, the origin serves again once an empty revision supersedes them.
  state.is_serving |= head_revision >= state.revision_before_loss;
}

void CommitEmptyRevisionIfNeeded(OriginState& state, Transition& transition) {
  const uint64_t head_revision = transition.head()->manifest.revision;
  // A worker may have adopted a lost revision with a skipped number. An empty revision with a
  // higher number moves that worker to a readable tree.
  const bool is_needed =
      (head_revision + 1 < state.first_revision && transition.HasReached(state.gap_deadline)) ||
      (state.phase == kLeading && NeedsEmptyRevision(state.leader, head_revision));
  if (is_needed && !state.is_empty_revision_running &&
      transition.HasReached(state.empty_revision_retry_time)) {
    state.is_empty_revision_running = true;
    transition.AddAction(CommitEmptyRevision{});
  }
}

void BeginStopIfDue(OriginState& state, Transition& transition) {
  if (!state.stop_deadline || state.phase >= kClosing) return;
  // Only an established epoch can be closed, and an open one makes the next start skip numbers.
  const bool has_proposal = state.recovery && state.recovery->proposal;
  if (has_proposal && !transition.HasReached(*state.stop_deadline)) return;
  state.phase = state.phase == kLeading && state.leader.epoch.IsEstablished() ? kClosing : kStopped;
  state.readiness = UnavailableError("the origin is stopping");
}

// Lets the next start continue with the next number. A failure only causes a gap.
void CloseEpoch(OriginState& state, Transition& transition) {
  if (state.is_committing) return;
  Epoch& epoch = state.leader.epoch;
  epoch.last_revision = ComputeNextRevision(state, transition.head()->manifest.revision) - 1;
  SetOwnEpoch(state, transition, epoch, state.config.replica_urls);
  if (!transition.GetWriteResult()) return;
  RequestStatus request = MakeOfferRequest(state, epoch, state.config.replica_urls);
  request.timeout = kEpochCloseTimeout;
  transition.StartQuery(state.config.replica_urls, request);
  state.phase = kAnnouncingClose;
}

// Ends the epoch, so that recovery runs again as after a restart on an old disk.
void AbandonEpoch(OriginState& state, Transition& transition) {
  if (state.is_committing || state.core.is_task_running) return;
  if (!transition.TakeTaskResult()) {
    return transition.StartTask({.type = RunTask::Type::kForgetAbsentObjects});
  }
  state.revision_before_loss = transition.head()->manifest.revision;
  StartRecovery(state, transition);
}

void AdvancePhase(OriginState& state, Transition& transition) {
  switch (state.phase) {
    case kStarting:
      return Start(state, transition);
    case kRecovering:
      if (AdvanceRecovery(state, transition)) BeginBecomingReady(state, transition);
      return;
    case kBecomingReady:
      // If the write fails, the next start only takes the directory for a follower's.
      if (transition.GetWriteResult() && transition.TakeTaskResult())
        BecomeReady(state, transition);
      return;
    case kLeading:
      return AdvanceLeader(state, transition);
    case kAbandoning:
      return AbandonEpoch(state, transition);
    case kClosing:
      return CloseEpoch(state, transition);
    case kAnnouncingClose:
      if (transition.TakeQueryResult()) state.phase = kStopped;
      return;
    default:
      return;
  }
}

void ApplyEvent(OriginState& state, Transition& transition, Event& event) {
  if (auto* received = std::get_if<StatusReceived>(&event)) {
    if (received->status.ok()) {
      if (Status source = CheckStatusSource(state, *received->status); !source.ok()) {
        received->status = std::move(source);
      }
    } else if (state.recovery && absl::IsUnauthenticated(received->status.status())) {
      // In a recovery, that code stands for a status with a wrong signature or name.
      received->status = PermissionDeniedError("{}", received->status.status());
    }
    if (state.phase == kLeading) return RecordReplicaStatus(state, transition, *received);
  } else if (std::holds_alternative<CommitStarted>(event)) {
    ZENITH_CHECK(IsReady(state) && !std::exchange(state.is_committing, true));
  } else if (const auto* commit = std::get_if<CommitFinished>(&event)) {
    state.is_committing = false;
    if (transition.GetHeadRevision() >= state.first_revision)
      transition.record().own_lifetime_seconds.reset();
    state.failed_revision = std::max(state.failed_revision, commit->used_revision);
    state.is_serving |= IsReady(state) && transition.GetHeadRevision() > state.revision_before_loss;
  } else if (const auto* empty = std::get_if<EmptyRevisionFinished>(&event)) {
    state.is_empty_revision_running = false;
    if (empty->result.ok() || !IsReady(state)) return;
    state.empty_revision_retry_time = transition.now() + kRecoveryRetryDelay;
    transition.Log(LogLevel::kError,
                   fmt::format("cannot commit an empty revision: {}", empty->result),
                   empty->result);
  } else if (std::holds_alternative<ConfirmationAwaited>(event)) {
    state.leader.is_old_revision_awaited |=
        transition.GetHeadRevision() < state.leader.first_confirmable_revision;
  } else if (auto* listening = std::get_if<ListeningStarted>(&event)) {
    state.url = std::move(listening->url);
  } else if (std::holds_alternative<StopRequested>(event) && !state.stop_deadline) {
    state.stop_deadline = transition.now() + kRecoveryStopTimeout;
  }
  transition.ApplyResult(event);
}

}  // namespace

Output HandleEvent(OriginState& state, Event event, const Environment& environment) {
  Transition transition(state.core, environment);
  ApplyEvent(state, transition, event);
  for (std::optional<OriginPhase> phase; std::exchange(phase, state.phase) != state.phase;) {
    BeginStopIfDue(state, transition);
    AdvancePhase(state, transition);
  }
  if (IsReady(state)) CommitEmptyRevisionIfNeeded(state, transition);
  return transition.Finish();
}

Status CheckReplicaList(const OriginConfig& config, const NodeRecord& record,
                        const RepositoryHead* head) {
  const bool has_replicas = !config.replica_urls.empty();
  if (record.IsEpochLost() && !has_replicas &&
      !(config.allows_replica_removal && config.is_forced)) {
    return FailedPreconditionError(
        "the stored list of replicas is corrupt: pass the previous --replica options, or else "
        "--allow-replica-removal and --force-recovery");
  }
  // A backup may predate a change of the list.
  if (config.allows_replica_removal || (has_replicas && !IsIntact(config, record, head))) {
    return OkStatus();
  }
  return CheckNoReplicaIsRemoved(record.replica_urls, config.replica_urls);
}

Status CheckNextRevisionIsKnown(const OriginState& state, const RepositoryHead& head) {
  const uint64_t revision = head.manifest.revision;
  const NodeRecord& record = state.core.record;
  // The result of `zenith init` is often moved or given to a service's user, which looks like a
  // restore.
  if (state.is_intact ||
      (state.config.has_never_run && revision == 0 && record.role == Role::kOrigin)) {
    return OkStatus();
  }
  return FailedPreconditionError(
      "the origin's directory is a copy or a restored backup, and may lack publishes after "
      "revision {}; stop the origin, run its command once with --next-revision N, where N is above "
      "{} and above every revision that a mirror or worker may have seen, and start it again",
      revision, std::max(revision, record.epoch.value_or(Epoch()).limit));
}

void SetOwnEpoch(const OriginState& state, Transition& transition, const Epoch& epoch,
                 const ReplicaUrls& urls) {
  NodeRecord& record = transition.record();
  record.epoch = epoch;
  record.replica_urls = urls;
  if (NeedsOwnUrl(state)) record.origin_url = state.url;
  record.key_list = transition.head()->manifest.key_list.hash;
}

RequestStatus MakeOfferRequest(const OriginState& state, const Epoch& epoch,
                               const ReplicaUrls& urls) {
  return {.offer = EpochOffer{.epoch = epoch,
                              .replica_urls = urls,
                              .replica_names = state.core.record.replica_names,
                              .origin_url = state.core.record.origin_url}};
}

uint64_t ComputeNextRevision(const OriginState& state, uint64_t head_revision) {
  const Epoch epoch = state.config.replica_urls.empty() ? state.core.record.epoch.value_or(Epoch())
                                                        : state.leader.epoch;
  return std::max({head_revision + 1, state.failed_revision + 1, epoch.first_revision});
}

Status CheckReady(const OriginState& state) {
  return IsReady(state) ? OkStatus() : state.readiness;
}

StatusOr<uint64_t> GetNextRevision(const OriginState& state, const RepositoryHead* head) {
  ZENITH_RETURN_IF_ERROR(CheckReady(state));
  const uint64_t revision = ComputeNextRevision(state, head->manifest.revision);
  const uint64_t limit = state.leader.epoch.replaceable_limit;
  if (state.phase == kStandalone || revision <= limit) return revision;
  const size_t replica_count = state.config.replica_urls.size();
  return ResourceExhaustedError(
      "the revision numbers up to {} are used, and reserving more needs {} of the {} replicas",
      limit, GetConfirmationQuorum(replica_count), replica_count);
}

bool IsConfirmed(const OriginState& state, uint64_t revision) {
  if (state.config.replica_urls.empty()) return true;
  const LeaderState& leader = state.leader;
  // A failed write leaves only the replicas' copies as the record, which the fault assumption
  // permits.
  return leader.confirmed_revision >= std::max(revision, leader.first_confirmable_revision) &&
         state.core.attempted_record.confirmed_revision >= revision &&
         std::ranges::none_of(leader.abandoned_ranges, [&](const auto& range) {
           return range.first <= revision && revision <= range.second;
         });
}

Status CheckNoReviewIsPending(const NodeRecord& record) {
  if (!record.review) return OkStatus();
  const PendingReview& review = *record.review;
  std::string lasting_changes;
  if (review.changes_format_version) lasting_changes = "format version";
  if (review.changes_purge_list) {
    lasting_changes += lasting_changes.empty() ? "purge list" : " and the purge list";
  }
  if (!lasting_changes.empty()) {
    lasting_changes = fmt::format(
        ". Those revisions have also changed the {}, which a rollback keeps; if that is forged, "
        "restore the saved manifest instead",
        lasting_changes);
  }
  return FailedPreconditionError(
      "the origin's directory ended at revision {0}, but its replicas had revision {1}, which may "
      "be forged with a stolen signing key. Before changing signing keys, review `zenith log`, "
      "`zenith diff` and the tags, run `zenith rollback --force` to {3} if they are not genuine, "
      "and restart the origin with --accept-recovered {1} and with the old key as a second --key. "
      "recovery.md explains how to detect a forged history{2}",
      review.own_revision, review.recovered_revision, lasting_changes,
      review.own_revision > 0 ? std::to_string(review.own_revision) : "the last genuine revision");
}

void AddStatus(const OriginState& state, NodeStatus& status) {
  const LeaderState& leader = state.leader;
  status.is_serving = state.is_serving;
  status.error = GetMessage(CheckReady(state));
  if (state.is_standby) {
    status.role = kStandbyRole;
    return;
  }
  status.epoch = state.core.stored_record.epoch;
  status.replica_urls = state.config.replica_urls;
  if (leader.replicas.empty()) {
    for (const std::string& url : state.config.replica_urls) status.peers.push_back({url});
  }
  const bool is_replica_absent = std::ranges::any_of(
      leader.replicas, [](const ReplicaView& replica) { return !replica.error.empty(); });
  for (const ReplicaView& replica : leader.replicas) {
    const std::optional<NodeStatus>& last = replica.status;
    status.peers.push_back(
        {replica.url, last ? last->revision : std::nullopt, last ? last->error : replica.error});
    if (state.phase != kLeading || !MayHaveLostLaterEpoch(leader, replica)) continue;
    if (HasLaterProposal(leader)) {
      status.peers.back().error =
          "its directory may have lost the epoch of another origin that has started; unless that "
          "one has replaced this origin, restart this origin";
    } else if (is_replica_absent) {
      status.peers.back().error =
          "it may have started on an old disk and lost the epoch of another origin, so it confirms "
          "nothing "
          "until all replicas answer; if one is gone for good, restart the origin with "
          "--force-recovery";
    }
  }
  if (state.phase == kLeading) {
    status.warning = HasUnverifiedMajority(leader)
                         ? kUnverifiedMajorityWarning
                         : GetQuorumWarning(leader, status.revision.value_or(0));
  }
  if (status.warning.empty()) status.warning = GetSignatureWarning(state);
  // An unconfirmed purge may be lost, and its content then returns.
  if (!IsConfirmed(state, status.purge_revision)) status.purge_revision = 0;
}

}  // namespace zenith::replication
