// What an origin with replicas does between its start and its first publish.
#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "origin/replica_lists.h"
#include "origin/replica_monitor.h"
#include "replica/epoch_store.h"
#include "replica/status_query.h"
#include "replica/synchronizer.h"

namespace zenith {

struct RecoveryResult {
  Epoch epoch;  // Established.
  uint64_t first_confirmable_revision = 0;
};

// Hears from enough replicas to overlap every confirmation, syncs to the newest manifest among
// them, and has a majority store a new epoch. Abandons unconfirmed revisions that are incomplete.
// It does all that under the previous list of replicas, and then changes to the configured one.
// Not thread-safe.
class Recovery {
 public:
  struct Dependencies {
    Repository& repository;
    Synchronizer& synchronizer;
    EpochStore& epochs;
    HttpClient& http;
    std::function<StatusOr<std::string>(const EpochOffer&)> sign_offer;
    std::stop_token stop_token;
    uint64_t confirmed_revision;  // Known to be confirmed, so never abandoned.
  };

  struct Options {
    ReplicaUrls replica_urls;
    bool is_forced = false;  // Whichever replicas answer count as enough.
    bool allows_replica_removal = false;
  };

  Recovery(Dependencies dependencies, Options options);

  // Makes one attempt. An error says what it is waiting for.
  StatusOr<RecoveryResult> TryToRecover();

  // Whether the origin may serve its manifest although the last attempt has failed.
  bool CanServeManifest() const { return is_head_current_ || (is_intact_ && !is_behind_); }

 private:
  Status QueryReplicas();
  // Removes the manifests that no origin has issued, or else their whole responses.
  void RejectForgedRevisions(StatusQueryResult& query);
  // Removes the newest responses for as long as `rule` holds without them.
  void RejectUnconfirmedRevisions(StatusQueryResult& query, const QuorumRule& rule);
  void SkipRevision(uint64_t revision);
  Status RequireReviewIfUnexpected(const NodeStatus& status);
  // Responses that satisfy `overlap_rule` hold every revision that was, or can still be, confirmed.
  Status AdoptResponses(StatusQueryResult& query, const QuorumRule& overlap_rule);
  Status CompleteOrAbandonHead(const StatusQueryResult& query);
  Status PlanProposal();
  // Has a majority of each of `lists` store `offer`.
  Status StoreOnMajorities(const EpochOffer& offer, std::span<const ReplicaUrls> lists);
  // Returns the established epoch, which follows `epoch`, of the configured list.
  StatusOr<Epoch> ChangeReplicaList(Epoch epoch);
  StatusQueryResult QueryLists(std::span<const ReplicaUrls> lists, const StatusRequest& request,
                               const QuorumRule& rule) const;
  std::optional<uint64_t> GetHeadRevision() const;

  const Dependencies dependencies_;
  const Options options_;
  const bool is_intact_;  // The directory has a manifest, and is no restored copy.
  const std::optional<Epoch> own_epoch_;
  ReplicaLists lists_;
  uint64_t skipped_revision_ = 0;  // The highest that was rejected. The new epoch starts above it.
  bool is_head_current_ = false;
  bool is_behind_ = false;
  bool has_overlap_ = false;
  std::vector<Epoch> seen_epochs_;  // Over all attempts. Excludes proposal_.
  std::optional<Epoch> proposal_;
};

}  // namespace zenith
