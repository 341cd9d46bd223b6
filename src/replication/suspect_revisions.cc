// The revisions that a recovery must not adopt: forged ones, and provably unconfirmed ones.
#include <algorithm>

#include "format/trust.h"
#include "replication/origin_rules.h"

namespace zenith::replication {
namespace {

Epoch PlanNextEpoch(const RecoveryState& recovery, const Transition& transition) {
  return PlanEpoch(0, recovery.seen_epochs, transition.GetHeadRevision().value_or(0), 0);
}

void SkipRevision(RecoveryState& recovery, Transition& transition, uint64_t revision) {
  // Whoever steals a signing key must not be able to use up the revision numbers.
  const uint64_t max_revision = PlanNextEpoch(recovery, transition).limit + kMaxLimitIncrease / 2;
  if (revision <= recovery.skipped_revision || revision > max_revision) return;
  recovery.skipped_revision = revision;
  transition.Log(
      LogLevel::kWarning,
      fmt::format("not recovering revision {}, which is unconfirmed or forged", revision));
}

}  // namespace

bool CanAdopt(const RepositoryHead* head, const NodeStatus& status) {
  if (!status.revision || head == nullptr) return status.revision.has_value();
  const Manifest& manifest = status.decoded_manifest;
  return manifest.revision > head->manifest.revision &&
         (head->key_list.HasSigningKey(manifest.signing_key) ||
          manifest.key_list_number > head->key_list.number);
}

bool HasFollowedUnknownOrigin(const OriginState& state, const NodeStatus& status) {
  // --standby declares that there is another origin, and only --upstream says which.
  if (state.config.is_standby && state.config.upstream_urls.empty()) return false;
  return std::ranges::any_of(status.followed_origins, [&](const auto& entry) {
    const auto& [url, signer] = entry;
    return signer == status.decoded_manifest.signing_key.ToHex() && url != state.url &&
           std::ranges::count(state.config.upstream_urls, url) == 0;
  });
}

void AddToReview(Transition& transition, const NodeStatus& status) {
  NodeRecord& record = transition.record();
  const uint64_t head_revision = transition.GetHeadRevision().value_or(0);
  PendingReview& review = record.review ? *record.review : record.review.emplace();
  if (review.recovered_revision == 0 || head_revision < review.own_revision) {
    review.own_revision = head_revision;
  }
  review.recovered_revision = std::max(review.recovered_revision, *status.revision);
  if (transition.head() == nullptr) return;
  const Manifest& own = transition.head()->manifest;
  if (!record.own_lifetime_seconds) record.own_lifetime_seconds = own.lifetime_seconds;
  review.changes_format_version |= status.decoded_manifest.format_version != own.format_version;
  review.changes_purge_list |= status.decoded_manifest.purge_list != own.purge_list;
}

void RejectForgedRevisions(OriginState& state, Transition& transition) {
  RecoveryState& recovery = *state.recovery;
  StatusQueryResult& query = recovery.query;
  const uint64_t last_issued = PlanNextEpoch(recovery, transition).first_revision - 1;
  // A forced recovery of a lost directory may know none of the latest epochs.
  const bool is_exact =
      recovery.lists.WereNumbersReserved() && (state.is_intact || !recovery.is_forced);
  const uint64_t max_revision = last_issued + (is_exact ? 0 : kMaxLimitIncrease / 2);
  for (NodeResponse& response : std::exchange(query.responses, {})) {
    NodeStatus& status = response.status;
    if (const uint64_t revision = status.revision.value_or(0); revision > max_revision) {
      query.errors.push_back(
          fmt::format("{}: no origin has issued its revision {}; the signing key may be stolen",
                      response.url, revision));
      SkipRevision(recovery, transition, revision);
      // The forged manifest has overwritten a genuine one that may have been confirmed. The
      // response counts, without its manifest, only if `is_intact` ensures that this origin has
      // the genuine one. It is no voter's, since a snapshot looks intact too.
      if (!state.is_intact) continue;
      status.is_voter = false;
      status.revision.reset();
      status.manifest.clear();
      status.decoded_manifest = {};
    }
    query.responses.push_back(std::move(response));
  }
}

// The newest revision may then be forged, and cannot have been confirmed. The protocol treats this
// like lost responses.
void RejectUnconfirmedRevisions(RecoveryState& recovery, Transition& transition,
                                const QuorumRule& rule) {
  std::vector<NodeResponse>& responses = recovery.query.responses;
  const auto get_revision = [](const NodeResponse& response) { return response.status.revision; };
  std::ranges::sort(responses, {}, get_revision);
  while (!responses.empty() && get_revision(responses.back()) > transition.GetHeadRevision()) {
    const auto newest =
        std::ranges::lower_bound(responses, get_revision(responses.back()), {}, get_revision);
    const std::span<const NodeResponse> others(responses.begin(), newest);
    // Never drop a response with a newer key list: only the root key can have signed that list, and
    // workers that have seen it refuse older ones.
    if (others.empty() || !get_revision(others.back()) ||
        newest->status.decoded_manifest.key_list_number >
            others.back().status.decoded_manifest.key_list_number ||
        !HasQuorumInEach(recovery.lists.ListPrevious(), others, rule)) {
      return;
    }
    SkipRevision(recovery, transition, get_revision(*newest).value_or(0));
    responses.erase(newest, responses.end());
  }
}

std::optional<std::string> FindManifestAfterLostKeyChange(const OriginState& state,
                                                          const RepositoryHead* head) {
  // An intact directory has missed no genuine revision, so its revocation must hold.
  if (state.is_intact || head == nullptr ||
      state.core.record.confirmed_revision >= head->manifest.revision) {
    return std::nullopt;
  }
  std::vector<NodeResponse> responses = state.recovery->query.responses;
  // A list that descends from that of `head` keeps its revocations.
  std::erase_if(responses, [&](const NodeResponse& response) {
    const Manifest& manifest = response.status.decoded_manifest;
    return manifest.key_list == head->manifest.key_list ||
           (manifest.key_list_number > head->key_list.number &&
            !IsVoidedBy(manifest, head->key_list));
  });
  const auto newest = std::ranges::max_element(responses, {}, [](const NodeResponse& response) {
    return std::pair(response.status.decoded_manifest.key_list_number, response.status.revision);
  });
  if (newest == responses.end() || newest->status.revision <= head->manifest.revision ||
      head->key_list.HasSigningKey(newest->status.decoded_manifest.signing_key) ||
      !HasQuorumInEach(state.recovery->lists.ListPrevious(), responses, HasOverlap)) {
    return std::nullopt;
  }
  return newest->status.manifest;
}

}  // namespace zenith::replication
