#include "worker/fuse/core_follower.h"

#include <sched.h>

#include "base/thread_pool.h"
#include "worker/testing/mount_fixture.h"

namespace zenith {
namespace {

class CoreFollowerTest : public testing::Test {
 protected:
  void SetUp() override {
    bool may_leave_idle_policy = false;
    std::thread([&] {
      const sched_param parameters = {};
      may_leave_idle_policy = sched_setscheduler(0, SCHED_IDLE, &parameters) == 0 &&
                              sched_setscheduler(0, SCHED_OTHER, &parameters) == 0;
    }).join();
    if (!may_leave_idle_policy || GetCoreCount() < 2)
      GTEST_SKIP() << "needs CAP_SYS_NICE and two cores";
  }

  // Replies to the main thread until `follower` follows it.
  static void ReplyUntilFollowing(CoreFollower& follower) {
    EXPECT_TRUE(WaitUntil([&] {
      follower.PrepareReply(getpid());
      return follower.IsFollowing();
    }));
  }
};

bool IsRestored(int core_count) {
  cpu_set_t cores = {};
  sched_getaffinity(0, sizeof(cores), &cores);
  return sched_getscheduler(0) == SCHED_OTHER && CPU_COUNT(&cores) == core_count;
}

TEST_F(CoreFollowerTest, ReaderRestoresItself) {
  CoreFollower follower(/*device_descriptor=*/-1, /*is_enabled=*/true, [] { return true; });
  std::thread([&, core_count = GetCoreCount()] {
    ReplyUntilFollowing(follower);
    follower.StopFollowing();
    EXPECT_TRUE(IsRestored(core_count));
  }).join();
}

TEST_F(CoreFollowerTest, MonitorRestoresReaderThatMakesNoProgress) {
  CoreFollower follower(/*device_descriptor=*/-1, /*is_enabled=*/true, [] { return true; });
  std::thread([&, core_count = GetCoreCount()] {
    ReplyUntilFollowing(follower);
    EXPECT_TRUE(WaitUntil([&] { return IsRestored(core_count); }));
    follower.StopFollowing();
  }).join();
}

TEST_F(CoreFollowerTest, DoesNotFollowOnFullMachine) {
  std::atomic<int> sample_count = 0;
  CoreFollower follower(/*device_descriptor=*/-1, /*is_enabled=*/true,
                        [&] { return ++sample_count < 0; });
  std::thread([&] {
    EXPECT_TRUE(WaitUntil([&] {
      follower.PrepareReply(getpid());
      EXPECT_FALSE(follower.IsFollowing());
      follower.StopFollowing();
      return sample_count > 20;
    }));
  }).join();
}

}  // namespace
}  // namespace zenith
