#include "base/clock.h"

#include <gtest/gtest.h>

#include <future>

#include "test_main/test_clock.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// Fails if the standard library waits through a function that the test clock does not replace.
TEST(TestClockTest, TimedWaitsFollowTheTestClock) {
  {
    const ManualClock clock;
    const MonotonicTime stop_time = GetMonotonicTime();
    std::promise<void> unset;
    unset.get_future().wait_until(std::chrono::system_clock::now() + 100ms);
    ASSERT_EQ(GetMonotonicTime(), stop_time);
  }
  // The clock now lags by 100 ms, so a deadline that the kernel took as real time would be past.
  std::promise<void> unset;
  const std::vector<std::function<void()>> waits = {[&] { unset.get_future().wait_for(20ms); },
                                                    [] { SleepUnlessStopped(20ms, {}); },
                                                    [] { std::this_thread::sleep_for(20ms); }};
  for (const auto& wait : waits) {
    const MonotonicTime start_time = GetMonotonicTime();
    wait();
    EXPECT_GE(GetMonotonicTime() - start_time, 20ms);
  }
}

}  // namespace
}  // namespace zenith
