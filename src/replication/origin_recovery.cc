// What an origin with replicas does between its start and its first publish. It hears from enough
// replicas to overlap every confirmation, syncs to the newest manifest among them, and has a
// majority store a new epoch. It does that under the previous list of replicas, and then changes to
// the configured one.
#include <fmt/ranges.h>

#include <algorithm>

#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

using enum RecoveryStep;
using enum RunTask::Type;

// Each Handle method belongs to one RecoveryStep, and does nothing until that step's result is
// there. An error ends the attempt, and says what the origin is waiting for.
class Recovery {
 public:
  Recovery(OriginState& origin, Transition& transition)
      : origin_(origin), state_(*origin.recovery), transition_(transition) {}

  bool Advance() {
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

 private:
  Status HandleStep() {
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

  void FailAttempt(const Status& error) {
    state_.step = kWaiting;
    state_.start_time = transition_.now() + kRecoveryRetryDelay;
    origin_.is_in_sync = false;
    origin_.readiness = UnavailableError(
        "{}: {}", origin_.is_standby ? "this standby cannot take over" : "the origin is recovering",
        error);
    transition_.Log(LogLevel::kWarning, fmt::format("not accepting publishes yet: {}", error),
                    error);
    // Serve the manifest during recovery if no object was lost and nothing indicates an old disk.
    origin_.is_serving = !origin_.is_standby && origin_.revision_before_loss == 0 &&
                         (state_.is_head_current || (origin_.is_intact && !state_.is_behind));
  }

  std::optional<uint64_t> GetHeadRevision() const { return transition_.GetHeadRevision(); }
  ReplicaUrls ListAllUrls() const { return MergeLists(state_.lists.ListAll()); }
  std::string JoinErrors() const { return fmt::format("{}", fmt::join(state_.query.errors, "; ")); }

  void RecordPossibleConfirmation(std::optional<uint64_t> revision) {
    uint64_t& confirmed_revision = transition_.record().confirmed_revision;
    confirmed_revision = std::max(confirmed_revision, revision.value_or(0));
  }

  // Returns false while the query is running.
  bool TakeResponses(std::span<const ReplicaUrls> lists, const QuorumRule& rule) {
    auto result = transition_.TakeQueryResult([&](std::span<const NodeResponse> responses) {
      return HasQuorumInEach(lists, responses, rule);
    });
    if (!result) return false;
    state_.query = *std::move(result);
    RejectImpostors(transition_.record(), state_.query);
    for (const NodeResponse& response : state_.query.responses) {
      state_.answered_instances.insert(response.status.instance);
    }
    return true;
  }

  Status StartQuery(RecoveryStep step) {
    state_.step = step;
    transition_.StartQuery(ListAllUrls());
    return OkStatus();
  }

  // Returns the lists of which a majority must store the offer of `step`.
  std::vector<ReplicaUrls> ListAcceptors(RecoveryStep step) const {
    return step == kProposing ? state_.lists.ListPrevious() : state_.lists.ListAll();
  }

  // A replica takes an offer as proof that it belongs to the offer's list.
  Status StartOffer(RecoveryStep step, const ReplicaUrls& urls) {
    state_.step = step;
    transition_.StartQuery(MergeLists(ListAcceptors(step)),
                           MakeOfferRequest(origin_, state_.epoch, urls));
    return OkStatus();
  }

  // If `ignores_lost_objects`, the task commits without the objects that every replica denies
  // having or, in a forced recovery, every replica that has answered.
  Status StartTask(RecoveryStep step, RunTask task, bool ignores_lost_objects) {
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

  Status HandleRetryTime() {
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

  bool CanProceed() {
    state_.has_overlap =
        HasQuorumInEach(state_.lists.ListPrevious(), state_.query.responses, HasOverlap);
    return state_.has_overlap || state_.is_forced;
  }

  Status MakeOverlapError() const {
    const size_t replica_count = state_.lists.ListPrevious().front().size();
    return UnavailableError(
        "recovery needs all {} replicas{}, or {} that have not restarted since an origin last "
        "reached them: {}",
        replica_count, state_.lists.HasChanged() ? " of the previous list" : "",
        GetMajority(replica_count), JoinErrors());
  }

  Status HandleStatuses() {
    if (!TakeResponses(state_.lists.ListPrevious(), HasOverlap)) return OkStatus();
    if (const NodeResponse* successor = FindRunningSuccessor(origin_)) {
      YieldToSuccessor(origin_, transition_, successor->url, successor->status);
      return OkStatus();
    }
    const ReplicaUrls queried_urls = ListAllUrls();
    for (const auto& [url, status, other_urls] : state_.query.responses) {
      state_.is_behind |= status.revision > GetHeadRevision();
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
  QuorumRule GetOverlapRule() const {
    if (!state_.has_proposed) return HasOverlap;
    return [this](size_t replica_count, std::span<const NodeResponse> responses) {
      return CountEpochHolders(responses, state_.epoch) == responses.size() &&
             HasOverlap(replica_count, responses);
    };
  }

  Status StartAdoption() {
    for (const NodeResponse& response : state_.query.responses) {
      state_.answered_urls.insert(response.url);
    }
    if (state_.is_following) {
      KeepConfirmedRevisions(state_);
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
      if (!is_unexpected || !CanAdopt(transition_.head(), status)) continue;
      if (!review) review = {GetHeadRevision().value_or(0), 0};
      review->own_revision = std::min(review->own_revision, GetHeadRevision().value_or(0));
      review->recovered_revision = std::max(review->recovered_revision, *status.revision);
    }
    if (!review || review == origin_.core.stored_record.review) return StartSync();
    state_.step = kStoringReview;
    return OkStatus();
  }

  Status StartSync() {
    return StartTask(kSyncing, {.type = kSyncToResponses, .query = state_.query}, state_.is_forced);
  }

  // `synced` lacks the responses whose manifests the sync could not copy.
  Status FinishAdoption(StatusQueryResult synced) {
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

  Status StartCompletion() {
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
  Status RepairOrAbandonHead() {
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

  Status HandleTask() {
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
    return !state_.proposal && GetHeadRevision() > 0U ? StartQuery(kAwaitingCopies)
                                                      : PlanProposal();
  }

  // A later recovery may ask only the replicas that an epoch names, so they must hold the head
  // first.
  Status HandleCopies() {
    const bool is_new_list = state_.step == kAwaitingNewCopies;
    const std::vector<ReplicaUrls> lists = {is_new_list ? state_.lists.configured()
                                                        : state_.lists.ListPrevious().front()};
    const auto holds_head = [&](size_t replica_count, std::span<const NodeResponse> responses) {
      const size_t count = std::ranges::count_if(responses, [&](const NodeResponse& response) {
        return response.status.revision >= GetHeadRevision();
      });
      return count >= GetMajority(replica_count);
    };
    if (!TakeResponses(lists, holds_head)) return OkStatus();
    if (!HasQuorumInEach(lists, state_.query.responses, holds_head) && !state_.is_forced) {
      return UnavailableError("waiting for {} replicas of the new list to hold revision {}: {}",
                              GetMajority(lists.front().size()), GetHeadRevision().value_or(0),
                              JoinErrors());
    }
    if (!is_new_list) return PlanProposal();
    ++state_.epoch.limit;  // Of two records, the one with the higher limit has the later list.
    return StartOffer(kProposingList, lists.front());
  }

  // Keeps the proposal if it is still valid, since a new epoch would skip the numbers that it
  // reserves.
  Status PlanProposal() {
    const uint64_t head_revision = transition_.head()->manifest.revision;
    const uint64_t last_revision = std::max(head_revision, state_.skipped_revision);
    std::optional<Epoch>& proposal = state_.proposal;
    state_.step = kStoringProposal;
    if (proposal) {
      const bool is_valid = last_revision < proposal->first_revision &&
                            std::ranges::all_of(state_.seen_epochs, [&](const Epoch& seen) {
                              return CanReplaceEpoch(seen, *proposal);
                            });
      if (is_valid) return OkStatus();
      state_.seen_epochs.push_back(*proposal);
    }
    if (origin_.is_standby) {
      transition_.Log(LogLevel::kWarning,
                      "taking over, because a majority of the voters have lost the origin");
    }
    if (!state_.has_overlap) {
      Epoch unseen = PlanEpoch(0, state_.seen_epochs, head_revision, 0);
      unseen.first_revision = unseen.limit += kUnknownRevisionCount;
      state_.seen_epochs.push_back(unseen);
      transition_.Log(
          LogLevel::kWarning,
          fmt::format("recovering without a quorum: publishes after revision {} may be lost",
                      head_revision));
    }
    proposal = PlanEpoch(origin_.next_epoch_id++, state_.seen_epochs, last_revision,
                         kReservedRevisionCount);
    SetOwnEpoch(origin_, transition_, *proposal, state_.lists.ListPrevious().front());
    return OkStatus();
  }

  Status HandleWrite() {
    const std::optional<Status> result = transition_.GetWriteResult();
    if (!result) return OkStatus();
    ZENITH_RETURN_IF_ERROR(*result);
    if (state_.step == kStoringReview) return StartSync();
    if (state_.step == kStoringList) return StartOffer(kAnnouncingList, state_.lists.configured());
    state_.epoch = *state_.proposal;
    return StartOffer(kProposing, state_.lists.ListPrevious().front());
  }

  bool HoldsProposal(const NodeResponse& response) const {
    const Epoch stored = response.status.epoch.value_or(Epoch());
    return stored.id == state_.epoch.id && stored.limit >= state_.epoch.limit;
  }

  bool IsStoredOnMajority(size_t replica_count, std::span<const NodeResponse> responses) const {
    const size_t count =
        std::ranges::count_if(responses, std::bind_front(&Recovery::HoldsProposal, this));
    return count >= GetMajority(replica_count);
  }

  // A replica that restarts on an old disk withdraws its acknowledgement, and may give one that it
  // has already given to another origin. `responses` are later than those of `state_.query`.
  bool VerifiesProposal(size_t replica_count, std::span<const NodeResponse> responses) const {
    size_t holder_count = 0;
    size_t voter_count = 0;
    bool has_rival = false;
    for (const NodeResponse& response : responses) {
      const NodeStatus& status = response.status;
      const bool has_acknowledged =
          std::ranges::any_of(state_.query.responses, [&](const NodeResponse& earlier) {
            return earlier.status.instance == status.instance && HoldsProposal(earlier);
          });
      has_rival |= status.epoch && status.epoch->id != state_.epoch.id &&
                   !CanReplaceEpoch(*status.epoch, state_.epoch);
      if (!has_acknowledged || !HoldsProposal(response)) continue;
      ++holder_count;
      if (status.is_voter) ++voter_count;
    }
    const size_t majority = GetMajority(replica_count);
    return voter_count >= majority || (!origin_.is_standby && holder_count >= majority &&
                                       HasOverlap(replica_count, responses) && !has_rival);
  }

  Status HandleVerification() {
    const auto is_verified = [&](std::span<const NodeResponse> responses) {
      return HasQuorumInEach(ListAcceptors(kProposing), responses,
                             std::bind_front(&Recovery::VerifiesProposal, this));
    };
    std::optional<StatusQueryResult> result = transition_.TakeQueryResult(is_verified);
    if (!result) return OkStatus();
    RejectImpostors(transition_.record(), *result);
    state_.is_proposal_verified = is_verified(result->responses);
    // An origin that is still running may have had a publish confirmed until the acknowledgements.
    state_.has_proposed = true;
    RejectForgedRevisions(origin_, transition_);
    return StartAdoption();
  }

  Status CheckMajorities(RecoveryStep step) const {
    if (state_.is_forced || HasQuorumInEach(ListAcceptors(step), state_.query.responses,
                                            std::bind_front(&Recovery::IsStoredOnMajority, this))) {
      return OkStatus();
    }
    return UnavailableError("no majority of the replicas has stored the new epoch: {}",
                            JoinErrors());
  }

  Status HandleAcknowledgements() {
    if (!TakeResponses(ListAcceptors(state_.step),
                       std::bind_front(&Recovery::IsStoredOnMajority, this))) {
      return OkStatus();
    }
    const ReplicaUrls& urls = state_.lists.configured();
    if (state_.step == kProposing) return StartQuery(kVerifyingProposal);
    if (state_.step == kProposingList) {
      ZENITH_RETURN_IF_ERROR(CheckMajorities(kProposingList));
      state_.epoch.replaceable_limit = state_.epoch.limit;
      SetOwnEpoch(origin_, transition_, state_.epoch, urls);
      state_.step = kStoringList;
      return OkStatus();
    }
    transition_.Log(LogLevel::kInfo,
                    fmt::format("the confirming replicas are now [{}]", fmt::join(urls, ", ")));
    is_finished_ = true;
    return OkStatus();
  }

  Status EstablishEpoch() {
    ZENITH_RETURN_IF_ERROR(CheckMajorities(kProposing));
    if (!state_.is_proposal_verified && !state_.is_forced) {
      return UnavailableError("a replica has restarted or failed, or another origin is starting");
    }
    state_.is_head_current = true;
    state_.epoch.replaceable_limit = state_.epoch.limit;
    if (state_.lists.HasChanged()) return StartQuery(kAwaitingNewCopies);
    is_finished_ = true;
    return OkStatus();
  }

  OriginState& origin_;
  RecoveryState& state_;
  Transition& transition_;
  bool is_finished_ = false;
};

}  // namespace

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
