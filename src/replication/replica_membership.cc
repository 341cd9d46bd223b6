// A replica's role in the origin's list of confirming replicas.
#include <algorithm>

#include "replication/replica_rules.h"

namespace zenith::replication {
namespace {

using OfferStep = ReplicaState::OfferStep;

// With that many, at least one is unknown to every origin.
constexpr size_t kMaxFollowedOriginCount = 64;

void RecordFollowedOrigin(FollowedOrigins& origins, const EpochOffer& offer) {
  if (offer.origin_url.empty()) return;
  const std::string signer = offer.signer.ToHex();
  std::erase_if(origins, [&](const auto& entry) { return entry.second != signer; });
  if (origins.size() < kMaxFollowedOriginCount) origins.emplace(offer.origin_url, signer);
}

// Changes the record, and returns whether it now holds the epoch of `offer`.
StatusOr<bool> AcceptOffer(ReplicaState& state, const EpochOffer& offer, MonotonicTime now) {
  NodeRecord& record = state.core.record;
  if (record.epoch) record.role = Role::kReplica;
  if (record.epoch != offer.epoch) {
    if (record.epoch && !CanReplaceEpoch(*record.epoch, offer.epoch)) return false;
    const uint64_t max_limit =
        record.epoch ? std::min(record.epoch->limit + state.max_limit_increase, kMaxEpochLimit)
                     : kMaxEpochLimit / 2;
    if (offer.epoch.limit > max_limit) {
      state.max_limit_increase =
          std::min(state.max_limit_increase + kMaxLimitIncrease, kMaxEpochLimit);
      return InvalidArgumentError(
          "the epoch's limit {} exceeds the replica's maximum, which rises by {} with each offer",
          offer.epoch.limit, kMaxLimitIncrease);
    }
    state.max_limit_increase = kMaxLimitIncrease;
    if (!record.epoch || record.epoch->id != offer.epoch.id) {
      state.heartbeat_time = now;
      state.origin_failure_time.reset();
    }
    record.role = Role::kReplica;
    record.epoch = offer.epoch;
    record.replica_urls = offer.replica_urls;
    record.key_list = offer.key_list;
    record.repository = offer.repository;
  }
  record.replica_names = offer.replica_names;
  record.origin_url = offer.origin_url;
  RecordFollowedOrigin(record.followed_origins, offer);
  record.replica_keys = offer.replica_keys;
  if (std::exchange(state.heartbeat_key, offer.heartbeat_key) != offer.heartbeat_key) {
    state.heartbeat_sequence_number = 0;
  }
  record.default_name = state.config.default_name;
  // In the same write, so that a voter that crashes does not return unverified.
  if (offer.admitted_instance == state.config.instance) {
    record.phase = SyncPhase::kVerified;
    record.is_witnessed = true;
    record.first_instance.clear();
  } else if (!record.is_witnessed && record.first_instance.empty()) {
    record.first_instance = state.config.instance;
  }
  return true;
}

// For an `offer` whose epoch is stored.
void UpdateAdmission(ReplicaState& state, const EpochOffer& offer) {
  // The recovery of an interrupted change still needs the voters of the previous list.
  if (state.admitted_urls && offer.epoch.IsEstablished() &&
      !std::ranges::is_permutation(*state.admitted_urls, offer.replica_urls)) {
    state.admitted_urls.reset();
  }
  if (offer.admitted_instance != state.config.instance) return;
  state.admitted_urls = offer.replica_urls;
  state.is_epoch_unverified = false;
  state.has_new_progress = true;
}

// Returns nullopt while the record is being written.
std::optional<AnswerOffer> HandleOffer(ReplicaState& state, const Transition& transition,
                                       const OfferReceived& received) {
  const EpochOffer& offer = received.offer;
  if (state.offer_step == OfferStep::kQueued) {
    const StatusOr<bool> is_accepted = AcceptOffer(state, offer, transition.now());
    if (!is_accepted.value_or(false)) return AnswerOffer{received.id, is_accepted.status()};
    state.offer_step = state.core.stored_record.epoch == offer.epoch ? OfferStep::kStoringSameEpoch
                                                                     : OfferStep::kStoringNewEpoch;
  }
  const std::optional<Status> write = transition.GetWriteResult();
  if (!write) return std::nullopt;
  const bool is_new =
      std::exchange(state.offer_step, OfferStep::kQueued) == OfferStep::kStoringNewEpoch;
  // A replica with a full disk can still be admitted in the epoch that it holds.
  if (state.core.stored_record.epoch != offer.epoch) return AnswerOffer{received.id, *write};
  UpdateAdmission(state, offer);
  // An origin that has just recovered has a new timestamp, and perhaps a new manifest.
  return AnswerOffer{received.id, OkStatus(), is_new && offer.epoch.IsEstablished()};
}

}  // namespace

void HandleOffers(ReplicaState& state, Transition& transition) {
  for (; !state.offers.empty(); state.offers.pop_front()) {
    std::optional<AnswerOffer> answer = HandleOffer(state, transition, state.offers.front());
    if (!answer) return;
    transition.AddAction(*std::move(answer));
  }
}

bool IsReadyOrigin(const NodeStatus& status) {
  return status.role == kOriginRole && status.is_serving && status.error.empty();
}

bool HoldEveryConfirmation(size_t replica_count, std::span<const NodeResponse> responses) {
  const size_t intact_count = std::ranges::count_if(
      responses, [](const NodeResponse& response) { return !response.status.is_stale; });
  return HasOverlap(replica_count, responses) && intact_count >= GetMajority(replica_count);
}

void DiscoverReplicas(ReplicaState& state, const NodeStatus& status) {
  const bool is_origin = status.role == kOriginRole;
  // Until an origin has recovered, its list is only what its options say.
  if (is_origin && !IsReadyOrigin(status)) {
    if (state.known_urls_limit == 0) state.known_urls = status.replica_urls;
    return;
  }
  // A mirror passes on a list without its epoch, so any epoch takes precedence.
  const uint64_t mirror_limit = is_origin || status.replica_urls.empty() ? 0 : 1;
  const uint64_t limit = status.epoch ? status.epoch->limit : mirror_limit;
  if (limit < state.known_urls_limit || (limit == state.known_urls_limit && !is_origin)) return;
  NodeRecord& record = state.core.record;
  state.known_urls_limit = limit;
  record.discovered_urls = state.known_urls = status.replica_urls;
}

const ReplicaUrls& GetReplicaUrls(const ReplicaState& state) {
  const NodeRecord& record = state.core.record;
  return state.known_urls.empty() && record.role == Role::kMirror ? record.discovered_urls
                                                                  : state.known_urls;
}

bool RecordResponses(ReplicaState& state, Transition& transition,
                     std::span<const NodeResponse> responses) {
  const ReplicaState::Attempt& attempt = state.attempt;
  NodeRecord& record = transition.record();
  size_t other_url_count = 0;
  for (const auto& [url, status, other_urls] : responses) {
    DiscoverReplicas(state, status);
    if (status.instance != state.config.instance) other_url_count += 1 + other_urls.size();
  }
  if (GetReplicaUrls(state) != attempt.queried_urls) return false;
  // An epoch shows only that the directory, or the one that it was copied from, once belonged to a
  // confirming replica. The next offer reverts this.
  if (state.known_urls_limit > 0 && other_url_count == attempt.queried_urls.size() &&
      record.role == Role::kReplica && !state.admitted_urls &&
      record.epoch == attempt.own_status.epoch) {
    transition.Log(LogLevel::kInfo,
                   "no URL of the confirming replicas leads to this replica, so it is a mirror");
    record.role = Role::kMirror;
  }
  return true;
}

}  // namespace zenith::replication
