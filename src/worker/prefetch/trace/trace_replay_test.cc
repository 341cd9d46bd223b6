#include "worker/prefetch/trace/trace_replay.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kFileBytes = 64 * kKiB;
constexpr size_t kInitialWasteCount = 168 * kMiB / kFileBytes;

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

// Returns a job that loads 40 packages of 20 directories in the order of `seed`, and skips a
// twentieth of their files.
Trace MakeVariant(uint32_t seed) {
  std::mt19937 random(seed);
  const auto list_shuffled = [&](int count) {
    std::vector<int> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random);
    return indexes;
  };
  Trace trace;
  for (const int package : list_shuffled(40)) {
    for (const int directory : list_shuffled(20)) {
      for (const int file : list_shuffled(25)) {
        if (random() % 20 == 0) continue;
        trace.steps.push_back(
            {fmt::format("{}/{}/{}", package, directory, file), kFileBytes, 0, kFileBytes});
      }
    }
  }
  return trace;
}

// In files.
struct Outcome {
  size_t miss_count = 0;  // Of those that a trace holds.
  size_t request_count = 0;
  size_t wasted_count = 0;
  size_t unreported_count = 0;
  size_t falsely_reported_count = 0;
  Trace report;
};

// Models an infinitely fast executor, and the kernel, which passes on no read of a stored unit.
class SimulatedJob {
 public:
  // With `is_cached`, all blocks are in the disk cache.
  explicit SimulatedJob(const std::vector<Trace>& traces, bool is_cached = false)
      : model_(BuildTraceSet(traces)), is_cached_(is_cached) {}

  SimulatedJob& SetDense() {
    replay_.SetDense(true);
    return *this;
  }

  Outcome Run(const Trace& job) {
    Outcome outcome;
    std::set<uint32_t> read_units;
    std::vector<uint32_t> reported_units;
    for (const ProfileStep& step : job.steps) {
      const std::optional<uint32_t> path = model_.paths().FindPath(SplitPath::FromPath(step.path));
      if (!path) continue;
      const uint32_t unit = model_.FindUnits({*path, step.kind, 0, step.length}).first;
      read_units.insert(unit);
      const bool was_prefetched = unread_units_.erase(unit) > 0;
      const auto checkpoint = checkpoint_costs_.find(unit);
      if (was_prefetched && checkpoint == checkpoint_costs_.end()) continue;
      ++outcome.request_count;
      outcome.miss_count += was_prefetched ? 0 : 1;
      was_prefetched ? budget_.Confirm(MakeCost(checkpoint->second), 0)
                     : budget_.RecordMiss(MakeCost(step.length));
      replay_.ObserveFile(*path);
      replay_.ObserveUnit(unit, reported_units);
      reported_units.push_back(unit);
      Prefetch(TraceReplay::Kind::kNearby, kNearbyLimits);
      Prefetch(TraceReplay::Kind::kOrdered, kOrderedLimits);
    }
    outcome.wasted_count = unread_units_.size();
    for (const uint32_t unit : std::set(reported_units.begin(), reported_units.end())) {
      if (read_units.erase(unit) == 0) ++outcome.falsely_reported_count;
    }
    for (const uint32_t unit : reported_units) outcome.report.steps.push_back(model_.GetStep(unit));
    outcome.unreported_count = read_units.size();
    return outcome;
  }

 private:
  WasteBudget::Cost MakeCost(uint64_t byte_count) const {
    return {.fetch_bytes = is_cached_ ? 0 : byte_count, .content_bytes = byte_count};
  }

  void Prefetch(TraceReplay::Kind kind, const WasteBudget::Limits& limits) {
    while (budget_.GetAvailableBytes(limits) > replay_.GetReservedBytes(kind, budget_)) {
      const std::vector<uint32_t> units = replay_.TakeChunk(kind);
      if (units.empty()) return;
      budget_.Spend(MakeCost(units.size() * kFileBytes));
      unread_units_.insert(units.begin(), units.end());
      checkpoint_costs_[units[random_() % units.size()]] = units.size() * kFileBytes;
    }
  }

  const TraceModel model_;
  const bool is_cached_;
  TraceReplay replay_{model_};
  WasteBudget budget_;
  std::mt19937 random_{1};
  std::set<uint32_t> unread_units_;
  std::map<uint32_t, uint64_t> checkpoint_costs_;
};

const std::vector<Trace> kPrograms = {MakeTrace({"base", "a", "b"}), MakeTrace({"base", "c", "a"}),
                                      MakeTrace({"base", "d"})};

TEST(TraceReplayTest, AKnownProgramGetsItsOwnTraceAndNoOther) {
  for (const Trace& job : kPrograms) {
    const Outcome outcome = SimulatedJob(kPrograms).Run(job);
    EXPECT_LT(outcome.miss_count, job.steps.size() / 200);
    EXPECT_LT(outcome.request_count, job.steps.size() / 10);
    EXPECT_EQ(outcome.wasted_count, 0);
    EXPECT_EQ(outcome.unreported_count, 0);
  }
}

TEST(TraceReplayTest, StaysAheadOfAJobThatReordersSkipsAndAddsParts) {
  Trace job = MakeTrace({"d", "new", "b", "base"});
  std::reverse(job.steps.begin(), job.steps.begin() + 100);
  const Outcome outcome = SimulatedJob(kPrograms).Run(job);
  EXPECT_LT(outcome.miss_count, 20);
  EXPECT_LT(outcome.wasted_count, job.steps.size() / 3);
}

TEST(TraceReplayTest, AKnownVariantIsFollowedAmongSimilarOnes) {
  const Outcome outcome =
      SimulatedJob({MakeVariant(1), MakeVariant(2), MakeVariant(3)}).Run(MakeVariant(2));
  EXPECT_LE(outcome.miss_count, 5);
  EXPECT_LT(outcome.wasted_count, 50);
  EXPECT_LT(outcome.unreported_count, 50);
}

TEST(TraceReplayTest, AJobInANewOrderMissesAboutOncePerPackage) {
  for (const uint32_t seed : {3, 4, 5}) {
    const Trace job = MakeVariant(seed);
    const Outcome outcome = SimulatedJob({MakeVariant(1), MakeVariant(2)}).Run(job);
    EXPECT_LT(outcome.miss_count, 150) << seed;
    EXPECT_LT(outcome.wasted_count, job.steps.size() / 15) << seed;
    EXPECT_LT(outcome.unreported_count, job.steps.size() / 50) << seed;
    EXPECT_LT(outcome.falsely_reported_count, job.steps.size() / 15) << seed;
  }
}

TEST(TraceReplayTest, ADenseJobInANewOrderGetsTheSmallPackagesAheadOfTheLargeOnes) {
  const auto make_job = [](uint32_t seed) {
    std::vector<int> packages(400);
    std::iota(packages.begin(), packages.end(), 0);
    std::ranges::shuffle(packages, std::mt19937(seed));
    Trace job;
    for (const int package : packages) {
      const Trace part = MakeTrace({std::to_string(package)}, package % 10 == 0 ? 400 : 8);
      job.steps.insert(job.steps.end(), part.steps.begin(), part.steps.end());
    }
    return job;
  };
  const std::vector<Trace> traces = {make_job(1), make_job(2)};
  const Outcome outcome = SimulatedJob(traces).SetDense().Run(make_job(3));
  EXPECT_LT(outcome.miss_count, SimulatedJob(traces).Run(make_job(3)).miss_count * 3 / 4);
  EXPECT_EQ(outcome.wasted_count, 0);
}

TEST(TraceReplayTest, AJobInANewOrderGetsAPackageThatItsLeaderLacks) {
  const Trace extra = MakeTrace({"extra/a", "extra/b"}, 25);
  Trace other = MakeVariant(2);
  std::erase_if(other.steps, [](const ProfileStep& step) { return step.path.starts_with('1'); });
  other.steps.insert(other.steps.end(), extra.steps.rbegin(), extra.steps.rend());
  const std::vector<Trace> traces = {MakeVariant(1), other};
  Trace job = MakeVariant(1);
  std::ranges::reverse(job.steps);
  const size_t miss_count = SimulatedJob(traces).Run(job).miss_count;
  job.steps.insert(job.steps.end(), extra.steps.begin(), extra.steps.end());
  EXPECT_LE(SimulatedJob(traces).Run(job).miss_count, miss_count + 1);
}

TEST(TraceReplayTest, AnyOrderOfTheSameFilesMissesFewOfThem) {
  const Trace variant = MakeVariant(1);
  std::map<std::string, Trace> jobs = {
      {"reversed", variant}, {"sorted", variant}, {"shuffled", variant}};
  std::ranges::reverse(jobs["reversed"].steps);
  std::ranges::sort(jobs["sorted"].steps, {}, &ProfileStep::path);
  std::ranges::shuffle(jobs["shuffled"].steps, std::mt19937(1));
  for (const size_t thread_count : {2, 8}) {
    Profile& steps = jobs[fmt::format("{} threads", thread_count)].steps;
    const size_t part_size = variant.steps.size() / thread_count;
    for (size_t index = 0; index < part_size * thread_count; ++index)
      steps.push_back(variant.steps[index % thread_count * part_size + index / thread_count]);
  }
  for (const auto& [name, job] : jobs) {
    // The bound on waste lets no predictor miss under a fifth of a shuffled job of this size.
    EXPECT_LT(SimulatedJob({variant, MakeVariant(2)}).Run(job).miss_count,
              name == "shuffled" ? job.steps.size() / 4 : 250)
        << name;
  }
}

TEST(TraceReplayTest, TheOrderedReplayContinuesAfterDistantMisses) {
  const Trace trace = MakeTrace({"a"}, 40'000);
  Trace job = trace;
  job.steps.insert(job.steps.begin(), {trace.steps.back(), trace.steps[0], trace.steps[39'000]});
  job.steps.erase(job.steps.begin() + 3);
  for (const bool is_cached : {false, true})
    EXPECT_LT(SimulatedJob({trace}, is_cached).Run(job).miss_count, 50) << is_cached;
}

TEST(TraceReplayTest, EachDistantMissReservesBudgetUpToALimit) {
  const TraceModel model(BuildTraceSet({{MakeTrace({"a"}, 20'000)}}));
  TraceReplay replay(model);
  WasteBudget budget;
  budget.Spend({.fetch_bytes = kMiB});
  for (const auto& [path, expected_mib] : {std::pair("a/0", 0),
                                           {"a/100", 0},
                                           {"a/4000", 48},
                                           {"a/8000", 96},
                                           {"a/12000", 144},
                                           {"a/16000", 144}}) {
    replay.ObserveFile(model.paths().FindPath(SplitPath::FromPath(path)).value());
    EXPECT_EQ(replay.GetReservedBytes(TraceReplay::Kind::kOrdered, budget), expected_mib * kMiB);
    EXPECT_EQ(replay.GetReservedBytes(TraceReplay::Kind::kNearby, budget), 0);
  }
}

TEST(TraceReplayTest, ThreadsThatReorderAdjacentReadsFollowTheTrace) {
  for (const size_t thread_count : {2, 8, 128}) {
    Trace job = MakeVariant(1);
    std::mt19937 random(1);
    for (size_t index = 0; index + thread_count <= job.steps.size(); index += thread_count)
      std::ranges::shuffle(std::span(job.steps).subspan(index, thread_count), random);
    EXPECT_LE(SimulatedJob({MakeVariant(1), MakeVariant(2)}).Run(job).miss_count, 5)
        << thread_count;
  }
}

TEST(TraceReplayTest, TheReportOfAJobInANewOrderPredictsItsNextRun) {
  std::vector<Trace> traces = {MakeVariant(1), MakeVariant(2)};
  const Trace job = MakeVariant(3);
  const Outcome first = SimulatedJob(traces).Run(job);
  traces.push_back(first.report);
  EXPECT_LT(SimulatedJob(traces).Run(job).miss_count, first.miss_count / 3);
}

TEST(TraceReplayTest, ASkippedCheckpointLeavesNoHoleInTheReport) {
  const Trace trace = MakeTrace({"a"}, 20'000);
  Trace job;
  for (size_t index = 0; index < trace.steps.size(); ++index) {
    if (index % 10 != 5) job.steps.push_back(trace.steps[index]);
  }
  EXPECT_LT(SimulatedJob({trace}).Run(job).unreported_count, job.steps.size() / 100);
}

TEST(TraceReplayTest, OneFileOfAnotherProgramCostsLittle) {
  Trace job = kPrograms[2];
  job.steps.resize(1000);
  for (const Trace& part : {MakeTrace({"d"}), MakeTrace({"c"}, 1)}) {
    job.steps.insert(job.steps.end(), part.steps.begin(), part.steps.end());
  }
  EXPECT_LT(SimulatedJob(kPrograms).Run(job).wasted_count, 200);
}

TEST(TraceReplayTest, OnlyReadsOfItsOwnFilesExtendTheSlowStartOfANewLeader) {
  const Trace first = MakeTrace({"shared"});
  Trace second = MakeTrace({"prologue"}, 100);
  for (size_t index = 0; index < first.steps.size(); ++index) {
    second.steps.push_back(first.steps[index]);
    second.steps.push_back({fmt::format("own/{}", index), kFileBytes, 0, kFileBytes});
  }
  const TraceModel model(BuildTraceSet({{first, second}}));
  TraceReplay replay(model);
  // Returns the number of ordered chunks that the read of `path` allows.
  const auto count_chunks_after_read = [&](const char* path) {
    std::vector<uint32_t> inferred_units;
    replay.ObserveUnit(
        model.FindPathUnits(model.paths().FindPath(SplitPath::FromPath(path)).value()).first,
        inferred_units);
    size_t chunk_count = 0;
    while (!replay.TakeChunk(TraceReplay::Kind::kOrdered).empty()) ++chunk_count;
    return chunk_count;
  };
  for (const char* path : {"shared/0", "own/0"})
    replay.ObserveFile(model.paths().FindPath(SplitPath::FromPath(path)).value());
  EXPECT_GT(count_chunks_after_read("own/0"), 0);
  EXPECT_EQ(count_chunks_after_read("shared/20"), 0);
  EXPECT_GT(count_chunks_after_read("own/40"), 0);
}

// The second trace has taken the lead, and its ordered replay has reached the slow start's limit.
// The job has read each chunk first at a file that both traces hold.
class SlowStartTest : public testing::Test {
 protected:
  static TraceSet MakeTraces() {
    const Trace first = MakeTrace({"shared"}, 5000);
    Trace second = MakeTrace({"prologue"}, 100);
    for (size_t index = 0; index < first.steps.size(); ++index) {
      second.steps.push_back(first.steps[index]);
      second.steps.push_back({fmt::format("own/{}", index), kFileBytes, 0, kFileBytes});
    }
    return BuildTraceSet({{first, second}});
  }

  void SetUp() override {
    RequestRead("shared/0");
    RequestRead("own/0");
    std::vector<uint32_t> shared_units;
    for (std::vector<uint32_t> units; !(units = TakeChunk()).empty();) {
      const auto shared_unit = std::ranges::find_if(
          units, [&](uint32_t unit) { return model_.GetStep(unit).path.starts_with("shared/"); });
      if (shared_unit != units.end()) shared_units.push_back(*shared_unit);
    }
    ASSERT_FALSE(shared_units.empty());
    for (const uint32_t unit : shared_units) replay_.ObserveHiddenRead(unit, inferred_units_);
    ASSERT_TRUE(TakeChunk().empty());
  }

  uint32_t FindUnit(std::string_view path) const {
    return model_.FindPathUnits(model_.paths().FindPath(SplitPath::FromPath(path)).value()).first;
  }
  // Returns true for a miss.
  bool RequestRead(std::string_view path) {
    replay_.ObserveFile(model_.units()[FindUnit(path)].path_index);
    return replay_.ObserveUnit(FindUnit(path), inferred_units_);
  }
  std::vector<uint32_t> TakeChunk() { return replay_.TakeChunk(TraceReplay::Kind::kOrdered); }
  // Returns the first file of `directory` that was neither predicted nor requested.
  std::string FindUnpredictedFile(std::string_view directory) const {
    const std::vector<uint32_t> taken_units = replay_.ListTakenUnits();
    for (int index = 0;; ++index) {
      std::string path = fmt::format("{}/{}", directory, index);
      if (!std::ranges::binary_search(taken_units, FindUnit(path))) return path;
    }
  }

  const TraceModel model_{MakeTraces()};
  TraceReplay replay_{model_};
  std::vector<uint32_t> inferred_units_;
};

TEST_F(SlowStartTest, ALaterRequestInAChunkExtendsIt) {
  EXPECT_FALSE(RequestRead("own/10"));
  EXPECT_FALSE(TakeChunk().empty());
}

TEST_F(SlowStartTest, ALaterReportedReadInAChunkExtendsItOnce) {
  replay_.ObserveHiddenRead(FindUnit("own/10"), inferred_units_);
  EXPECT_FALSE(TakeChunk().empty());
  while (!TakeChunk().empty()) {
  }
  replay_.ObserveHiddenRead(FindUnit("own/10"), inferred_units_);
  EXPECT_TRUE(TakeChunk().empty());
}

TEST_F(SlowStartTest, OnlyAMissOfTheLeadersOwnFileInItsOrderExtendsIt) {
  EXPECT_TRUE(RequestRead(FindUnpredictedFile("shared")));
  EXPECT_TRUE(TakeChunk().empty());
  EXPECT_TRUE(RequestRead("own/2000"));
  EXPECT_TRUE(TakeChunk().empty());
  EXPECT_TRUE(RequestRead("own/2001"));
  EXPECT_FALSE(TakeChunk().empty());
}

TEST(TraceReplayTest, ANewLeaderThatSharesMostFilesKeepsItsOrderedReplay) {
  const Trace first = MakeTrace({"base"}, 20'000);
  for (const size_t period : {3, 5, 7, 10, 13, 20, 30}) {
    Trace job = first;
    job.steps[1].path += ".own";
    for (size_t index = 3000; index < job.steps.size(); index += period)
      job.steps[index].path += ".own";
    // The job skips "prologue", so `first` leads until the job reads a file that it lacks.
    Trace second = MakeTrace({"prologue"}, 100);
    second.steps.insert(second.steps.end(), job.steps.begin(), job.steps.end());
    EXPECT_LT(SimulatedJob({first, second}).Run(job).miss_count, 100) << period;
  }
}

TEST(TraceReplayTest, AFileThatItsTraceLacksSelectsOnlyOneMoreTrace) {
  // All programs share the directory "bin", and the job's trace lacks the file "extra/0".
  const auto make_program = [](const std::string& name, int program_file_count) {
    Trace trace = MakeTrace({"base"}, 2000);
    for (int index = 0; index < program_file_count; ++index)
      trace.steps.push_back({fmt::format("bin/{}{}", name, index), kFileBytes, 0, kFileBytes});
    return trace;
  };
  std::vector<Trace> traces = {make_program("own", 20), make_program("similar", 1),
                               make_program("unrelated", 400)};
  const ProfileStep extra_step = MakeTrace({"extra"}, 1).steps.front();
  traces[1].steps.push_back(extra_step);
  Trace job = traces[0];
  job.steps.push_back(extra_step);
  job.steps.push_back({"bin/similar0", kFileBytes, 0, kFileBytes});
  EXPECT_EQ(SimulatedJob(traces).Run(job).wasted_count, 0);
}

TEST(TraceReplayTest, NamesNeedNoCheckpoint) {
  Trace trace = MakeTrace({"a"}, 100);
  for (int index = 0; index < 5000; ++index) {
    trace.steps.push_back({.path = fmt::format("include/{}", index), .kind = StepKind::kLookup});
  }
  const Trace end = MakeTrace({"z"}, 100);
  trace.steps.insert(trace.steps.end(), end.steps.begin(), end.steps.end());
  const TraceModel model(BuildTraceSet({{trace}}));
  TraceReplay replay(model);
  std::vector<uint32_t> inferred_units;
  for (const char* path : {"a/0", "a/99", "z/0"}) {
    const uint32_t path_index = model.paths().FindPath(SplitPath::FromPath(path)).value();
    replay.ObserveFile(path_index);
    replay.ObserveUnit(model.FindPathUnits(path_index).first, inferred_units);
    while (!replay.TakeChunk(TraceReplay::Kind::kOrdered).empty()) {
    }
  }
  EXPECT_EQ(std::ranges::count(inferred_units, StepKind::kLookup,
                               [&](uint32_t unit) { return model.units()[unit].kind; }),
            5000);
}

// Drives a replay by the reads that the kernel requests or reports.
class WatchedJob {
 public:
  explicit WatchedJob(const Trace& trace) : model_(BuildTraceSet({{trace}})) {}

  void RequestRead(std::string_view path) {
    replay.ObserveFile(model_.units()[FindUnit(path)].path_index);
    replay.ObserveUnit(FindUnit(path), inferred_units_);
  }
  void ReportRead(std::string_view path) {
    replay.ObserveHiddenRead(FindUnit(path), inferred_units_);
  }
  std::vector<std::string> ListInferredPaths() const {
    std::vector<std::string> paths(inferred_units_.size());
    std::ranges::transform(inferred_units_, paths.begin(),
                           [&](uint32_t unit) { return model_.GetStep(unit).path; });
    return paths;
  }

 private:
  uint32_t FindUnit(std::string_view path) const {
    return model_.FindPathUnits(model_.paths().FindPath(SplitPath::FromPath(path)).value()).first;
  }

  const TraceModel model_;
  std::vector<uint32_t> inferred_units_;

 public:
  TraceReplay replay{model_};
};

TEST(TraceReplayTest, InfersOnlyTheFilesWhoseReadsWouldNotBeReported) {
  Trace trace;
  for (const char* path : {"d/start", "d/a.h", "d/b.h", "d/c.h", "d/mapped.pcm"})
    trace.steps.push_back({path, 100, 0, 100});
  trace.steps.push_back({"d/large.h", kFileBytes, 0, kFileBytes});
  trace.steps.push_back({"d/two.so", 4 * kFileBytes, 0, 4096});
  trace.steps.push_back({"d/two.so", 4 * kFileBytes, kFileBytes, 4096});
  trace.steps.push_back({"d/first.so", kFileBytes, 0, 4096});
  WatchedJob job(trace);
  job.RequestRead("d/start");
  job.ReportRead("d/first.so");
  job.replay.TakeChunk(TraceReplay::Kind::kOrdered);
  for (const char* path : {"d/c.h", "d/a.h", "d/two.so"}) job.ReportRead(path);
  EXPECT_EQ(job.ListInferredPaths(),
            std::vector<std::string>({"d/first.so", "d/c.h", "d/large.h", "d/mapped.pcm", "d/a.h",
                                      "d/two.so", "d/two.so"}));
}

TEST(TraceReplayTest, InfersAWholeChunkIfAnotherJobMayGetTheReports) {
  WatchedJob job(MakeTrace({"a"}, 8));
  job.replay.SetShared(true);
  job.RequestRead("a/0");
  job.replay.TakeChunk(TraceReplay::Kind::kOrdered);
  job.ReportRead("a/1");
  EXPECT_EQ(job.ListInferredPaths().size(), 7);
}

TEST(TraceReplayTest, AFewJumpsMakeOnlyADenseJobUnordered) {
  for (const bool is_dense : {false, true}) {
    WatchedJob job(MakeTrace({"a"}, 20'000));
    job.replay.SetDense(is_dense);
    job.ReportRead("a/0");
    for (int index = 1; index < 10; ++index) job.RequestRead(fmt::format("a/{}", 2000 * index));
    EXPECT_EQ(job.replay.IsUnordered(), is_dense);
    WasteBudget budget;
    budget.Spend({.fetch_bytes = kMiB});
    EXPECT_EQ(job.replay.GetReservedBytes(TraceReplay::Kind::kOrdered, budget) > 0, is_dense);
  }
}

TEST(TraceReplayTest, AnUnorderedJobCanReturnToTheOrderOfItsTrace) {
  WatchedJob job(MakeTrace({"a"}, 20'000));
  for (int index = 9; index > 0; --index) job.RequestRead(fmt::format("a/{}", 2000 * index));
  EXPECT_TRUE(job.replay.IsUnordered());
  EXPECT_FALSE(job.replay.FollowsOneTrace());
  for (int index = 0; index < 100; ++index) job.RequestRead(fmt::format("a/{}", index));
  EXPECT_FALSE(job.replay.IsUnordered());
  EXPECT_TRUE(job.replay.FollowsOneTrace());
}

TEST(TraceReplayTest, ADenseJobInANewOrderInfersNoAbsentName) {
  Trace trace = MakeTrace({"a"}, 20'000);
  trace.steps.insert(trace.steps.begin() + 2, {.path = "a/1.gch", .kind = StepKind::kAbsent});
  for (const bool is_unordered : {false, true}) {
    WatchedJob job(trace);
    job.replay.SetDense(true);
    for (int index = 9; is_unordered && index > 0; --index)
      job.RequestRead(fmt::format("a/{}", 2000 * index));
    job.RequestRead("a/0");
    while (!job.replay.TakeChunk(TraceReplay::Kind::kOrdered).empty()) {
    }
    job.RequestRead("a/1");
    EXPECT_EQ(std::ranges::count(job.ListInferredPaths(), "a/1.gch"), is_unordered ? 0 : 1);
  }
}

TEST(TraceReplayTest, FalseTracesCannotDisplaceATrueOne) {
  std::vector<Trace> traces;
  for (int index = 0; index < 11; ++index) {
    traces.push_back(MakeTrace({"base", "junk"}, 300 + 10 * index));
  }
  traces.push_back(kPrograms[0]);
  const Outcome outcome = SimulatedJob(traces).Run(kPrograms[0]);
  EXPECT_LE(outcome.miss_count, traces.size());
  EXPECT_EQ(outcome.wasted_count, 0);
}

TEST(TraceReplayTest, AScanOfTheReleaseMisleadsNoProgram) {
  Trace scan = MakeTrace({"a", "b", "base", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"});
  scan.attributes.report_count = 100;
  std::vector<Trace> traces = kPrograms;
  traces.insert(traces.begin(), scan);
  for (const Trace& job : {kPrograms[1], MakeTrace({"base", "d", "b"})}) {
    const Outcome clean = SimulatedJob(kPrograms).Run(job);
    const Outcome outcome = SimulatedJob(traces).Run(job);
    EXPECT_LE(outcome.miss_count, clean.miss_count + 2);
    EXPECT_LE(outcome.wasted_count, clean.wasted_count + job.steps.size() / 20);
  }
}

TEST(TraceReplayTest, ATraceThatMixesTrueAndFalseStepsWastesABoundedAmount) {
  const Trace job = MakeTrace({"true"}, 10'000);
  const Trace junk = MakeTrace({"junk"}, 90'000);
  Trace mixed;
  for (size_t index = 0; index < junk.steps.size(); ++index) {
    if (index % 9 == 0) mixed.steps.push_back(job.steps[index / 9]);
    mixed.steps.push_back(junk.steps[index]);
  }
  EXPECT_LT(SimulatedJob({mixed}).Run(job).wasted_count, job.steps.size() + kInitialWasteCount);
}

TEST(TraceReplayTest, AJobThatExitsEarlyWastesAtMostWhatItHasRead) {
  for (const size_t read_count : {2, 1000, 5000}) {
    Trace job = MakeVariant(1);
    job.steps.resize(read_count);
    EXPECT_LT(SimulatedJob({MakeVariant(1)}).Run(job).wasted_count,
              read_count + kInitialWasteCount);
  }
}

}  // namespace
}  // namespace zenith
