// Explores every interleaving of the replication protocol within small bounds, on the production
// rules of epoch.h, and shows that removing any one rule breaks a property.
#include "replication/testing/protocol_model.h"

#include <gtest/gtest.h>

#include <iostream>

namespace zenith {
namespace {

constexpr ModelBounds kLostRotation{
    .start_count = 3, .disk_loss_count = 2, .reserved_count = 1, .has_rotation = true};
constexpr ModelBounds kThreeReplicas{.replica_count = 3, .start_count = 3, .disk_loss_count = 2};
constexpr ModelBounds kTwoOrigins{.replica_count = 3, .origin_count = 2, .start_count = 2};
constexpr ModelBounds kAddedReplica{
    .replica_count = 1, .start_count = 2, .disk_loss_count = 2, .unreplicated_count = 2};

void ExpectSafe(const ModelBounds& bounds) {
  const ModelResult result = ExploreProtocol(bounds, Weakening::kNone);
  EXPECT_EQ(result.violation, Violation::kNone) << result.trace;
  EXPECT_EQ(result.max_confirmed_count, bounds.publish_count) << "the model made no progress";
  std::cout << result.state_count << " states\n";
}

Violation FindViolation(const ModelBounds& bounds, Weakening weakening) {
  return ExploreProtocol(bounds, weakening).violation;
}

TEST(ProtocolModelTest, IsSafeWithOneReplica) {
  ExpectSafe({.replica_count = 1, .start_count = 3, .disk_loss_count = 3, .extension_count = 1});
}

TEST(ProtocolModelTest, IsSafeWithTwoReplicas) {
  ExpectSafe({.replica_count = 2, .start_count = 3, .disk_loss_count = 2});
}

TEST(ProtocolModelTest, IsSafeWithThreeReplicas) {
  ExpectSafe({.replica_count = 3, .start_count = 2, .disk_loss_count = 3, .extension_count = 1});
}

TEST(ProtocolModelTest, IsSafeWithThreeReplicasOverThreeStarts) {
  ExpectSafe({.replica_count = 3, .start_count = 3, .disk_loss_count = 2, .reserved_count = 1});
}

TEST(ProtocolModelTest, IsSafeWithFourReplicas) {
  ExpectSafe({.replica_count = 4, .start_count = 2, .publish_count = 1, .disk_loss_count = 2});
}

TEST(ProtocolModelTest, IsSafeWhileTwoOriginsRun) {
  ModelBounds bounds = kTwoOrigins;
  bounds.extension_count = 1;
  ExpectSafe(bounds);
}

TEST(ProtocolModelTest, IsSafeIfOriginHadNoReplicas) { ExpectSafe(kAddedReplica); }

TEST(ProtocolModelTest, ReusesRevisionNumberIfRestoredOriginTrustsItsFirstReplica) {
  EXPECT_EQ(FindViolation(kAddedReplica, Weakening::kRestoreWithoutNextRevision),
            Violation::kReusedRevision);
}

TEST(ProtocolModelTest, ReusesRevisionNumberWithoutReservation) {
  EXPECT_EQ(FindViolation(kThreeReplicas, Weakening::kNoReservation), Violation::kReusedRevision);
}

TEST(ProtocolModelTest, ReusesRevisionNumberIfEpochLacksMajority) {
  EXPECT_EQ(FindViolation(kThreeReplicas, Weakening::kSmallEpochQuorum),
            Violation::kReusedRevision);
}

TEST(ProtocolModelTest, ReusesRevisionNumberIfAnyClosedEpochCounts) {
  EXPECT_EQ(FindViolation(kThreeReplicas, Weakening::kAnyClosedEpoch), Violation::kReusedRevision);
}

TEST(ProtocolModelTest, ReusesRevisionNumberIfReplicasAcceptAnyHigherLimit) {
  EXPECT_EQ(FindViolation(kTwoOrigins, Weakening::kAcceptAnyHigherLimit),
            Violation::kReusedRevision);
}

TEST(ProtocolModelTest, LosesPublishIfTooFewReplicasConfirm) {
  EXPECT_EQ(FindViolation(kThreeReplicas, Weakening::kSmallConfirmationQuorum),
            Violation::kLostPublish);
}

TEST(ProtocolModelTest, LosesPublishIfReplicasVoteBeforeCatchingUp) {
  EXPECT_EQ(FindViolation(kThreeReplicas, Weakening::kAdmitBeforeCatchUp), Violation::kLostPublish);
}

TEST(ProtocolModelTest, LosesPublishIfRecoveredHeadIsAlwaysConfirmable) {
  EXPECT_EQ(FindViolation(kThreeReplicas, Weakening::kConfirmAnyHead), Violation::kLostPublish);
}

TEST(ProtocolModelTest, LosesPublishIfConfirmationIgnoresEpoch) {
  EXPECT_EQ(FindViolation(kTwoOrigins, Weakening::kConfirmWithoutEpoch), Violation::kLostPublish);
}

TEST(ProtocolModelTest, FailsIfRecoveryAcceptsMinority) {
  EXPECT_NE(FindViolation(kThreeReplicas, Weakening::kSmallQueryQuorum), Violation::kNone);
}

TEST(ProtocolModelTest, FailsIfRestartedReplicasCountAsVoters) {
  EXPECT_NE(FindViolation(kThreeReplicas, Weakening::kRestartedReplicasVote), Violation::kNone);
}

TEST(ProtocolModelTest, IsSafeIfRotationIsLost) { ExpectSafe(kLostRotation); }

TEST(ProtocolModelTest, LosesPublishIfLostRotationVoidsLaterEpoch) {
  EXPECT_EQ(FindViolation(kLostRotation, Weakening::kLostRotationVoids), Violation::kLostPublish);
}

TEST(ProtocolModelTest, FailsBeyondFaultAssumption) {
  const ModelBounds bounds{.replica_count = 3, .start_count = 2, .disk_loss_count = 3};
  EXPECT_NE(FindViolation(bounds, Weakening::kOneMoreStaleNode), Violation::kNone);
}

}  // namespace
}  // namespace zenith
