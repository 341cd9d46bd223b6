// What an origin with replicas does between its start and its first publish. It hears from enough
// replicas to overlap every confirmation, syncs to the newest manifest among them, and has a
// majority store a new epoch. It does that under the previous list of replicas, and then changes to
// the configured one.
#pragma once

#include <fmt/ranges.h>

#include "replication/origin_rules.h"

namespace zenith::replication {

// Each Handle method belongs to one RecoveryStep, and does nothing until that step's result is
// there. An error ends the attempt, and says what the origin is waiting for. Internal to the
// replication library.
class Recovery {
 public:
  Recovery(OriginState& origin, Transition& transition)
      : origin_(origin), state_(*origin.recovery), transition_(transition) {}

  // Returns true once the epoch is established.
  bool Advance();

 private:
  using enum RecoveryStep;

  std::optional<uint64_t> GetHeadRevision() const { return transition_.GetHeadRevision(); }
  ReplicaUrls ListAllUrls() const { return MergeLists(state_.lists.ListAll()); }
  std::string JoinErrors() const { return fmt::format("{}", fmt::join(state_.query.errors, "; ")); }

  // origin_recovery.cc
  Status HandleStep();
  void FailAttempt(const Status& error);
  bool TakeResponses(std::span<const ReplicaUrls> lists, const QuorumRule& rule);
  Status StartQuery(RecoveryStep step);
  Status HandleWrite();

  // origin_adoption.cc
  void RecordPossibleConfirmation(std::optional<uint64_t> revision);
  Status StartTask(RecoveryStep step, RunTask task, bool ignores_lost_objects);
  Status HandleRetryTime();
  bool CanProceed();
  Status MakeOverlapError() const;
  Status HandleStatuses();
  QuorumRule GetOverlapRule() const;
  Status StartAdoption();
  Status StartSync();
  Status FinishAdoption(StatusQueryResult synced);
  Status StartCompletion();
  Status RepairOrAbandonHead();
  Status HandleTask();

  // origin_proposal.cc
  std::vector<ReplicaUrls> ListAcceptors(RecoveryStep step) const;
  Status StartOffer(RecoveryStep step, const ReplicaUrls& urls);
  Status HandleCopies();
  Status PlanProposal();
  bool HoldsProposal(const NodeResponse& response) const;
  bool IsStoredOnMajority(size_t replica_count, std::span<const NodeResponse> responses) const;
  bool VerifiesProposal(size_t replica_count, std::span<const NodeResponse> responses) const;
  Status HandleVerification();
  Status CheckMajorities(RecoveryStep step) const;
  Status HandleAcknowledgements();
  Status EstablishEpoch();

  OriginState& origin_;
  RecoveryState& state_;
  Transition& transition_;
  bool is_finished_ = false;
};

}  // namespace zenith::replication
