// The steps of a recovery that establish a new epoch, and then change the list of replicas.
#include <algorithm>

#include "replication/origin_recovery.h"

namespace zenith::replication {

// Returns the lists of which a majority must store the offer of `step`.
std::vector<ReplicaUrls> Recovery::ListAcceptors(RecoveryStep step) const {
  return step == kProposing ? state_.lists.ListPrevious() : state_.lists.ListAll();
}

// A replica takes an offer as proof that it belongs to the offer's list.
Status Recovery::StartOffer(RecoveryStep step, const ReplicaUrls& urls) {
  state_.step = step;
  transition_.StartQuery(MergeLists(ListAcceptors(step)),
                         MakeOfferRequest(origin_, state_.epoch, urls));
  return OkStatus();
}

// A later recovery may ask only the replicas that an epoch names, so they must hold the head
// first.
Status Recovery::HandleCopies() {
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
Status Recovery::PlanProposal() {
  const uint64_t head_revision = transition_.head()->manifest.revision;
  const uint64_t last_revision = std::max(head_revision, state_.skipped_revision);
  std::optional<Epoch>& proposal = state_.proposal;
  if (NeedsOwnUrl(origin_) && origin_.url.empty()) {
    return UnavailableError("the server is starting");
  }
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
  proposal =
      PlanEpoch(origin_.next_epoch_id++, state_.seen_epochs, last_revision, kReservedRevisionCount);
  SetOwnEpoch(origin_, transition_, *proposal, state_.lists.ListPrevious().front());
  return OkStatus();
}

bool Recovery::HoldsProposal(const NodeResponse& response) const {
  const Epoch stored = response.status.epoch.value_or(Epoch());
  return stored.id == state_.epoch.id && stored.limit >= state_.epoch.limit;
}

bool Recovery::IsStoredOnMajority(size_t replica_count,
                                  std::span<const NodeResponse> responses) const {
  const size_t count =
      std::ranges::count_if(responses, std::bind_front(&Recovery::HoldsProposal, this));
  return count >= GetMajority(replica_count);
}

// A replica that restarts on an old disk withdraws its acknowledgement, and may give one that it
// has already given to another origin. `responses` are later than those of `state_.query`.
bool Recovery::VerifiesProposal(size_t replica_count,
                                std::span<const NodeResponse> responses) const {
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

Status Recovery::HandleVerification() {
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

Status Recovery::CheckMajorities(RecoveryStep step) const {
  if (state_.is_forced || HasQuorumInEach(ListAcceptors(step), state_.query.responses,
                                          std::bind_front(&Recovery::IsStoredOnMajority, this))) {
    return OkStatus();
  }
  return UnavailableError("no majority of the replicas has stored the new epoch: {}", JoinErrors());
}

Status Recovery::HandleAcknowledgements() {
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

Status Recovery::EstablishEpoch() {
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

}  // namespace zenith::replication
