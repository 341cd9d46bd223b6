#include "trace/release_history.h"

#include <gmock/gmock.h>

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr int64_t kLifetimeSeconds = 1000;

// Reads the files with the numbers from `begin` to `end`.
Trace MakeTrace(int begin, int end, int64_t unix_seconds = 0, bool is_exact = true) {
  Trace trace{.attributes = {1, unix_seconds, is_exact}};
  for (int index = begin; index < end; ++index) {
    trace.steps.push_back({std::to_string(index), 1, 0, 1});
  }
  return trace;
}

class ReleaseHistoryTest : public testing::Test {
 protected:
  // Returns the step count and the report count of each trace.
  std::vector<std::pair<size_t, uint32_t>> ListCounts() const {
    std::vector<std::pair<size_t, uint32_t>> counts;
    for (const Trace& trace : history_.ListTraces()) {
      counts.emplace_back(trace.steps.size(), trace.attributes.report_count);
    }
    return counts;
  }

  bool HasTrace(const Trace& expected) const {
    return std::ranges::count(history_.ListTraces(), expected.steps, &Trace::steps) > 0;
  }

  ReleaseHistory history_{kLifetimeSeconds, {}, {}};
};

TEST_F(ReleaseHistoryTest, CountsRepeatedAndPartialReportsAsVotes) {
  history_.AddReport(MakeTrace(0, 200));
  history_.AddReport(MakeTrace(0, 201, 0, /*is_exact=*/false));
  history_.AddReport(MakeTrace(150, 200));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(200, 3)));
}

TEST_F(ReleaseHistoryTest, KeepsSmallerAndLargerProgramsApart) {
  for (const int end : {100, 50, 110, 50}) history_.AddReport(MakeTrace(0, end));
  history_.SortTraces();
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(50, 2), Pair(100, 1), Pair(110, 1)));
}

TEST_F(ReleaseHistoryTest, IgnoresTheCountThatAReportClaims) {
  Trace report = MakeTrace(0, 10);
  report.attributes.report_count = 1'000'000;
  history_.AddReport(report);
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(10, 1)));
}

TEST_F(ReleaseHistoryTest, ReplacesInheritedByInexactAndInexactByExact) {
  history_.AddInheritedTraces({MakeTrace(0, 100)});
  history_.AddReport(MakeTrace(0, 110, 0, /*is_exact=*/false));
  history_.AddReport(MakeTrace(0, 105, 0, /*is_exact=*/false));
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(110, 3)));
  history_.AddReport(MakeTrace(0, 104));
  history_.AddReport(MakeTrace(0, 100));
  history_.AddInheritedTraces({MakeTrace(0, 100)});
  EXPECT_THAT(ListCounts(), ElementsAre(Pair(104, 5)));
}

TEST_F(ReleaseHistoryTest, KeepsAnInheritedTraceThatAReportTruncatesOrPads) {
  history_.AddInheritedTraces({MakeTrace(0, 100)});
  history_.AddReport(MakeTrace(0, 80));
  history_.AddReport(MakeTrace(0, 300));
  EXPECT_TRUE(HasTrace(MakeTrace(0, 100)));
}

TEST_F(ReleaseHistoryTest, ProtectsTheOldestTracesUntilTheyFallIdle) {
  const auto add_programs = [&](int begin, int end, int64_t unix_seconds, int report_count) {
    for (int program = begin; program < end; ++program) {
      for (int count = 0; count < report_count; ++count) {
        history_.AddReport(MakeTrace(10 * program, 10 * program + 10, unix_seconds));
      }
    }
  };
  add_programs(0, 12, 0, 1);
  add_programs(12, 100, 1, 50);
  EXPECT_EQ(history_.ListRecords().size(), ReleaseHistory::kMaxTraceCount);
  for (int program = 0; program < 12; ++program) {
    EXPECT_TRUE(HasTrace(MakeTrace(10 * program, 10 * program + 10)));
  }
  add_programs(100, 112, kLifetimeSeconds / 4, 1);
  EXPECT_FALSE(HasTrace(MakeTrace(0, 10)));
  history_.RemoveExpiredTraces(kLifetimeSeconds + 2);
  EXPECT_EQ(history_.ListRecords().size(), 12);
}

}  // namespace
}  // namespace zenith
