#include "base/log_throttle.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

using namespace std::chrono_literals;

TEST(LogThrottleTest, AllowsABurstAndThenOneLinePerInterval) {
  LogThrottle throttle(10s, 3);
  const auto count_lines = [&](Duration uptime) {
    int line_count = 0;
    for (int index = 0; index < 100; ++index)
      line_count += throttle.ShouldLog(MonotonicTime(uptime));
    return line_count;
  };
  EXPECT_EQ(count_lines(1s), 3);
  EXPECT_EQ(count_lines(10s), 0);
  EXPECT_EQ(count_lines(11s), 1);
  EXPECT_EQ(count_lines(1h), 3);
}

TEST(LogThrottleTest, LogsEachChangeOfTheError) {
  LogThrottle throttle(1h, 1);
  EXPECT_TRUE(throttle.ShouldLog(UnavailableError("first")));
  EXPECT_FALSE(throttle.ShouldLog(UnavailableError("second")));
  EXPECT_TRUE(throttle.ShouldLog(DataLossError("third")));
  EXPECT_FALSE(throttle.ShouldLog(OkStatus()));
  EXPECT_TRUE(throttle.ShouldLog(DataLossError("fourth")));
}

}  // namespace
}  // namespace zenith
