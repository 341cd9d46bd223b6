#include "origin/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "origin/loss_detector.h"
#include "origin/next_revision.h"
#include "origin/revision_review.h"

namespace zenith {
namespace {

// Fits the integers of every JSON reader.
uint64_t GenerateEpochId() { return ComputeHash(GenerateRandomBytes(16)).GetPrefix() >> 11; }

}  // namespace

Recovery::Recovery(Dependencies dependencies, Options options)
    : dependencies_(std::move(dependencies)),
      options_(std::move(options)),
      is_intact_(IsDirectoryIntact(dependencies_.repository)),
      own_epoch_(dependencies_.epochs.GetEpoch()),
      lists_(options_.replica_urls) {
  if (own_epoch_) seen_epochs_.push_back(*own_epoch_);
  lists_.AddRecord(own_epoch_, dependencies_.epochs.GetReplicaUrls());
}

std::optional<uint64_t> Recovery::GetHeadRevision() const {
  const auto head = dependencies_.repository.GetHead();
  return head ? std::optional(head->manifest.revision) : std::nullopt;
}

StatusQueryResult Recovery::QueryLists(std::span<const ReplicaUrls> lists, StatusRequest request,
                                       const QuorumRule& rule) {
  request.signature_policy = dependencies_.authenticator.GetPolicy();
  const auto is_sufficient = [&](std::span<const NodeResponse> responses) {
    return HasQuorumInEach(lists, responses, rule);
  };
  // A replica takes an offer as proof that it belongs to the offer's list.
  const ReplicaUrls urls =
      request.epoch_offer.empty() ? MergeLists(lists_.ListAll()) : MergeLists(lists);
  StatusQueryResult query =
      dependencies_.synchronizer.QueryOwnNodes(dependencies_.http, urls, request, is_sufficient);
  std::erase_if(query.responses, [&](const NodeResponse& response) {
    if (response.status.role == kReplicaRole) return false;
    query.errors.push_back(fmt::format("{}: the node is no replica", response.url));
    return true;
  });
  dependencies_.authenticator.RejectImpostors(query);
  for (const NodeResponse& response : query.responses) {
    answered_instances_.insert(response.status.instance);
  }
  return query;
}

void Recovery::SkipRevision(uint64_t revision) {
  // Whoever steals a signing key must not be able to use up the revision numbers.
  const Epoch next = PlanEpoch(0, seen_epochs_, GetHeadRevision().value_or(0), 0);
  if (revision <= skipped_revision_ || revision > next.limit + kMaxLimitIncrease / 2) return;
  skipped_revision_ = revision;
  LogWarning("not recovering revision {}, which is unconfirmed or forged", revision);
}

void Recovery::RejectForgedRevisions(StatusQueryResult& query) {
  const uint64_t last_issued =
      PlanEpoch(0, seen_epochs_, GetHeadRevision().value_or(0), 0).first_revision - 1;
  // A forced recovery of a lost directory may know none of the latest epochs.
  const bool is_exact = lists_.WereNumbersReserved() && (is_intact_ || !options_.is_forced);
  const uint64_t max_revision = last_issued + (is_exact ? 0 : kMaxLimitIncrease / 2);
  for (NodeResponse& response : std::exchange(query.responses, {})) {
    NodeStatus& status = response.status;
    if (const uint64_t revision = status.revision.value_or(0); revision > max_revision) {
      query.errors.push_back(
          fmt::format("{}: no origin has issued its revision {}; the signing key may be stolen",
                      response.url, revision));
      SkipRevision(revision);
      // The forged manifest has overwritten a genuine one that may have been confirmed. The
      // response counts, without its manifest, only if `is_intact_` ensures that this origin has
      // the genuine one.
      if (!is_intact_) continue;
      status.revision.reset();
      status.manifest.clear();
    }
    query.responses.push_back(std::move(response));
  }
}

// Drops the responses with the newest revision while the others satisfy `rule`. That revision may
// be forged and cannot have been confirmed. The protocol treats this like lost responses.
void Recovery::RejectUnconfirmedRevisions(StatusQueryResult& query, const QuorumRule& rule) {
  std::vector<NodeResponse>& responses = query.responses;
  const auto get_revision = [](const NodeResponse& response) { return response.status.revision; };
  const auto get_key_list_number = [](const NodeResponse& response) {
    return DecodeManifest(response.status.manifest).value_or(Manifest()).key_list_number;
  };
  std::ranges::sort(responses, {}, get_revision);
  while (!responses.empty() && get_revision(responses.back()) > GetHeadRevision()) {
    const auto newest =
        std::ranges::lower_bound(responses, get_revision(responses.back()), {}, get_revision);
    const std::span<const NodeResponse> others(responses.begin(), newest);
    // Never drop a response with a newer key list: only the root key can have signed that list, and
    // workers that have seen it refuse older ones.
    if (others.empty() || !get_revision(others.back()) ||
        get_key_list_number(*newest) > get_key_list_number(others.back()) ||
        !HasQuorumInEach(lists_.ListPrevious(), others, rule)) {
      return;
    }
    SkipRevision(get_revision(*newest).value_or(0));
    responses.erase(newest, responses.end());
  }
}

bool Recovery::CanAdopt(const NodeStatus& status) const {
  const StatusOr<Manifest> manifest = DecodeManifest(status.manifest);
  const auto head = dependencies_.repository.GetHead();
  return manifest.ok() && status.revision > GetHeadRevision() &&
         (head == nullptr || head->key_list.HasSigningKey(manifest->signing_key) ||
          manifest->key_list_number > head->key_list.number);
}

Status Recovery::AbandonLostKeyChange(const StatusQueryResult& query) {
  const auto head = dependencies_.repository.GetHead();
  // An intact directory has missed no genuine revision, so its revocation must hold.
  if (is_intact_ || head == nullptr ||
      dependencies_.confirmed_revision.GetRevision() >= head->manifest.revision) {
    return OkStatus();
  }
  std::vector<NodeResponse> responses;  // Those that lack the key list of `head`.
  std::pair<uint64_t, uint64_t> newest_order;
  std::string newest_text;
  for (const NodeResponse& response : query.responses) {
    const Manifest manifest = DecodeManifest(response.status.manifest).value_or(Manifest());
    // A list that descends from that of `head` keeps its revocations.
    if ((manifest.key_list_number > head->key_list.number &&
         !IsVoidedBy(manifest, head->key_list)) ||
        manifest.key_list == head->manifest.key_list) {
      continue;
    }
    responses.push_back(response);
    if (const std::pair order(manifest.key_list_number, manifest.revision); order > newest_order) {
      newest_order = order;
      newest_text = response.status.manifest;
    }
  }
  const StatusOr<Manifest> newest = DecodeManifest(newest_text);
  if (!newest.ok() || newest->revision <= head->manifest.revision ||
      head->key_list.HasSigningKey(newest->signing_key) ||
      !HasQuorumInEach(lists_.ListPrevious(), responses, HasOverlap)) {
    return OkStatus();
  }
  ZENITH_RETURN_IF_ERROR(RunSync(options_.is_forced, [&] {
    return dependencies_.synchronizer.ReplaceHead(newest_text, MergeLists(lists_.ListAll()));
  }));
  LogWarning("abandoned the unconfirmed key list {}; repeat that key change",
             head->key_list.number);
  return OkStatus();
}

Status Recovery::RequireReviewIfUnexpected(const NodeStatus& status) {
  if (!is_intact_ || !own_epoch_ || status.revision < own_epoch_->first_revision ||
      !CanAdopt(status)) {
    return OkStatus();
  }
  return RequireReview(dependencies_.repository, GetHeadRevision().value_or(0),
                       status.revision.value_or(0));
}

Status Recovery::RunSync(bool ignores_lost_objects, const std::function<Status()>& sync) {
  if (!ignores_lost_objects) return sync();
  ObjectStore& objects = dependencies_.repository.objects();
  const auto list_urls = [this] {
    return options_.is_forced ? ReplicaUrls(answered_urls_.begin(), answered_urls_.end())
                              : MergeLists(lists_.ListAll());
  };
  ObjectRepairer repairer(&objects, &dependencies_.http, list_urls, /*is_origin=*/true,
                          dependencies_.stop_token);
  dependencies_.synchronizer.SetFallbackLoader(
      [&](const ObjectRef& object) { return LoadOrProveLoss(objects, repairer, object); });
  Status status = sync();
  dependencies_.synchronizer.SetFallbackLoader(nullptr);
  return status;
}

Status Recovery::AdoptResponses(StatusQueryResult& query, const QuorumRule& overlap_rule) {
  for (const NodeResponse& response : query.responses) answered_urls_.insert(response.url);
  // An origin without replicas confirmed its revisions alone.
  if (lists_.WereNumbersReserved()) RejectUnconfirmedRevisions(query, overlap_rule);
  for (const NodeResponse& response : query.responses) {
    ZENITH_RETURN_IF_ERROR(RequireReviewIfUnexpected(response.status));
  }
  const std::vector<NodeResponse> responses = query.responses;
  ZENITH_RETURN_IF_ERROR(RunSync(options_.is_forced, [&] {
    dependencies_.synchronizer.SyncToResponses(query);
    return OkStatus();
  }));
  for (const NodeResponse& response : responses) {
    const bool is_synced =
        std::ranges::count(query.responses, response.url, &NodeResponse::url) > 0;
    const std::optional<uint64_t> revision = response.status.revision;
    if (is_synced) {
      // That replica may have confirmed it. The disk may be full, which recovery must tolerate.
      dependencies_.confirmed_revision
          .RecordRevision(std::min(revision, GetHeadRevision()).value_or(0))
          .IgnoreError();
    } else if (revision > GetHeadRevision()) {
      // The head's key list is no proof against it, because that list may be unconfirmed.
      required_revision_ = std::max(required_revision_, revision);
      if (CanAdopt(response.status)) continue;
      query.errors.push_back(fmt::format(
          "{}: this directory has removed the key of that revision; if that key change was never "
          "confirmed, start the origin on an empty directory, and otherwise erase the replica's",
          response.url));
    }
  }
  if (required_revision_ <= GetHeadRevision() ||
      HasQuorumInEach(lists_.ListPrevious(), query.responses, overlap_rule)) {
    required_revision_.reset();
  }
  is_behind_ = required_revision_ || query.responses.size() < responses.size();
  if (!required_revision_) return OkStatus();
  return UnavailableError(
      "a replica has revision {}, which may be confirmed and is not copied yet; if that replica is "
      "gone for good, restart the origin: {}",
      *required_revision_, fmt::join(query.errors, "; "));
}

Status Recovery::QueryReplicas() {
  const ReplicaUrls queried_urls = MergeLists(lists_.ListAll());
  StatusQueryResult query = QueryLists(lists_.ListPrevious(), {}, HasOverlap);
  for (const NodeResponse& response : query.responses) {
    const NodeStatus& status = response.status;
    is_behind_ |= status.revision > GetHeadRevision();
    const std::optional<Epoch>& epoch = status.epoch;
    if (epoch && proposal_ && epoch->id == proposal_->id) continue;
    lists_.AddRecord(epoch, status.replica_urls);
    if (epoch && std::ranges::count(seen_epochs_, *epoch) == 0) seen_epochs_.push_back(*epoch);
  }
  const std::vector<ReplicaUrls> lists = lists_.ListPrevious();
  if (!options_.allows_replica_removal) {
    ZENITH_RETURN_IF_ERROR(CheckNoReplicaIsRemoved(MergeLists(lists), lists_.configured()));
  }
  if (!std::ranges::includes(queried_urls, MergeLists(lists))) {
    return UnavailableError("an epoch names replicas that have not been asked yet");
  }
  // Unless forced, reject revisions as forged only with `has_overlap_`: a missing response may hold
  // a later epoch, which would show that they are genuine.
  const auto can_proceed = [&] {
    has_overlap_ = HasQuorumInEach(lists, query.responses, HasOverlap);
    return has_overlap_ || options_.is_forced;
  };
  if (can_proceed()) RejectForgedRevisions(query);
  if (can_proceed()) ZENITH_RETURN_IF_ERROR(AbandonLostKeyChange(query));
  if (can_proceed()) ZENITH_RETURN_IF_ERROR(AdoptResponses(query, HasOverlap));
  if (!can_proceed()) {
    return UnavailableError(
        "recovery needs all {} replicas{}, or {} that have not restarted since an origin last "
        "reached them: {}",
        lists.front().size(), lists_.HasChanged() ? " of the previous list" : "",
        GetMajority(lists.front().size()), fmt::join(query.errors, "; "));
  }
  if (!is_intact_ && answered_urls_.empty() && !lists_.configured().empty()) {
    return UnavailableError("the directory may be old, and no replica has answered: {}",
                            fmt::join(query.errors, "; "));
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
  const ReplicaUrls source_urls = MergeLists(lists_.ListAll());
  const auto complete_head = [&] { return synchronizer.CompleteHead(source_urls); };
  const Status completeness = source_urls.empty() ? OkStatus() : complete_head();
  const std::optional<Hash> missing_object = synchronizer.GetMissingObject();
  if (completeness.ok() || !missing_object ||
      !IsStoredCopyLost(repository.objects(), *missing_object)) {
    return completeness;
  }
  // A restored directory waits for the operator, who may have a better backup.
  const bool ignores_lost_objects = options_.is_forced || is_intact_;
  // With `has_overlap_`, the revisions above the first response are unconfirmed.
  const NodeStatus newest = query.responses.empty() ? NodeStatus() : query.responses.front().status;
  if (!has_overlap_ || newest.revision < dependencies_.confirmed_revision.GetRevision() ||
      newest.revision >= GetHeadRevision()) {
    return ignores_lost_objects ? RunSync(true, complete_head) : completeness;
  }
  ZENITH_RETURN_IF_ERROR(RunSync(
      ignores_lost_objects, [&] { return synchronizer.ResetTo(newest.manifest, source_urls); }));
  LogError("abandoned the unconfirmed revisions after {}, because {}", *newest.revision,
           completeness);
  return OkStatus();
}

// Keeps `proposal_` if it is still valid, since a new epoch would skip the numbers that it
// reserves.
Status Recovery::PlanProposal() {
  if (!lists_.WereNumbersReserved()) {
    ZENITH_RETURN_IF_ERROR(CheckNextRevisionIsKnown(dependencies_.repository));
    // The origin has confirmed these revisions alone.
    if (!proposal_ && GetHeadRevision() > 0U) {
      ZENITH_RETURN_IF_ERROR(CheckReplicasHoldHead(lists_.ListPrevious().front()));
    }
  }
  const uint64_t head_revision = dependencies_.repository.GetHead()->manifest.revision;
  const uint64_t last_revision = std::max(head_revision, skipped_revision_);
  if (proposal_) {
    const bool is_valid = last_revision < proposal_->first_revision &&
                          std::ranges::all_of(seen_epochs_, [&](const Epoch& seen) {
                            return CanReplaceEpoch(seen, *proposal_);
                          });
    if (is_valid) return OkStatus();
    seen_epochs_.push_back(*std::exchange(proposal_, std::nullopt));
  }
  if (!has_overlap_) {
    Epoch unseen = PlanEpoch(0, seen_epochs_, head_revision, 0);
    unseen.first_revision = unseen.limit += kUnknownRevisionCount;
    seen_epochs_.push_back(unseen);
    LogWarning("recovering without a quorum: publishes after revision {} may be lost",
               head_revision);
  }
  const Epoch epoch =
      PlanEpoch(GenerateEpochId(), seen_epochs_, last_revision, kReservedRevisionCount);
  ZENITH_RETURN_IF_ERROR(dependencies_.epochs.Store({epoch, lists_.ListPrevious().front()}));
  proposal_ = epoch;
  return OkStatus();
}

Status Recovery::StoreOnMajorities(const EpochOffer& offer, std::span<const ReplicaUrls> lists) {
  const StatusOr<std::string> message = dependencies_.sign_offer(offer);
  // Without a listed signing key there is no offer until a publish has changed the key list.
  if (!message.ok()) return options_.is_forced ? OkStatus() : message.status();
  const auto has_majority = [&](size_t replica_count, std::span<const NodeResponse> responses) {
    const size_t count = std::ranges::count_if(responses, [&](const NodeResponse& response) {
      const Epoch stored = response.status.epoch.value_or(Epoch());
      return stored.id == offer.epoch.id && stored.limit >= offer.epoch.limit;
    });
    return count >= GetMajority(replica_count);
  };
  StatusQueryResult query = QueryLists(lists, {.epoch_offer = *message}, has_majority);
  if (!is_head_current_) {
    // An origin that is still running may have had a publish confirmed until this moment.
    RejectForgedRevisions(query);
    ZENITH_RETURN_IF_ERROR(
        AdoptResponses(query, [&](size_t replica_count, std::span<const NodeResponse> responses) {
          return CountEpochHolders(responses, offer.epoch) == responses.size() &&
                 HasOverlap(replica_count, responses);
        }));
  }
  if (HasQuorumInEach(lists, query.responses, has_majority) || options_.is_forced)
    return OkStatus();
  return UnavailableError("no majority of the replicas has stored the new epoch: {}",
                          fmt::join(query.errors, "; "));
}

Status Recovery::CheckReplicasHoldHead(const ReplicaUrls& urls) {
  const std::optional<uint64_t> head_revision = GetHeadRevision();
  const auto holds_head = [&](size_t replica_count, std::span<const NodeResponse> responses) {
    const size_t count = std::ranges::count_if(responses, [&](const NodeResponse& response) {
      return response.status.revision >= head_revision;
    });
    return count >= GetMajority(replica_count);
  };
  const StatusQueryResult query = QueryLists({&urls, 1}, {}, holds_head);
  if (!HasQuorumInEach({&urls, 1}, query.responses, holds_head) && !options_.is_forced) {
    return UnavailableError("waiting for {} replicas of the new list to hold revision {}: {}",
                            GetMajority(urls.size()), head_revision.value_or(0),
                            fmt::join(query.errors, "; "));
  }
  return OkStatus();
}

StatusOr<Epoch> Recovery::ChangeReplicaList(Epoch epoch) {
  const ReplicaUrls& urls = lists_.configured();
  ZENITH_RETURN_IF_ERROR(CheckReplicasHoldHead(urls));
  ++epoch.limit;  // Of two records, the one with the higher limit has the later list.
  ZENITH_RETURN_IF_ERROR(StoreOnMajorities({epoch, urls}, lists_.ListAll()));
  epoch.replaceable_limit = epoch.limit;
  ZENITH_RETURN_IF_ERROR(dependencies_.epochs.Store({epoch, urls}));
  // This is the last record that the removed replicas receive.
  StoreOnMajorities({epoch, urls}, lists_.ListAll()).IgnoreError();
  LogInfo("the confirming replicas are now [{}]", fmt::join(urls, ", "));
  return epoch;
}

StatusOr<RecoveryResult> Recovery::TryToRecover() {
  is_head_current_ = false;
  // An origin without replicas confirmed its revisions alone, which the first epoch would conceal.
  if (dependencies_.epochs.GetReplicaUrls().empty()) {
    ZENITH_RETURN_IF_ERROR(
        dependencies_.confirmed_revision.RecordRevision(GetHeadRevision().value_or(0)));
  }
  ZENITH_RETURN_IF_ERROR(QueryReplicas());
  ZENITH_RETURN_IF_ERROR(PlanProposal());
  Epoch epoch = *proposal_;
  const std::vector<ReplicaUrls> lists = lists_.ListPrevious();
  ZENITH_RETURN_IF_ERROR(StoreOnMajorities({epoch, lists.front()}, lists));
  is_head_current_ = true;
  epoch.replaceable_limit = epoch.limit;
  if (lists_.HasChanged()) {
    ZENITH_ASSIGN_OR_RETURN(epoch, ChangeReplicaList(epoch));
  }
  const uint64_t head_revision = dependencies_.repository.GetHead()->manifest.revision;
  return RecoveryResult{epoch, GetFirstConfirmableRevision(epoch, seen_epochs_, head_revision),
                        answered_instances_};
}

}  // namespace zenith
