// Runs the production machines under faults. cmake/replication_mutants.cmake shows that these tests
// fail if a rule is removed.
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>

#include "base/text.h"
#include "replication/testing/exploration.h"

namespace zenith::replication {
namespace {

using enum Move;

// A move that is listed several times is drawn more often.
std::vector<Move> ListMoves(std::vector<Move> moves) {
  moves.insert(moves.end(), {kPublish, kPublish, kPublish, kPublish, kRetryPublishes, kUseUpNumbers,
                             kCrash, kStop, kRestart, kRestart, kRestart, kToggleIsolation,
                             kToggleLink, kPause, kStepClock});
  return moves;
}

std::vector<Move> ListDiskMoves(std::vector<Move> moves = {}) {
  moves.insert(moves.end(), {kRestartEmpty, kRestartRestored, kRestartRolledBack, kRestartCorrupt});
  return ListMoves(std::move(moves));
}

void ExpectSafe(const ExplorationResult& result) {
  EXPECT_EQ(result.violation, "") << result.trace;
  EXPECT_GE(10 * result.confirmed_count, result.execution_count)
      << "too few publishes were confirmed";
  std::cout << result.execution_count << " executions, " << result.confirmed_count
            << " confirmations\n";
}

ExplorationResult Simulate(const Scenario& scenario, uint64_t default_seed_count = 3000) {
  const char* seed_count = std::getenv("ZENITH_SIMULATION_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return RunRandomExecutions(
      scenario, ParseUint64(seed_count ? seed_count : "").value_or(default_seed_count));
}

class SimulationSizeTest : public testing::TestWithParam<int> {};

TEST_P(SimulationSizeTest, SurvivesLostDisks) {
  ExpectSafe(Simulate({.moves = ListDiskMoves({kToggleFullDisk}), .replica_count = GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, SimulationSizeTest, testing::Values(1, 2, 3, 4, 5));

TEST(SimulationTest, SurvivesTwoOrigins) {
  ExpectSafe(Simulate({.moves = ListDiskMoves({kRestart, kRestart}), .origin_count = 2}));
}

Scenario MakeStandbyScenario(std::vector<Move> moves, int replica_count = 3) {
  moves.insert(moves.end(), {kWait, kWait, kToggleIsolation, kPublish, kPublish});
  return {.moves = ListDiskMoves(std::move(moves)),
          .replica_count = replica_count,
          .origin_count = 2,
          .has_standby = true};
}

TEST_P(SimulationSizeTest, SurvivesTakeovers) {
  ExpectSafe(Simulate(MakeStandbyScenario({kToggleFullDisk}, GetParam()), 500));
}

TEST(SimulationTest, SurvivesTakeoversWithKeyRotations) {
  ExpectSafe(Simulate(MakeStandbyScenario({kRotateKey}), 1000));
}

TEST(SimulationTest, SurvivesTakeoversWithForgedRevisions) {
  ExpectSafe(Simulate(MakeStandbyScenario({kForgeRevision}), 1000));
}

TEST(SimulationTest, StandbyIgnoresTheNextRevisionOnOneReplica) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const ExplorationResult result = RunAllExecutions(
      scenario, {.prefix = {{kForgeRevision, 2, 1}, {kWait}, {kCrash}, {kWait}, {kPublish, 1}}});
  EXPECT_EQ(result.violation, "");
  EXPECT_EQ(result.confirmed_count, 1);
}

// Returns the state after the first publish and `choices`, each of which has settled.
Simulation RunChoices(const Scenario& scenario, std::vector<Choice> choices) {
  Simulation simulation(&scenario);
  choices.insert(choices.begin(), {{kWait}, {kPublish}});
  for (const Choice& choice : choices) {
    simulation.Apply(choice);
    simulation.RunFor(1500ms);
  }
  return simulation;
}

// The successor confirms a publish with two replicas, which then lose their disks while it is down.
TEST(SimulationTest, FormerOriginWaitsForVotersOnAnyDisk) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  for (const Move restart : {kRestart, kRestartEmpty, kRestartRestored}) {
    const Simulation simulation = RunChoices(scenario, {{kCrash},
                                                        {kWait},
                                                        {kPublish, 1},
                                                        {kCrash, 4},
                                                        {kPublish, 1},
                                                        {kCrash, 1},
                                                        {kCrash, 3},
                                                        {kRestartEmpty, 2},
                                                        {kRestartEmpty, 3},
                                                        {kRestart, 4},
                                                        {kWait},
                                                        {restart},
                                                        {kWait},
                                                        {kRestart, 1},
                                                        {kWait},
                                                        {kPublish, 1}});
    EXPECT_EQ(simulation.violation(), "");
    EXPECT_EQ(simulation.GetConfirmedCount(), 4);
  }
}

// The replica that remains has missed the takeover, so only the former origin's record shows it.
TEST(SimulationTest, FormerOriginStaysAStandbyAfterARestart) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const Simulation simulation = RunChoices(scenario, {{kCrash, 4},
                                                      {kCrash},
                                                      {kWait},
                                                      {kRestart},
                                                      {kCrash},
                                                      {kPublish, 1},
                                                      {kCrash, 1},
                                                      {kCrash, 3},
                                                      {kRestartEmpty, 2},
                                                      {kRestartEmpty, 3},
                                                      {kRestart, 4},
                                                      {kWait},
                                                      {kRestart},
                                                      {kWait},
                                                      {kRestart, 1},
                                                      {kWait},
                                                      {kPublish, 1}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 3);
}

TEST(SimulationTest, FormerOriginYieldsAlthoughOneReplicaHasLostTheSuccessor) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const Simulation simulation = RunChoices(
      scenario,
      {{kCrash}, {kWait}, {kToggleLink, 1, 2}, {kWait}, {kRestart}, {kWait}, {kPublish, 1}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 2);
}

// Only the first replica can store the standby's proposal.
TEST(SimulationTest, OriginRecoversAfterAnOutageDuringATakeover) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const Simulation simulation = RunChoices(scenario, {{kToggleFullDisk, 3},
                                                      {kToggleFullDisk, 4},
                                                      {kCrash},
                                                      {kWait},
                                                      {kCrash, 1},
                                                      {kToggleFullDisk, 3},
                                                      {kToggleFullDisk, 4},
                                                      {kRestart, 2},
                                                      {kRestart, 3},
                                                      {kRestart, 4},
                                                      {kRestart, 1},
                                                      {kRestart},
                                                      {kWait},
                                                      {kPublish}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 2);
}

TEST(SimulationTest, StandbyOnAnImageOfTheOriginYieldsAndLaterTakesOver) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const Simulation simulation = RunChoices(
      scenario, {{kRestartOnImage, 1}, {kWait}, {kPublish}, {kCrash}, {kWait}, {kPublish, 1}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 3);
}

TEST(SimulationTest, ReplicasFollowAStandbyOnAnImageOfTheLostOrigin) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const Simulation simulation =
      RunChoices(scenario, {{kCrash}, {kRestartOnImage, 1}, {kWait}, {kPublish, 1}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 2);
}

// A paused replica handles the last heartbeat of the crashed process seconds after the restart.
TEST(SimulationTest, OriginDoesNotYieldToADelayedHeartbeatOfItsPreviousProcess) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  Simulation simulation = RunChoices(scenario, {{kCrash}, {kWait}});
  for (int elapsed_seconds = 0; elapsed_seconds < 8; elapsed_seconds += 2) {
    simulation.Apply({kPause, 2});
    simulation.RunFor(2s);
    if (elapsed_seconds > 0) continue;
    for (const int node : {3, 4}) simulation.Apply({kCrash, node});
    simulation.Apply({kRestart, 1});
  }
  simulation.RunFor(5s);
  for (const int node : {3, 4}) simulation.Apply({kRestart, node});
  simulation.RunFor(1min);
  EXPECT_TRUE(simulation.IsAvailable(1));
  EXPECT_EQ(simulation.violation(), "");
}

// The backup is of the former origin, so its record has no URL.
TEST(SimulationTest, ReplicasFollowASuccessorAfterItsForcedRecovery) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  const Simulation simulation = RunChoices(
      scenario,
      {{kCrash}, {kWait}, {kRestartOnImage, 1}, {kRestartForced, 1}, {kWait}, {kPublish, 1}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 2);
}

// Only the first replica has the rotation. It reaches its siblings before the next revision does.
TEST(SimulationTest, LostRotationDoesNotSpreadAfterARecovery) {
  const Scenario scenario;
  const Simulation simulation = RunChoices(scenario, {{kToggleIsolation, 2},
                                                      {kToggleIsolation, 3},
                                                      {kRotateKey},
                                                      {kToggleIsolation, 1},
                                                      {kCrash},
                                                      {kToggleIsolation, 2},
                                                      {kToggleIsolation, 3},
                                                      {kRestartEmpty},
                                                      {kToggleLink, 0, 1},
                                                      {kToggleIsolation, 1},
                                                      {kWait},
                                                      {kPublish}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 2);
}

// The second origin crashes after each step of its recovery in turn, with and without a replica.
TEST(SimulationTest, OriginResumesAfterTheFailedStartOfAnother) {
  const Scenario scenario{.origin_count = 2};
  for (const bool is_replica_down : {false, true}) {
    Simulation start = RunChoices(scenario, {{kRestart, 1}, {kCrash, 1}, {kRestart}, {kWait}});
    start.Apply({kRestart, 1});
    const MonotonicTime deadline = start.now() + 100ms;
    while (start.RunStep(deadline) && !start.IsAvailable(1)) {
      Simulation simulation = start;
      simulation.Apply({kCrash, 1});
      if (is_replica_down) simulation.Apply({kCrash, 3});
      simulation.RunFor(1min);
      ASSERT_TRUE(simulation.IsAvailable(0));
      simulation.Apply({kPublish});
      simulation.RunFor(5s);
      ASSERT_EQ(simulation.violation(), "");
      ASSERT_EQ(simulation.GetConfirmedCount(), 2);
    }
    EXPECT_TRUE(start.IsAvailable(1));
  }
}

// Replica 2 has only the successor's proposal, 3 loses the established epoch, and 4 has missed
// both.
TEST(SimulationTest, ReplacedOriginHeedsTheLastCopyOfAProposal) {
  const Scenario scenario{.origin_count = 2};
  Simulation simulation = RunChoices(scenario, {{kToggleIsolation}, {kToggleIsolation, 4}});
  simulation.Apply({kRestart, 1});
  const MonotonicTime deadline = simulation.now() + 10s;
  while (!simulation.IsAvailable(1)) ASSERT_TRUE(simulation.RunStep(deadline));
  for (const Choice& choice : std::vector<Choice>{{kToggleIsolation, 1},
                                                  {kPublish, 1},
                                                  {kCrash, 1},
                                                  {kRestartEmpty, 3},
                                                  {kToggleIsolation, 4},
                                                  {kToggleIsolation},
                                                  {kPublish},
                                                  {kWait},
                                                  {kWait}}) {
    simulation.Apply(choice);
    simulation.RunFor(1500ms);
  }
  EXPECT_EQ(simulation.violation(), "");
}

// Two replicas restart after each step of the takeover in turn, and the origin returns.
TEST(SimulationTest, PublishingResumesAfterAnInterruptedTakeover) {
  const Scenario scenario{.origin_count = 2, .has_standby = true};
  Simulation start = RunChoices(scenario, {{kCrash}});
  start.RunFor(kDefaultTakeoverTimeout - 3s);
  const MonotonicTime deadline = start.now() + kDefaultTakeoverTimeout;
  while (start.RunStep(deadline) && !start.IsAvailable(1)) {
    Simulation simulation = start;
    for (const int node : {3, 4, 0}) simulation.Apply({kRestart, node});
    simulation.RunFor(1min);
    const int origin = simulation.IsAvailable(0) ? 0 : 1;
    ASSERT_TRUE(simulation.IsAvailable(origin));
    simulation.Apply({kPublish, origin});
    simulation.RunFor(5s);
    ASSERT_EQ(simulation.violation(), "");
    ASSERT_EQ(simulation.GetConfirmedCount(), 2);
  }
  EXPECT_TRUE(start.IsAvailable(1));
}

// The replicas restart after each step of the first start in turn.
TEST(SimulationTest, NewReplicasConfirmAfterRestartsAtAnyTime) {
  const Scenario scenario;
  Simulation start(&scenario);
  const MonotonicTime deadline = start.now() + 1s;
  while (start.RunStep(deadline)) {
    Simulation simulation = start;
    for (const int node : {1, 2, 3, 1, 2, 3}) simulation.Apply({kRestart, node});
    simulation.RunFor(5s);
    ASSERT_TRUE(simulation.IsAvailable(0));
    simulation.Apply({kPublish});
    simulation.RunFor(5s);
    ASSERT_EQ(simulation.violation(), "");
    ASSERT_EQ(simulation.GetConfirmedCount(), 1);
  }
}

TEST(SimulationTest, ForcedRecoveryWaitsForAReplicaWhoseStatusItRejects) {
  const Scenario scenario;
  const Simulation simulation = RunChoices(scenario, {{kToggleLink, 1, 0},
                                                      {kToggleLink, 1, 2},
                                                      {kPublish},
                                                      {kCrash},
                                                      {kToggleLink, 1, 0},
                                                      {kToggleReplicaKey, 2},
                                                      {kToggleReplicaKey, 3},
                                                      {kRestartForced},
                                                      {kCrash, 2},
                                                      {kCrash, 3},
                                                      {kWait},
                                                      {kToggleReplicaKey, 2},
                                                      {kToggleReplicaKey, 3},
                                                      {kToggleLink, 1, 2},
                                                      {kRestart, 2},
                                                      {kRestart, 3},
                                                      {kWait},
                                                      {kPublish}});
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 3);
}

// Mirror 4 follows mirror 5, which follows replica 1. All three miss a publish.
TEST(SimulationTest, MirrorTakesNoIsolatedUpstreamForCurrent) {
  const Scenario scenario{.replica_count = 5, .first_list = 0b00111};
  std::vector<Choice> choices;
  for (const int node : {1, 4, 5}) {
    for (const int other : {0, 2, 3}) choices.push_back({kToggleLink, node, other});
  }
  choices.insert(choices.end(), {{kPublish}, {kRestart, 4}, {kWait}});
  const Simulation simulation = RunChoices(scenario, choices);
  EXPECT_EQ(simulation.violation(), "");
  EXPECT_EQ(simulation.GetConfirmedCount(), 2);
}

// Mirror 4 has only ever reached the origin.
TEST(SimulationTest, MirrorBehindAFirewallWaitsForTheOrigin) {
  const Scenario scenario{.replica_count = 4, .first_list = 0b0111};
  const Simulation simulation = RunChoices(scenario, {{kToggleLink, 4, 1},
                                                      {kToggleLink, 4, 2},
                                                      {kToggleLink, 4, 3},
                                                      {kRestartEmpty, 4},
                                                      {kWait},
                                                      {kToggleIsolation, 4},
                                                      {kPublish},
                                                      {kRestart, 4},
                                                      {kWait}});
  EXPECT_EQ(simulation.violation(), "");
}

TEST(SimulationTest, SurvivesChangesOfTheList) {
  ExpectSafe(Simulate({.moves = ListDiskMoves({kChangeList, kChangeList, kToggleFullDisk}),
                       .replica_count = 4,
                       .first_list = 0b0111}));
}

TEST(SimulationTest, SurvivesLostKeyRotation) {
  ExpectSafe(Simulate({.moves = ListDiskMoves({kRotateKey, kToggleIsolation, kToggleLink})}));
}

TEST(SimulationTest, ForcedRecoveryKeepsWhatItHasSeen) {
  ExpectSafe(Simulate({.moves = ListDiskMoves({kRestartForced, kToggleIsolation})}));
}

TEST(SimulationTest, SurvivesLostAndUnreadableObjects) {
  for (const int replica_count : {1, 3}) {
    ExpectSafe(Simulate({.moves = ListDiskMoves({kLoseObject, kToggleReadErrors}),
                         .replica_count = replica_count}));
  }
}

TEST(SimulationTest, SurvivesLostObjectOfAnOriginWithoutReplicas) {
  ExpectSafe(Simulate(
      {.moves = ListMoves({kLoseObject, kChangeList}), .replica_count = 2, .first_list = 0}));
}

TEST(SimulationTest, FailsBeyondTheFaultAssumption) {
  EXPECT_NE(
      Simulate({.moves = ListDiskMoves(), .replica_count = 1, .extra_stale_count = 1}).violation,
      "");
}

TEST(SimulationTest, DependsOnlyOnTheSeed) {
  const Scenario scenario{.moves = ListDiskMoves()};
  EXPECT_EQ(RunRandomExecutions(scenario, 20).confirmed_count,
            RunRandomExecutions(scenario, 20).confirmed_count);
}

TEST(ModelCheckTest, IsSafeAfterAnyLostDisks) {
  const Scenario scenario{
      .moves = {kPublish, kRestart, kRestartEmpty, kRestartRolledBack, kToggleIsolation}};
  ExpectSafe(RunAllExecutions(scenario, {.move_count = 5}));
}

TEST(ModelCheckTest, IsSafeIfAnyStepIsInterrupted) {
  const Scenario scenario{.moves = {kPublish, kStop, kRestart, kRestartEmpty, kToggleIsolation}};
  ExpectSafe(RunAllExecutions(scenario, {.move_count = 3, .interruption_count = 1}));
}

TEST(ModelCheckTest, IsSafeWhileTwoOriginsRun) {
  const Scenario scenario{.moves = {kPublish, kRestart, kRestartEmpty, kToggleIsolation},
                          .origin_count = 2};
  ExpectSafe(
      RunAllExecutions(scenario, {.prefix = {{kToggleIsolation}, {kRestart, 1}}, .move_count = 5}));
}

// The first origin and the first replica have missed the second origin's start.
TEST(ModelCheckTest, IsSafeIfASnapshotLacksTheSuccessor) {
  const Scenario scenario{.moves = {kPublish, kRestartRolledBack, kToggleIsolation},
                          .origin_count = 2};
  ExpectSafe(RunAllExecutions(scenario, {.prefix = {{kToggleIsolation},
                                                    {kToggleIsolation, 2},
                                                    {kRestart, 1},
                                                    {kPublish, 1},
                                                    {kToggleIsolation, 1},
                                                    {kToggleIsolation, 4}},
                                         .move_count = 4}));
}

// The origin and the first replica have missed the takeover.
TEST(ModelCheckTest, IsSafeAfterATakeover) {
  const Scenario scenario{
      .moves = {kPublish, kRestart, kRestartRolledBack, kToggleIsolation, kWait},
      .origin_count = 2,
      .has_standby = true};
  ExpectSafe(RunAllExecutions(
      scenario, {.prefix = {{kToggleIsolation}, {kToggleIsolation, 2}, {kWait}, {kPublish, 1}},
                 .move_count = 4}));
}

// The first replica has an unconfirmed rotation, and the others are cut off.
TEST(ModelCheckTest, IsSafeIfARotationIsLost) {
  const Scenario scenario{.moves = {kPublish, kRestart, kRestartEmpty, kToggleIsolation}};
  ExpectSafe(RunAllExecutions(scenario, {.prefix = {{kToggleIsolation, 2},
                                                    {kToggleIsolation, 3},
                                                    {kRotateKey},
                                                    {kToggleIsolation, 1},
                                                    {kCrash},
                                                    {kToggleIsolation, 2},
                                                    {kToggleIsolation, 3}},
                                         .move_count = 5}));
}

}  // namespace
}  // namespace zenith::replication
