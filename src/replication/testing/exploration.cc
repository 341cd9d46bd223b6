#include "replication/testing/exploration.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

namespace zenith::replication {
namespace {

constexpr int kRandomMoveCount = 40;
constexpr std::array kOriginFaults = {Move::kCrash, Move::kPause, Move::kToggleIsolation};
// Longer than the interval between two polls of an idle replica.
constexpr Duration kSettlingTime = 1500ms;
// The steps that a move causes directly happen within this time.
constexpr Duration kInterruptionTime = 30ms;

// Returns false after a violation.
bool RecordExecution(const Simulation& simulation, ExplorationResult& result) {
  ++result.execution_count;
  result.confirmed_count += simulation.GetConfirmedCount() - 1;
  if (simulation.violation().empty()) return true;
  result.violation = simulation.violation();
  result.trace = simulation.FormatTrace();
  return false;
}

// Returns the state right after the last of `prefix`, which follows one confirmed publish.
Simulation RunPrefix(const Scenario& scenario, const std::vector<Choice>& prefix) {
  Simulation simulation(&scenario);
  simulation.RunFor(kSettlingTime);
  simulation.Apply({Move::kPublish});
  simulation.RunFor(kSettlingTime);
  for (const Choice& choice : prefix) {
    simulation.RunFor(kSettlingTime);
    simulation.Apply(choice);
  }
  return simulation;
}

class Explorer {
 public:
  // `simulation` has just made a move.
  void Continue(Simulation simulation, int move_count, int interruption_count) {
    const MonotonicTime start_time = simulation.now();
    while (move_count > 0 && interruption_count > 0 && result_.violation.empty() &&
           simulation.RunStep(start_time + kInterruptionTime)) {
      MakeEachMove(simulation, move_count, interruption_count - 1);
    }
    if (!result_.violation.empty()) return;
    simulation.RunFor(kSettlingTime);
    if (!RecordExecution(simulation, result_)) return;
    int& explored_count =
        explored_move_counts_[{simulation.ComputeFingerprint(), interruption_count}];
    if (explored_count >= move_count) return;
    explored_count = move_count;
    MakeEachMove(simulation, move_count, interruption_count);
  }

  const ExplorationResult& result() const { return result_; }

 private:
  void MakeEachMove(const Simulation& simulation, int move_count, int interruption_count) {
    for (const Choice& choice : simulation.ListChoices()) {
      if (!result_.violation.empty()) return;
      Simulation branch = simulation;
      branch.Apply(choice);
      Continue(std::move(branch), move_count - 1, interruption_count);
    }
  }

  absl::flat_hash_map<std::pair<uint64_t, int>, int> explored_move_counts_;
  ExplorationResult result_;
};

// Each kind of move is as likely as its share of `scenario.moves`, whatever its number of targets.
void MakeRandomMove(Simulation& simulation, const Scenario& scenario, std::mt19937_64& random) {
  const Move move = scenario.moves[random() % scenario.moves.size()];
  std::vector<Choice> choices = simulation.ListChoices();
  std::erase_if(choices, [&](const Choice& choice) { return choice.move != move; });
  if (!choices.empty()) simulation.Apply(choices[random() % choices.size()]);
}

}  // namespace

ExplorationResult RunRandomExecutions(const Scenario& scenario, uint64_t seed_count) {
  const Simulation first_state = RunPrefix(scenario, {});
  ExplorationResult result;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    std::mt19937_64 random(seed);
    Simulation simulation = first_state;
    simulation.SetSeed(seed);
    for (int count = 0; count < kRandomMoveCount; ++count) {
      MakeRandomMove(simulation, scenario, random);
      // Faults must also end, or most executions would confirm nothing.
      if (random() % 8 == 0) simulation.EndFaults();
      const Duration max_duration = random() % 2 == 0 ? 200ms : 3000ms;
      simulation.RunFor(1ms * (random() % (max_duration / 1ms)));
    }
    simulation.CheckProgress(kOriginFaults[seed % kOriginFaults.size()]);
    if (RecordExecution(simulation, result)) continue;
    result.trace.insert(0, fmt::format("seed {}\n", seed));
    break;
  }
  return result;
}

ExplorationResult RunAllExecutions(const Scenario& scenario, const ExplorationBounds& bounds) {
  Explorer explorer;
  explorer.Continue(RunPrefix(scenario, bounds.prefix), bounds.move_count,
                    bounds.interruption_count);
  return explorer.result();
}

}  // namespace zenith::replication
