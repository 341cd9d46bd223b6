#include "worker/fuse/slow_job_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace zenith
