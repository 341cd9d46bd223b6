// What an origin with replicas does between its start and its first publish.
#pragma once

#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "origin/confirmed_revision.h"
#include "origin/replica_monitor.h"
#include "replica/epoch_store.h"
#include "replica/status_query.h"
#include "replica/synchronizer.h"
#include "replication/replica_lists.h"

namespace zenith {

struct RecoveryResult {
  Epoch epoch;  // Established.
  uint64_t first_confirmable_revision = 0;
  std::set<std::string> answered_instances;  // The replica processes that predate `epoch`.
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
    ConfirmedRevision& confirmed_revision;
    ReplicaAuthenticator& authenticator;
  };

  struct Options {
    ReplicaUrls replica_urls;
    bool is_forced = false;  // Whichever replicas answer count as enough.
    bool allows_replica_removal = false;
    uint64_t failed_revision = 0;  // The number of a failed commit. The new epoch starts above it.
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
  // False if the manifest of `status` is not above the head, or the head's key list rules it out.
  bool CanAdopt(const NodeStatus& status) const;
  // Replaces the head of a restored directory if `query` shows that its key list is unconfirmed,
  // and that this list rules out a later revision of the replicas.
  Status AbandonLostKeyChange(const StatusQueryResult& query);
  Status RequireReviewIfUnexpected(const NodeStatus& status);
  // Responses that satisfy `overlap_rule` hold every revision that was, or can still be, confirmed.
  Status AdoptResponses(StatusQueryResult& query, const QuorumRule& overlap_rule);
  // Runs `sync`. If `ignores_lost_objects`, it commits without the objects that every replica
  // denies having or, in a forced recovery, every replica that has answered.
  Status RunSync(bool ignores_lost_objects, const std::function<Status()>& sync);
  Status CompleteOrAbandonHead(const StatusQueryResult& query);
  Status PlanProposal();
  // Has a majority of each of `lists` store `offer`.
  Status StoreOnMajorities(const EpochOffer& offer, std::span<const ReplicaUrls> lists);
  // A later recovery may ask only the replicas that an epoch names, so they must hold the head
  // first.
  Status CheckReplicasHoldHead(const ReplicaUrls& urls);
  // Returns the established epoch, which follows `epoch`, of the configured list.
  StatusOr<Epoch> ChangeReplicaList(Epoch epoch);
  StatusQueryResult QueryLists(std::span<const ReplicaUrls> lists, StatusRequest request,
                               const QuorumRule& rule);
  std::optional<uint64_t> GetHeadRevision() const;

  const Dependencies dependencies_;
  const Options options_;
  const bool is_intact_;  // See IsDirectoryIntact.
  const std::optional<Epoch> own_epoch_;
  ReplicaLists lists_;
  uint64_t skipped_revision_ =
      options_.failed_revision;  // The highest that was rejected. The new epoch starts above it.
  // The highest revision that a replica holds and no sync has copied, unless a quorum has shown
  // that it is unconfirmed. An origin below it would supersede that revision.
  std::optional<uint64_t> required_revision_;
  std::set<std::string> answered_urls_;  // Over all attempts.
  std::set<std::string> answered_instances_;
  bool is_head_current_ = false;
  bool is_behind_ = false;
  bool has_overlap_ = false;
  std::vector<Epoch> seen_epochs_;  // Over all attempts. Excludes proposal_.
  std::optional<Epoch> proposal_;
};

}  // namespace zenith
