#include "base/poll_policy.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

// Returns how many of 1000 waits, one per millisecond, begin with a poll.
int CountPolls(const std::function<bool(int)>& has_idle_core,
               const std::function<bool(int)>& is_request_in_time) {
  int index = 0;
  int poll_count = 0;
  PollPolicy policy(std::chrono::microseconds(100), [&] { return has_idle_core(index); });
  for (; index < 1000; ++index) {
    if (policy.GetPollTime(MonotonicTime(std::chrono::milliseconds(index))) == Duration::zero())
      continue;
    ++poll_count;
    policy.RecordPoll(is_request_in_time(index));
  }
  return poll_count;
}

bool ReturnTrue(int /*index*/) { return true; }

TEST(PollPolicyTest, PollsThroughBurstsOnAnIdleMachine) {
  EXPECT_EQ(CountPolls(ReturnTrue, [](int index) { return index % 4 == 0; }), 1000);
}

TEST(PollPolicyTest, StopsWhenRequestsAreSparseAndResumesWhenTheyAreNot) {
  EXPECT_LT(CountPolls(ReturnTrue, [](int) { return false; }), 30);
  EXPECT_GT(CountPolls(ReturnTrue, [](int index) { return index >= 500; }), 430);
}

TEST(PollPolicyTest, DoesNotPollOnMachineThatIsOftenFull) {
  EXPECT_EQ(CountPolls([](int index) { return index % 2 == 1; }, ReturnTrue), 0);
}

}  // namespace
}  // namespace zenith
