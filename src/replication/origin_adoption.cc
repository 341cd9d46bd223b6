// The steps of a recovery that find, copy and complete the newest manifest that may be confirmed.
#include <algorithm>

#include "replication/origin_recovery.h"

namespace zenith::replication {

using enum RunTask::Type;

void Recovery::RecordPossibleConfirmation(std::optional<uint64_t> revision) {
  uint64_t& confirmed_revision = transition_.record().confirmed_revision;
  confirmed_revision = std::max(confirmed_revision, revision.value_or(0));
}

// If `ignores_lost_objects`, the task commits without the objects that every replica denies
// having or, in a forced recovery, every replica that has answered.
Status Recovery::StartTask(RecoveryStep step, RunTask task, bool ignores_lost_objects) {
  state_.step = step;
  task.source_urls = ListAllUrls();
  if (ignores_lost_objects) {
    task.loss_witness_urls =
        state_.is_forced ? ReplicaUrls(state_.answered_urls.begin(), state_.answered_urls.end())
                         : task.source_urls;
  }
  transition_.StartTask(std::move(task));
  return OkStatus();
}

Status Recovery::HandleRetryTime() {
  if (!transition_.HasReached(state_.start_time)) return OkStatus();
  state_.start_time = transition_.now();
  state_.has_proposed = state_.is_proposal_verified = state_.is_head_current = false;
  // An origin without replicas confirmed its revisions alone, which the first epoch would
  // conceal.
  if (transition_.record().replica_urls.empty() && !origin_.is_standby) {
    RecordPossibleConfirmation(GetHeadRevision());
  }
  return StartQuery(kQuerying);
}

bool Recovery::CanProceed() {
  state_.has_overlap =
      HasQuorumInEach(state_.lists.ListPrevious(), state_.query.responses, HasOverlap);
  return state_.has_overlap || (state_.is_forced && state_.rejections.empty());
}

Status Recovery::MakeOverlapError() const {
  if (state_.is_forced) {
    const auto& [url, error] = *state_.rejections.begin();
    return UnavailableError(
        "--force-recovery omits only replicas that do not answer, and {} has answered; if it is "
        "gone for good, stop or remove it, and restart the origin: {}",
        url, error);
  }
  const size_t replica_count = state_.lists.ListPrevious().front().size();
  return UnavailableError(
      "recovery needs all {} replicas{}, or {} that have not restarted since an origin last "
      "reached them: {}",
      replica_count, state_.lists.HasChanged() ? " of the previous list" : "",
      GetMajority(replica_count), JoinErrors());
}

Status Recovery::HandleStatuses() {
  if (!TakeResponses(state_.lists.ListPrevious(), HasOverlap)) return OkStatus();
  if (const NodeResponse* successor = FindSuccessor(origin_)) {
    YieldToSuccessor(origin_, transition_, successor->url, successor->status);
    return OkStatus();
  }
  if (const NodeResponse* holder = TrackHeartbeatsOfOwnEpoch(origin_, transition_.now())) {
    YieldToSuccessor(origin_, transition_, holder->url, holder->status);
    return OkStatus();
  }
  if (!state_.heartbeat_start_times.empty()) {
    return UnavailableError("another process may still run with the epoch of this directory");
  }
  // Any web server may answer at the URL of a removed replica.
  for (const auto& [url, error] : state_.query.rejections) {
    if (absl::IsUnauthenticated(error) || std::ranges::count(state_.lists.configured(), url) > 0)
      state_.rejections[url] = error;
  }
  const ReplicaUrls queried_urls = ListAllUrls();
  for (const auto& [url, status, other_urls] : state_.query.responses) {
    state_.rejections.erase(url);
    for (const std::string& other_url : other_urls) state_.rejections.erase(other_url);
    state_.is_behind |= status.revision > GetHeadRevision();
    state_.has_seen_origin_url |= !status.origin_url.empty();
    const std::optional<Epoch>& epoch = status.epoch;
    if (epoch && state_.proposal && epoch->id == state_.proposal->id) continue;
    state_.lists.AddRecord(epoch, status.replica_urls);
    if (epoch && std::ranges::count(state_.seen_epochs, *epoch) == 0) {
      state_.seen_epochs.push_back(*epoch);
    }
  }
  const ReplicaUrls previous_urls = MergeLists(state_.lists.ListPrevious());
  if (!origin_.config.allows_replica_removal) {
    ZENITH_RETURN_IF_ERROR(CheckNoReplicaIsRemoved(previous_urls, state_.lists.configured()));
  }
  if (!std::ranges::includes(queried_urls, previous_urls)) {
    return UnavailableError("an epoch names replicas that have not been asked yet");
  }
  // Unless forced, reject revisions as forged only with an overlap: a missing response may hold
  // a later epoch, which would show that they are genuine.
  if (CanProceed()) RejectForgedRevisions(origin_, transition_);
  state_.is_following = origin_.is_standby && !ShouldTakeOver(origin_, transition_);
  if (!CanProceed()) return MakeOverlapError();
  if (auto manifest = FindManifestAfterLostKeyChange(origin_, transition_.head())) {
    transition_.Log(LogLevel::kWarning,
                    fmt::format("abandoned the unconfirmed key list {}; repeat that key change",
                                transition_.head()->key_list.number));
    return StartTask(kDroppingKeyChange, {.type = kReplaceHead, .manifest = *std::move(manifest)},
                     state_.is_forced);
  }
  return StartAdoption();
}

// Responses that satisfy the result hold every revision that was, or can still be, confirmed.
QuorumRule Recovery::GetOverlapRule() const {
  if (!state_.has_proposed) return HasOverlap;
  return [this](size_t replica_count, std::span<const NodeResponse> responses) {
    return CountEpochHolders(responses, state_.epoch) == responses.size() &&
           HasOverlap(replica_count, responses);
  };
}

Status Recovery::StartAdoption() {
  for (const NodeResponse& response : state_.query.responses) {
    state_.answered_urls.insert(response.url);
  }
  if (state_.is_following) {
    KeepConfirmedRevisions(origin_);
  } else if (state_.lists.WereNumbersReserved()) {
    // An origin without replicas confirmed its revisions alone.
    RejectUnconfirmedRevisions(state_, transition_, GetOverlapRule());
  }
  // An origin stores a revision before any replica can have it.
  std::optional<PendingReview>& review = transition_.record().review;
  for (const auto& [url, status, other_urls] : state_.query.responses) {
    const bool is_unexpected = origin_.is_standby
                                   ? review.has_value()
                                   : origin_.is_intact && state_.own_epoch &&
                                         status.revision >= state_.own_epoch->first_revision;
    if (!CanAdopt(transition_.head(), status)) continue;
    if (!is_unexpected && !HasFollowedUnknownOrigin(origin_, status)) continue;
    if (!is_unexpected && origin_.url.empty()) return UnavailableError("the server is starting");
    AddToReview(transition_, status);
  }
  const NodeRecord& stored = origin_.core.stored_record;
  if (!review || (review == stored.review &&
                  transition_.record().own_lifetime_seconds == stored.own_lifetime_seconds))
    return StartSync();
  state_.step = kStoringReview;
  return OkStatus();
}

Status Recovery::StartSync() {
  return StartTask(kSyncing, {.type = kSyncToResponses, .query = state_.query}, state_.is_forced);
}

// `synced` lacks the responses whose manifests the sync could not copy.
Status Recovery::FinishAdoption(StatusQueryResult synced) {
  const std::vector<NodeResponse> responses =
      std::exchange(state_.query, std::move(synced)).responses;
  StatusQueryResult& query = state_.query;
  std::optional<uint64_t>& required_revision = state_.required_revision;
  for (const auto& [url, status, other_urls] : responses) {
    if (std::ranges::count(query.responses, url, &NodeResponse::url) > 0) {
      RecordPossibleConfirmation(std::min(status.revision, GetHeadRevision()));
    } else if (status.revision > GetHeadRevision()) {
      // The head's key list is no proof against it, because that list may be unconfirmed.
      required_revision = std::max(required_revision, status.revision);
      if (CanAdopt(transition_.head(), status)) continue;
      query.errors.push_back(fmt::format(
          "{}: this directory has removed the key of that revision; if that key change was never "
          "confirmed, start the origin on an empty directory, and otherwise erase the replica's",
          url));
    }
  }
  if (required_revision <= GetHeadRevision() ||
      HasQuorumInEach(state_.lists.ListPrevious(), query.responses, GetOverlapRule())) {
    required_revision.reset();
  }
  state_.is_behind = required_revision || query.responses.size() < responses.size();
  if (required_revision) {
    return UnavailableError(
        "a replica has revision {}, which may be confirmed and is not copied yet; if that "
        "replica "
        "is gone for good, restart the origin: {}",
        *required_revision, JoinErrors());
  }
  return state_.has_proposed ? EstablishEpoch() : StartCompletion();
}

Status Recovery::StartCompletion() {
  if (!CanProceed()) return MakeOverlapError();
  if (!origin_.is_intact && state_.answered_urls.empty() && !state_.lists.configured().empty()) {
    return UnavailableError("the directory may be old, and no replica has answered: {}",
                            JoinErrors());
  }
  if (transition_.head() == nullptr) {
    return UnavailableError(
        "neither the origin's directory nor a replica holds a manifest; run `zenith init` first");
  }
  return StartTask(kCompletingHead, {.type = kCompleteHead}, /*ignores_lost_objects=*/false);
}

// The head needs an object that neither this directory nor a reachable replica has.
Status Recovery::RepairOrAbandonHead() {
  // A restored directory waits for the operator, who may have a better backup.
  const bool ignores_lost_objects = state_.is_forced || origin_.is_intact;
  // With an overlap, the revisions above the first response are unconfirmed.
  const auto& responses = state_.query.responses;
  const NodeStatus newest = responses.empty() ? NodeStatus() : responses.front().status;
  if (state_.has_overlap && newest.revision >= transition_.record().confirmed_revision &&
      newest.revision < GetHeadRevision()) {
    return StartTask(kResettingHead, {.type = kResetHead, .manifest = newest.manifest},
                     ignores_lost_objects);
  }
  if (!ignores_lost_objects) return state_.completeness;
  return StartTask(kRepairingHead, {.type = kCompleteHead}, ignores_lost_objects);
}

Status Recovery::HandleTask() {
  std::optional<TaskFinished> task = transition_.TakeTaskResult();
  if (!task) return OkStatus();
  if (state_.step == kCompletingHead && !task->result.ok() &&
      IsAbsentOrCorrupt(task->missing_object_error)) {
    state_.completeness = task->result;
    return RepairOrAbandonHead();
  }
  ZENITH_RETURN_IF_ERROR(task->result);
  if (state_.step == kDroppingKeyChange) return StartAdoption();
  if (state_.step == kSyncing && state_.is_following) {
    FinishFollowing(origin_, transition_, task->query);
    return OkStatus();
  }
  if (state_.step == kSyncing) return FinishAdoption(std::move(task->query));
  if (state_.step == kResettingHead) {
    transition_.Log(LogLevel::kError,
                    fmt::format("abandoned the unconfirmed revisions after {}, because {}",
                                GetHeadRevision().value_or(0), state_.completeness));
  }
  if (state_.lists.WereNumbersReserved()) return PlanProposal();
  ZENITH_RETURN_IF_ERROR(CheckNextRevisionIsKnown(origin_, *transition_.head()));
  return !state_.proposal && GetHeadRevision() > 0U ? StartQuery(kAwaitingCopies) : PlanProposal();
}

}  // namespace zenith::replication
