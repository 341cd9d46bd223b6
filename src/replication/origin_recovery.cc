#include "replication/origin_recovery.h"

namespace zenith::replication {

bool Recovery::Advance() {
  for (std::optional<RecoveryStep> step; !is_finished_ &&
                                         origin_.phase == OriginPhase::kRecovering &&
                                         std::exchange(step, state_.step) != state_.step;) {
    if (const Status status = HandleStep(); !status.ok()) {
      FailAttempt(status);
      step.reset();
    }
  }
  return is_finished_;
}

Status Recovery::HandleStep() {
  switch (state_.step) {
    case kWaiting:
      return HandleRetryTime();
    case kQuerying:
      return HandleStatuses();
    case kStoringReview:
    case kStoringProposal:
    case kStoringList:
      return HandleWrite();
    case kAwaitingCopies:
    case kAwaitingNewCopies:
      return HandleCopies();
    case kProposing:
    case kProposingList:
    case kAnnouncingList:
      return HandleAcknowledgements();
    case kVerifyingProposal:
      return HandleVerification();
    default:
      return HandleTask();
  }
}

void Recovery::FailAttempt(const Status& error) {
  state_.step = kWaiting;
  state_.start_time = transition_.now() + kRecoveryRetryDelay;
  origin_.is_in_sync = false;
  origin_.readiness = UnavailableError(
      "{}: {}", origin_.is_standby ? "this standby cannot take over" : "the origin is recovering",
      error);
  transition_.Log(LogLevel::kWarning, fmt::format("not accepting publishes yet: {}", error), error);
  // Serve the manifest during recovery if no object was lost and nothing indicates an old disk.
  origin_.is_serving = !origin_.is_standby && origin_.revision_before_loss == 0 &&
                       (state_.is_head_current || (origin_.is_intact && !state_.is_behind &&
                                                   state_.heartbeat_start_times.empty()));
}

// Returns false while the query is running.
bool Recovery::TakeResponses(std::span<const ReplicaUrls> lists, const QuorumRule& rule) {
  auto result = transition_.TakeQueryResult([&](std::span<const NodeResponse> responses) {
    return HasQuorumInEach(lists, responses, rule);
  });
  if (!result) return false;
  state_.query = *std::move(result);
  RejectImpostors(transition_.record(), state_.query);
  for (const NodeResponse& response : state_.query.responses) {
    const NodeStatus& status = response.status;
    state_.answered_instances.insert(status.instance);
    if (!status.first_instance.empty()) state_.answered_instances.insert(status.first_instance);
  }
  return true;
}

Status Recovery::StartQuery(RecoveryStep step) {
  state_.step = step;
  transition_.StartQuery(ListAllUrls());
  return OkStatus();
}

Status Recovery::HandleWrite() {
  const std::optional<Status> result = transition_.GetWriteResult();
  if (!result) return OkStatus();
  ZENITH_RETURN_IF_ERROR(*result);
  if (state_.step == kStoringReview) return StartSync();
  if (state_.step == kStoringList) return StartOffer(kAnnouncingList, state_.lists.configured());
  state_.epoch = *state_.proposal;
  return StartOffer(kProposing, state_.lists.ListPrevious().front());
}

void StartRecovery(OriginState& state, Transition& transition) {
  const NodeRecord& record = transition.record();
  state.phase = OriginPhase::kRecovering;
  RecoveryState& recovery = state.recovery.emplace(RecoveryState{
      .lists = ReplicaLists(state.config.replica_urls),
      .is_forced = state.config.is_forced && state.revision_before_loss == 0 && !state.is_standby,
      .own_epoch = record.epoch,
      .skipped_revision = state.failed_revision});
  if (record.epoch) recovery.seen_epochs.push_back(*record.epoch);
  recovery.lists.AddRecord(record.epoch, record.replica_urls);
}

bool AdvanceRecovery(OriginState& state, Transition& transition) {
  return Recovery(state, transition).Advance();
}

}  // namespace zenith::replication
