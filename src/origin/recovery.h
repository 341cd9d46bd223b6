// What an origin with replicas does between its start and its first publish.
#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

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
// Not thread-safe.
class Recovery {
 public:
  struct Dependencies {
    Repository& repository;
    Synchronizer& synchronizer;
    EpochStore& epochs;
    HttpClient& http;
    ReplicaMonitor::OfferFactory make_offer;
    std::stop_token stop_token;
    uint64_t confirmed_revision;  // Known to be confirmed, so never abandoned.
  };

  // With `is_forced`, whichever replicas answer count as enough.
  Recovery(Dependencies dependencies, std::vector<std::string> replica_urls, bool is_forced);

  // Makes one attempt. An error says what it is waiting for.
  StatusOr<RecoveryResult> TryToRecover();

  // Whether the last attempt left the repository behind a replica that answered.
  bool is_behind() const { return is_behind_; }

 private:
  void AdoptResponses(StatusQueryResult& query);
  Status QueryReplicas();
  Status CompleteOrAbandonHead(const StatusQueryResult& query);
  Status PlanProposal();
  Status EstablishProposal();

  const Dependencies dependencies_;
  const std::vector<std::string> replica_urls_;
  const bool is_forced_;
  bool is_behind_ = false;
  bool has_overlap_ = false;
  std::vector<Epoch> seen_epochs_;  // Over all attempts. Excludes proposal_.
  std::optional<Epoch> proposal_;
};

}  // namespace zenith
