#include "worker/prefetch/trace/trace_replay.h"

#include <gtest/gtest.h>

#include <set>

namespace zenith {
namespace {

constexpr uint64_t kFileBytes = 64 * kKiB;

// Returns a trace that reads `file_count` files of each directory.
Trace MakeTrace(const std::vector<std::string>& directories, int file_count = 1000) {
  Trace trace;
  for (const std::string& directory : directories) {
    for (int index = 0; index < file_count; ++index) {
      trace.steps.push_back({fmt::format("{}/{}", directory, index), kFileBytes, 0, kFileBytes});
    }
  }
  return trace;
}

// Models the kernel, which passes on no read of a stored unit.
class SimulatedMount {
 public:
  // In units.
  struct Outcome {
    size_t miss_count = 0;
    size_t request_count = 0;
    size_t wasted_count = 0;
    size_t recorded_count = 0;
  };

  explicit SimulatedMount(const std::vector<Trace>& traces) : model_(BuildTraceSet(traces)) {}

  Outcome RunJob(const Trace& job) {
    TraceReplay replay(model_, resident_, /*seed=*/1);
    Outcome outcome;
    std::set<uint32_t> unread;
    std::set<uint32_t> recorded;
    for (const ProfileStep& step : job.steps) {
      const std::optional<uint32_t> path = model_.FindPath(step.path);
      if (!path) continue;
      const uint32_t unit = model_.FindUnits({*path, step.kind, 0, step.length}).first;
      const bool was_prefetched = unread.erase(unit) > 0;
      if (!stored_units_.insert(unit).second) continue;
      ++outcome.request_count;
      outcome.miss_count += was_prefetched ? 0 : 1;
      ReplayPlan plan;
      replay.ObserveUnit(unit, /*is_site_cold=*/false, plan);
      recorded.insert(unit);
      recorded.insert(plan.inferred.begin(), plan.inferred.end());
      for (const ReplayPlan::Item& item : plan.requested) {
        unread.insert(item.unit);
        if (!item.is_checkpoint) stored_units_.insert(item.unit);
      }
    }
    outcome.wasted_count = unread.size();
    outcome.recorded_count = recorded.size();
    return outcome;
  }

  void EvictEverything() { stored_units_.clear(); }

 private:
  const TraceModel model_;
  ResidentUnits resident_;
  std::set<uint32_t> stored_units_;
};

const std::vector<Trace> kPrograms = {MakeTrace({"base", "a", "b"}), MakeTrace({"base", "c", "a"}),
                                      MakeTrace({"base", "d"})};

TEST(TraceReplayTest, AKnownProgramGetsItsOwnTraceAndNoOther) {
  for (const Trace& job : kPrograms) {
    const auto outcome = SimulatedMount(kPrograms).RunJob(job);
    EXPECT_LT(outcome.miss_count, job.steps.size() / 200);
    EXPECT_LT(outcome.request_count, job.steps.size() / 10);
    EXPECT_EQ(outcome.wasted_count, 0);
    EXPECT_EQ(outcome.recorded_count, job.steps.size());
  }
}

TEST(TraceReplayTest, StaysAheadOfAJobThatReordersSkipsAndAddsParts) {
  Trace job = MakeTrace({"d", "new", "b", "base"});
  std::reverse(job.steps.begin(), job.steps.begin() + 100);
  const auto outcome = SimulatedMount(kPrograms).RunJob(job);
  EXPECT_LT(outcome.miss_count, 20);
  EXPECT_LT(outcome.wasted_count, job.steps.size() / 3);
}

TEST(TraceReplayTest, FalseTracesCannotDisplaceATrueOne) {
  std::vector<Trace> traces;
  for (int index = 0; index < 11; ++index) {
    traces.push_back(MakeTrace({"base", "junk"}, 300 + 10 * index));
  }
  traces.push_back(kPrograms[0]);
  const auto outcome = SimulatedMount(traces).RunJob(kPrograms[0]);
  EXPECT_LE(outcome.miss_count, traces.size());
  EXPECT_EQ(outcome.wasted_count, 0);
}

TEST(TraceReplayTest, ATraceThatMixesTrueAndFalseStepsWastesABoundedAmount) {
  const Trace job = MakeTrace({"true"}, 10'000);
  const Trace junk = MakeTrace({"junk"}, 90'000);
  Trace mixed;
  for (size_t index = 0; index < junk.steps.size(); ++index) {
    if (index % 9 == 0) mixed.steps.push_back(job.steps[index / 9]);
    mixed.steps.push_back(junk.steps[index]);
  }
  EXPECT_LT(SimulatedMount({mixed}).RunJob(job).wasted_count, job.steps.size() / 5);
}

TEST(TraceReplayTest, LaterJobsOfAMountAreReplayedWhetherOrNotThePageCacheIsWarm) {
  SimulatedMount mount(kPrograms);
  mount.RunJob(kPrograms[1]);
  EXPECT_LE(mount.RunJob(kPrograms[0]).miss_count, 3);
  mount.EvictEverything();
  EXPECT_LT(mount.RunJob(kPrograms[0]).miss_count, 100);
}

}  // namespace
}  // namespace zenith
