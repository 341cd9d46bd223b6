#include "origin/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"

namespace zenith {
namespace {

// A forced recovery may miss the latest epochs, so it skips the numbers of this many.
constexpr uint64_t kSkippedEpochCount = 100;

// Fits the integers of every JSON reader.
uint64_t GenerateEpochId() { return ComputeHash(GenerateRandomBytes(16)).GetPrefix() >> 11; }

// `highest_number` is the highest revision number that is known to have been reserved.
Status ValidateResponse(const NodeStatus& status, uint64_t highest_number) {
  if (status.role != kReplicaRole) return FailedPreconditionError("the node is no replica");
  if (status.revision > highest_number + kMaxLimitIncrease / 2) {
    return UnauthenticatedError(
        "no origin has reserved its revision {}; the signing key may be stolen", *status.revision);
  }
  return OkStatus();
}

}  // namespace

Recovery::Recovery(Dependencies dependencies, std::vector<std::string> replica_urls, bool is_forced)
    : dependencies_(std::move(dependencies)),
      replica_urls_(std::move(replica_urls)),
      is_forced_(is_forced) {
  if (const auto stored = dependencies_.epochs.GetEpoch()) seen_epochs_.push_back(*stored);
}

void Recovery::AdoptResponses(StatusQueryResult& query) {
  const auto head = dependencies_.repository.GetHead();
  uint64_t highest_number = head ? head->manifest.revision : 0;
  for (const NodeResponse& response : query.responses) {
    highest_number = std::max(highest_number, response.status.epoch.value_or(Epoch()).limit);
  }
  std::erase_if(query.responses, [&](const NodeResponse& response) {
    const Status status = ValidateResponse(response.status, highest_number);
    if (!status.ok()) query.errors.push_back(fmt::format("{}: {}", response.url, status));
    return !status.ok();
  });
  const size_t response_count = query.responses.size();
  dependencies_.synchronizer.SyncToResponses(query);
  is_behind_ = query.responses.size() < response_count;
}

Status Recovery::QueryReplicas() {
  const auto has_overlap = [&](std::span<const NodeResponse> responses) {
    return HasOverlap(replica_urls_.size(), responses);
  };
  StatusQueryResult query =
      QueryNodes(dependencies_.http, replica_urls_, {}, has_overlap, dependencies_.stop_token);
  AdoptResponses(query);
  for (const NodeResponse& response : query.responses) {
    const std::optional<Epoch>& epoch = response.status.epoch;
    const bool is_own = epoch && proposal_ && epoch->id == proposal_->id;
    if (epoch && !is_own && std::ranges::count(seen_epochs_, *epoch) == 0) {
      seen_epochs_.push_back(*epoch);
    }
  }
  has_overlap_ = has_overlap(query.responses);
  if (!has_overlap_ && !is_forced_) {
    return UnavailableError(
        "recovery needs all {} replicas, or {} that have not restarted since an origin last "
        "reached them: {}",
        replica_urls_.size(), GetMajority(replica_urls_.size()), fmt::join(query.errors, "; "));
  }
  if (dependencies_.repository.GetHead() == nullptr) {
    return UnavailableError("neither {} nor a replica holds a manifest; run `zenith init` first",
                            Quote(dependencies_.repository.directory()));
  }
  return CompleteOrAbandonHead(query);
}

Status Recovery::CompleteOrAbandonHead(const StatusQueryResult& query) {
  Repository& repository = dependencies_.repository;
  Synchronizer& synchronizer = dependencies_.synchronizer;
  const Status completeness = synchronizer.CompleteHead(replica_urls_);
  if (completeness.ok()) return OkStatus();
  const auto head = repository.GetHead();
  if (is_forced_) return repository.Commit(head->text, {.ignore_lost_objects = true});

  // The answers overlap every confirmation, so what follows the newest of them is unconfirmed.
  const NodeStatus& newest = query.responses.front().status;
  if (!synchronizer.GetMissingObject() || newest.revision < dependencies_.confirmed_revision ||
      newest.revision >= head->manifest.revision) {
    return completeness;
  }
  ZENITH_RETURN_IF_ERROR(synchronizer.ResetTo(newest.manifest, replica_urls_));
  LogError("abandoned the unconfirmed revisions after {}, because {}", *newest.revision,
           completeness);
  // Garbage collection could not mark from the abandoned manifests.
  return repository.retired_manifests().RemoveBefore(MonotonicTime::max());
}

// Keeps the proposal of an earlier attempt if it is still valid, since a new one skips its numbers.
Status Recovery::PlanProposal() {
  const uint64_t head_revision = dependencies_.repository.GetHead()->manifest.revision;
  if (proposal_) {
    const bool is_valid = head_revision < proposal_->first_revision &&
                          std::ranges::all_of(seen_epochs_, [&](const Epoch& seen) {
                            return CanReplaceEpoch(seen, *proposal_);
                          });
    if (is_valid) return OkStatus();
    seen_epochs_.push_back(*std::exchange(proposal_, std::nullopt));
  }
  if (!has_overlap_) {
    Epoch unseen = PlanEpoch(0, seen_epochs_, head_revision, 0);
    unseen.first_revision = unseen.limit += kSkippedEpochCount * kReservedRevisionCount;
    seen_epochs_.push_back(unseen);
    LogWarning("recovering without a quorum: publishes after revision {} may be lost",
               head_revision);
  }
  const Epoch epoch =
      PlanEpoch(GenerateEpochId(), seen_epochs_, head_revision, kReservedRevisionCount);
  ZENITH_RETURN_IF_ERROR(dependencies_.epochs.Store({epoch, replica_urls_}));
  proposal_ = epoch;
  return OkStatus();
}

Status Recovery::EstablishProposal() {
  const StatusOr<std::string> offer = dependencies_.make_offer(*proposal_, "");
  // Without a listed signing key there is no offer until a publish has changed the key list.
  if (!offer.ok()) return is_forced_ ? OkStatus() : offer.status();
  const auto has_majority = [&](std::span<const NodeResponse> responses) {
    const size_t count = std::ranges::count_if(responses, [&](const NodeResponse& response) {
      return response.status.epoch == proposal_;
    });
    return count >= GetMajority(replica_urls_.size());
  };
  StatusQueryResult query = QueryNodes(dependencies_.http, replica_urls_, {.epoch_offer = *offer},
                                       has_majority, dependencies_.stop_token);
  // An origin that is still running may have had a publish confirmed until this moment.
  AdoptResponses(query);
  if (has_majority(query.responses) || is_forced_) return OkStatus();
  return UnavailableError("fewer than {} replicas have stored the new epoch: {}",
                          GetMajority(replica_urls_.size()), fmt::join(query.errors, "; "));
}

StatusOr<RecoveryResult> Recovery::TryToRecover() {
  ZENITH_RETURN_IF_ERROR(QueryReplicas());
  ZENITH_RETURN_IF_ERROR(PlanProposal());
  ZENITH_RETURN_IF_ERROR(EstablishProposal());
  Epoch epoch = *proposal_;
  epoch.replaceable_limit = epoch.limit;
  const uint64_t head_revision = dependencies_.repository.GetHead()->manifest.revision;
  return RecoveryResult{epoch, GetFirstConfirmableRevision(epoch, seen_epochs_, head_revision)};
}

}  // namespace zenith
