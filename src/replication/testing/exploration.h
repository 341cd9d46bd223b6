// Two ways to search the executions of a Simulation for a violation.
#pragma once

#include "replication/testing/simulation.h"

namespace zenith::replication {

struct ExplorationResult {
  std::string violation;  // Empty if there is none.
  std::string trace;
  size_t execution_count = 0;
  size_t confirmed_count = 0;  // Over all executions, without the publish that each begins with.
};

// Runs one random execution per seed below `seed_count`. Moves happen at any step.
ExplorationResult RunRandomExecutions(const Scenario& scenario, uint64_t seed_count);

struct ExplorationBounds {
  std::vector<Choice> prefix;  // The first moves of every execution.
  int move_count = 0;
  // How many of the moves may interrupt the protocol at any of its steps. The others happen once it
  // has settled.
  int interruption_count = 0;
};

// A model checker. Runs every execution within `bounds`, but continues only once from each settled
// state with the same fingerprint.
ExplorationResult RunAllExecutions(const Scenario& scenario, const ExplorationBounds& bounds);

}  // namespace zenith::replication
