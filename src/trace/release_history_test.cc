#include "trace/release_history.h"

#include <gmock/gmock.h>

#include <random>

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr int64_t kHourSeconds = 3600;
constexpr int64_t kLifetimeSeconds = 720 * kHourSeconds;
constexpr int kSlotCount = ReleaseHistory::kMaxTraceCount;

// Reads the files with the numbers from `begin` to `end`.
Trace MakeTrace(int begin, int end, int64_t unix_seconds = 0, bool is_exact = true) {
  Trace trace{.attributes = {1, unix_seconds, is_exact}};
  for (int index = begin; index < end; ++index) {
    trace.steps.push_back({std::to_string(index), 1, 0, 1});
  }
  return trace;
}

Trace Shuffle(Trace trace, int seed = 1) {
  std::ranges::shuffle(trace.steps, std::mt19937(seed));
  return trace;
}

// Lists the release, and then reads `file_count` files in no order.
Trace MakeScan(int file_count) {
  Trace trace = Shuffle(MakeTrace(0, file_count));
  trace.steps.insert(trace.steps.begin(), {.kind = StepKind::kListing});
  return trace;
}

// Finds file 0 in the page cache, and reads only the files from `begin` to `end`.
Trace MakeWarmRun(int begin, int end) {
  Trace trace = MakeTrace(begin, end);
  trace.steps.insert(trace.steps.begin(), {.path = "0", .kind = StepKind::kLookup});
  return trace;
}

Trace MakeProgram(int program, int64_t unix_seconds = 0) {
  return MakeTrace(10 * program, 10 * program + 10, unix_seconds);
}

TraceSet MakeSet(const std::vector<Trace>& traces) { return BuildTraceSet(traces); }

class ReleaseHistoryTest : public testing::Test {
 protected:
  ReleaseHistory::ReportResult AddReport(const Trace& trace,
                                         std::optional<uint64_t> earlier_trace_id = std::nullopt) {
    return history_.AddReport(MakeSet({trace}), earlier_trace_id);
  }

  std::vector<Trace> ListTraces() const {
    const TraceSet set = history_.ListTraces();
    std::vector<Trace> traces;
    traces.reserve(set.traces.size());
    for (size_t index = 0; index < set.traces.size(); ++index)
      traces.push_back(ExpandTrace(set, index));
    return traces;
  }

  // Returns the step count and the report count of each trace.
  std::vector<std::pair<size_t, uint32_t>> ListCounts() const {
    std::vector<std::pair<size_t, uint32_t>> counts;
    for (const Trace& trace : ListTraces()) {
      counts.emplace_back(trace.steps.size(), trace.attributes.report_count);
    }
    return counts;
  }

  bool HasTrace(const Trace& expected) const {
    return std::ranges::count(ListTraces(), expected.steps, &Trace::steps) > 0;
  }

  void AddReports(const Trace& trace, int report_count) {
    for (int count = 0; count < report_count; ++count) AddReport(trace);
  }

  ReleaseHistory history_{kLifetimeSeconds, {}, {}};
};

TEST_F(ReleaseHistoryTest, ACompleteReportReplacesATruncatedOneAndGetsItsLaterVotes) {
  const auto make_truncated_trace = [](int begin, int end) {
    Trace trace = MakeTrace(begin, end, 0, /*is_exact=*/false);
    trace.attributes.is_truncated = true;
    return trace;
  };
  AddReport(make_truncated_trace(0, 200));
  EXPECT_TRUE(AddReport(MakeTrace(0, 300, 0, /*is_exact=*/false)).has_changed_steps);
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(300, 2)));
  EXPECT_FALSE(AddReport(make_truncated_trace(0, 220)).has_changed_steps);
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(300, 3)));
  // This is a smaller program.
  AddReport(make_truncated_trace(0, 100));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(300, 3), Pair(100, 1)));
}

TEST_F(ReleaseHistoryTest, CountsRepeatedAndPartialReportsAsVotes) {
  AddReport(MakeTrace(0, 200));
  AddReport(MakeTrace(0, 201, 0, /*is_exact=*/false));
  AddReport(MakeTrace(150, 200));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(200, 3)));
}

TEST_F(ReleaseHistoryTest, KeepsSmallerAndLargerProgramsApart) {
  for (const int end : {100, 50, 110, 50}) AddReport(MakeTrace(0, end));
  history_.SortTraces();
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(50, 2), Pair(100, 1), Pair(110, 1)));
}

TEST_F(ReleaseHistoryTest, KeepsOneTraceForProgramsThatDifferInFewFiles) {
  for (const int end : {9, 12, 17, 17, 10}) AddReport(MakeTrace(0, end));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(17, 5)));
}

TEST_F(ReleaseHistoryTest, IgnoresTheCountThatAReportClaims) {
  Trace report = MakeTrace(0, 10);
  report.attributes.report_count = 1'000'000;
  AddReport(report);
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(10, 1)));
}

TEST_F(ReleaseHistoryTest, ReplacesInheritedByInexactAndInexactByExact) {
  history_.AddInheritedTraces(MakeSet({MakeTrace(0, 100)}));
  AddReport(MakeTrace(0, 110, 0, /*is_exact=*/false));
  AddReport(MakeTrace(0, 105, 0, /*is_exact=*/false));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(110, 3)));
  AddReport(MakeTrace(0, 104));
  AddReport(MakeTrace(0, 100));
  history_.AddInheritedTraces(MakeSet({MakeTrace(0, 100)}));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(104, 5)));
}

TEST_F(ReleaseHistoryTest, ReplacesAnInexactTraceByAReportWithManyMoreNames) {
  const auto make_report = [](int name_count) {
    Trace trace = MakeTrace(0, 100, 0, /*is_exact=*/false);
    for (int index = 0; index < name_count; ++index)
      trace.steps.push_back({.path = fmt::format("{}.gch", index), .kind = StepKind::kAbsent});
    return trace;
  };
  for (const int name_count : {0, 2000, 2500, 0}) AddReport(make_report(name_count));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(2100, 4)));
}

TEST_F(ReleaseHistoryTest, KeepsAnInheritedTraceThatAReportTruncatesOrPads) {
  history_.AddInheritedTraces(MakeSet({MakeTrace(0, 100)}));
  AddReport(MakeTrace(0, 80));
  AddReport(MakeTrace(0, 300));
  EXPECT_TRUE(HasTrace(MakeTrace(0, 100)));
}

TEST_F(ReleaseHistoryTest, DoesNotStoreASingleScan) {
  EXPECT_TRUE(AddReport(MakeScan(3000)).is_candidate);
  EXPECT_TRUE(AddReport(MakeTrace(1000, 3000)).is_candidate);
  EXPECT_THAT(ListCounts(), ElementsAre());
}

TEST_F(ReleaseHistoryTest, DoesNotConfirmALargeTraceByAScan) {
  AddReport(Shuffle(MakeTrace(0, 2950)));
  AddReport(MakeScan(3000));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(2950, 1)));
}

TEST_F(ReleaseHistoryTest, DropsAScanWithTheReportsOfJobsThatReplayedIt) {
  AddReports(MakeScan(3000), 2);
  EXPECT_TRUE(HasTrace(MakeScan(3000)));
  AddReports(MakeTrace(2000, 2130, 0, /*is_exact=*/false), 3);
  EXPECT_THAT(ListCounts(), ElementsAre());
  AddReport(MakeTrace(2000, 2100));
  AddReport(MakeTrace(0, 10, kHourSeconds, /*is_exact=*/false));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(100, 1), Pair(10, 1)));
}

TEST_F(ReleaseHistoryTest, KeepsARecurringScanOnlyAsTheMainJob) {
  AddReports(MakeTrace(2000, 2100), 10);
  for (int count = 0; count < 10; ++count) {
    EXPECT_FALSE(AddReport(MakeScan(3000)).has_changed_steps);
  }
  AddReport(MakeScan(3000));
  EXPECT_TRUE(HasTrace(MakeScan(3000)));
}

TEST_F(ReleaseHistoryTest, KeepsALargeProgramThatListsItsDirectories) {
  AddReports(MakeTrace(0, 10), 20);
  Trace program = MakeScan(2000);
  for (int index = 0; index < 200; ++index) {
    program.steps.push_back({.path = fmt::format("{}.so", index), .kind = StepKind::kAbsent});
  }
  AddReport(program);
  EXPECT_TRUE(HasTrace(program));
}

TEST_F(ReleaseHistoryTest, GivesAProgramInsideALargerTraceItsOwn) {
  AddReports(Shuffle(MakeTrace(0, 3000)), 5);
  AddReport(MakeTrace(2000, 2100));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(3000, 5)));
  AddReport(MakeTrace(2000, 2100));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(3000, 5), Pair(100, 2)));
}

TEST_F(ReleaseHistoryTest, StoresNoRecurringReportOfAWarmWorker) {
  AddReports(MakeTrace(0, 400), 2);
  AddReports(MakeWarmRun(100, 150), 10);
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(400, 12)));
}

TEST_F(ReleaseHistoryTest, NeitherInheritsNorCorrectsByTheReportOfAWarmWorker) {
  Trace confirmed = MakeTrace(0, 400);
  confirmed.attributes.report_count = 2;
  history_.AddInheritedTraces(MakeSet({MakeWarmRun(300, 410), confirmed}));
  AddReport(MakeWarmRun(50, 400));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(400, 3)));
}

TEST_F(ReleaseHistoryTest, DoesNotConfirmATraceThatOnlyContainsAReport) {
  AddReport(MakeTrace(0, 300));
  AddReport(MakeTrace(100, 200));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(300, 1), Pair(100, 1)));
}

TEST_F(ReleaseHistoryTest, AdmitsALargeTraceOnlyAtItsSecondReport) {
  const auto make_large_trace = [](int seed) {
    // Half of the pages of each file.
    Trace trace;
    for (int file = 0; file < 8000; ++file) {
      for (uint64_t offset = 0; offset < 32 * kKiB; offset += 4 * kKiB) {
        trace.steps.push_back({std::to_string(file), 32 * kKiB, offset, 4 * kKiB});
      }
    }
    trace = Shuffle(trace, seed);
    trace.steps.resize(32'000);
    return trace;
  };
  AddReport(make_large_trace(0));
  AddReports(MakeTrace(0, 400), 2);
  for (int seed = 1; seed <= 6; ++seed) AddReport(make_large_trace(seed));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(400, 2)));
  AddReport(make_large_trace(3));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(400, 2), Pair(32'000, 2)));
}

TEST_F(ReleaseHistoryTest, DropsALargeTraceThatPredictsNoneOfManyJobs) {
  AddReports(MakeTrace(0, 100), 2);
  AddReport(MakeTrace(0, 400));
  AddReport(MakeTrace(0, 150));
  EXPECT_EQ(ListCounts().size(), 3);
  AddReports(MakeTrace(0, 100), 40);
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(100, 42), Pair(150, 1)));
}

TEST_F(ReleaseHistoryTest, DoesNotConfirmACandidateByTheSameJob) {
  AddReports(MakeTrace(0, 400), 2);
  const Trace large = Shuffle(MakeTrace(0, 20'000));
  const auto result = AddReport(large);
  EXPECT_TRUE(AddReport(large, result.trace_id).is_candidate);
}

TEST_F(ReleaseHistoryTest, MergesATraceIntoAConfirmedOneWithoutItsHoles) {
  AddReports(MakeTrace(0, 95, 0, /*is_exact=*/false), 5);
  AddReport(MakeTrace(0, 100, 0, /*is_exact=*/false));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(95, 5), Pair(100, 1)));
  AddReport(MakeTrace(0, 100, 0, /*is_exact=*/false));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(100, 7)));
}

TEST_F(ReleaseHistoryTest, LetsPopularProgramsDisplaceOldOnesWithinAnHour) {
  for (int program = 0; program < kSlotCount; ++program) AddReports(MakeProgram(program), 200);
  // Program 109 is the most popular. A proxy forwards one report per minute of each program.
  for (int minute = 1; minute <= 60; ++minute) {
    for (int rank = 1; rank <= 110; ++rank) {
      if (minute % rank == 0) AddReport(MakeProgram(110 - rank, 60 * minute));
    }
  }
  EXPECT_EQ(history_.ListRecords().size(), kSlotCount);
  for (int rank = 1; rank <= 16; ++rank) EXPECT_TRUE(HasTrace(MakeProgram(110 - rank))) << rank;
}

TEST_F(ReleaseHistoryTest, LetsSingleReportsEvictOnlyIdleTraces) {
  for (int program = 0; program < 1000; ++program) {
    AddReport(MakeProgram(program, program < kSlotCount ? 0 : 24 * kHourSeconds));
  }
  for (int program = 0; program < kSlotCount; ++program)
    EXPECT_TRUE(HasTrace(MakeProgram(program)));
  for (int program = 1000; program < 1012; ++program) {
    AddReport(MakeProgram(program, kLifetimeSeconds / 4));
  }
  EXPECT_FALSE(HasTrace(MakeProgram(0)));
  history_.RemoveExpiredTraces(kLifetimeSeconds + 2);
  EXPECT_EQ(history_.ListRecords().size(), 12);
}

TEST_F(ReleaseHistoryTest, LetsNewVersionsOfAJobEvictItsOldOnes) {
  AddReport(MakeProgram(1000));
  for (int version = 0; version < 100; ++version) {
    const Trace trace = MakeTrace(10 * version, 10 * version + 100, version);
    AddReport(trace);
    EXPECT_TRUE(HasTrace(trace)) << version;
  }
  EXPECT_TRUE(HasTrace(MakeProgram(1000)));
}

TEST_F(ReleaseHistoryTest, LetsNewReportsEvictTheOldestSingleInexactOne) {
  AddReports(MakeProgram(1000), 2);
  const auto make_report = [](int program) {
    return MakeTrace(10 * program, 10 * program + 10, 0, /*is_exact=*/false);
  };
  for (int program = 0; program < kSlotCount; ++program) AddReport(make_report(program));
  EXPECT_FALSE(HasTrace(make_report(0)));
  EXPECT_TRUE(HasTrace(make_report(kSlotCount - 1)));
  EXPECT_TRUE(HasTrace(MakeProgram(1000)));
}

TEST_F(ReleaseHistoryTest, StoresAWarmRunOnlyIfItHasUnknownFiles) {
  AddReport(MakeTrace(0, 100));
  AddReport(MakeTrace(100, 200));
  EXPECT_TRUE(AddReport(MakeWarmRun(50, 150)).is_candidate);
  EXPECT_FALSE(AddReport(MakeWarmRun(150, 250)).is_candidate);
}

TEST_F(ReleaseHistoryTest, KeepsAReportedTraceOnlyBesideAnUpgradeThatDiffersMuch) {
  AddReports(MakeTrace(0, 100), 2);
  AddReports(MakeTrace(1000, 1100), 2);
  history_.UpgradeTraces(MakeSet({MakeTrace(10, 110), MakeTrace(2000, 2100)}), 0);
  history_.UpgradeTraces(
      MakeSet({MakeTrace(20, 120), MakeTrace(3000, 3100), MakeTrace(1000, 1100)}), 0);
  EXPECT_EQ(history_.ListRecords().size(), 3);
  for (const int begin : {20, 1000, 3000}) EXPECT_TRUE(HasTrace(MakeTrace(begin, begin + 100)));
}

TEST_F(ReleaseHistoryTest, DoesNotReplaceASlightlyUpgradedTraceByAReportWithHoles) {
  AddReport(MakeTrace(0, 100));
  history_.UpgradeTraces(MakeSet({MakeTrace(10, 110, 0, /*is_exact=*/false)}), 0);
  AddReport(MakeTrace(10, 100, 0, /*is_exact=*/false));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(100, 2)));
}

TEST_F(ReleaseHistoryTest, TakesFewBytesPerStep) {
  AddReport(Shuffle(MakeTrace(0, 10'000)));
  EXPECT_LT(history_.EstimateMemoryBytes(), 30 * 10'000);
}

}  // namespace
}  // namespace zenith
