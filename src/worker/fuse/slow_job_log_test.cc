#include "worker/fuse/slow_job_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "worker/fuse/job_ledger.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;
using Cause = SlowJobLog::Cause;

class SlowJobLogTest : public testing::Test {
 protected:
  // Adds one sample per second, and returns the lines of all.
  std::vector<std::string> AddSamples(const std::vector<SlowJobLog::Wait>& waits, int count) {
    std::vector<std::string> lines;
    for (int index = 0; index < count; ++index)
      std::ranges::move(log_.AddSample(waits, 1s, now_ += 1s), std::back_inserter(lines));
    return lines;
  }

  SlowJobLog log_;
  MonotonicTime now_;
};

TEST_F(SlowJobLogTest, DescribesOnlyTheSlowJobAndCountsItsConcurrentWaitsOnce) {
  EXPECT_THAT(AddSamples({{1, 10, 500, Cause::kCatalog, 1s, "/a"}, {.job = 2}}, 1), IsEmpty());
  EXPECT_THAT(
      AddSamples({{1, 11, 500, Cause::kContent, 2s, "/b"}, {1, 12, 500, Cause::kOutage, 1s, "/c"}},
                 2),
      IsEmpty());
  EXPECT_THAT(AddSamples({}, 10),
              ElementsAre(StartsWith("slow job of user 500: waited 2.0 s for file content, 1.0 s "
                                     "for catalogs; longest: 2.0 s for \"/b\" in thread 11;")));
  EXPECT_TRUE(log_.IsEmpty());
}

TEST_F(SlowJobLogTest, DescribesAJobThatKeepsWaitingOnce) {
  EXPECT_EQ(AddSamples({{.cause = Cause::kOutage}}, 500).size(), 1);
  EXPECT_THAT(AddSamples({}, 10), IsEmpty());
}

TEST_F(SlowJobLogTest, CountsOnlyTheFirstWaitOfAJobAsItsStart) {
  AddSamples({{.job = 1}}, 4);
  EXPECT_EQ(log_.TakeStarts(false).CountStarts(), 0);
  AddSamples({}, 5);
  AddSamples({{.job = 1}, {.job = 2}}, 1);
  EXPECT_THAT(log_.TakeStarts(true).start_counts, ElementsAre(0, 0, 1, 0, 1, 0, 0, 0, 0));
  AddSamples({}, 5);
  EXPECT_EQ(log_.TakeStarts(true).CountStarts(), 0);
}

TEST_F(SlowJobLogTest, QuotesTheSchedulersJobId) {
  EXPECT_THAT(AddSamples({{.scheduler_job_id = "7.0\n"}}, 60),
              ElementsAre(testing::EndsWith(R"(failed requests; job ID "7.0\x0a")")));
}

TEST(JobLedgerTest, FindsTheJobIdInTheCgroupsOfBatchSystems) {
  EXPECT_EQ(FindJobIdInCgroups("0::/system.slice/slurmstepd.scope/job_412/step_0/user\n"), "412");
  EXPECT_EQ(FindJobIdInCgroups("4:memory:/pbs_jobs.service/jobid/88.server\n"), "88");
  EXPECT_EQ(FindJobIdInCgroups("0::/lsf/cluster/job.5.1234.1700000000\n"), "5");
  EXPECT_EQ(FindJobIdInCgroups("0::/user.slice/job_queue\n"), "");
}

TEST(WaitRecordTest, CountsOverlappingWaitsOnceAndEndsThoseInProgress) {
  const MonotonicTime start;
  WaitRecord record(start);
  record.BeginWait(1, Cause::kContent, "/a", start + 1s);
  record.BeginWait(2, Cause::kCatalog, "/b", start + 2s);
  record.EndWait(2, std::nullopt, start + 3s);
  record.EndWait(1, Cause::kOutage, start + 4s);
  record.BeginWait(3, Cause::kContent, "/a", start + 59s);
  EXPECT_THAT(
      record.Finish(start + 63s),
      StartsWith("  the job waited 7.000 s in 3 requests, 4.000 s of it in its first minute\n"
                 "  the last wait ended after 63.000 s\n"
                 "  by cause:\n"
                 "      4.000 s  file content\n"
                 "      2.000 s  catalogs\n"
                 "      1.000 s  the end of an outage\n"
                 "  longest, by path:\n"
                 "      5.000 s  \"/a\"\n"
                 "      2.000 s  \"/b\"\n"));
}

}  // namespace
}  // namespace zenith
