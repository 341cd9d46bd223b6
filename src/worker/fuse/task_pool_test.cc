#include "worker/fuse/task_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <memory>

#include "base/clock.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

class TaskPoolTest : public testing::Test {
 protected:
  ~TaskPoolTest() override { UnblockTasks(); }

  bool SubmitBlockingTask(TaskKind kind, uint32_t user_id) {
    return pool_->TrySubmit(kind, user_id, [this] {
      ++started_count_;
      is_unblocked_.wait(false);
    });
  }
  void UnblockTasks() {
    is_unblocked_ = true;
    is_unblocked_.notify_all();
  }
  void ExpectStartedCount(size_t expected_count) {
    PollUntil([&] { return started_count_ >= expected_count; }, 60s);
    std::this_thread::sleep_for(50ms);  // Lets a task beyond the limit start.
    EXPECT_EQ(started_count_, expected_count);
  }

  std::atomic<size_t> started_count_ = 0;
  std::atomic<bool> is_unblocked_ = false;
  std::unique_ptr<TaskPool> pool_ = std::make_unique<TaskPool>();
};

TEST_F(TaskPoolTest, BlockedQueueDelaysNoOtherUserAndNoOtherKind) {
  const size_t limit = TaskPool::GetMaxRunningTasks(TaskKind::kNetworkControl);
  for (size_t index = 0; index < 3 * limit; ++index)
    ASSERT_TRUE(SubmitBlockingTask(TaskKind::kNetworkControl, 1));
  ExpectStartedCount(limit);
  ASSERT_TRUE(SubmitBlockingTask(TaskKind::kNetworkControl, 2));
  ASSERT_TRUE(SubmitBlockingTask(TaskKind::kLocalControl, 1));
  ExpectStartedCount(limit + 2);
  UnblockTasks();
  pool_.reset();
  EXPECT_EQ(started_count_, 3 * limit + 2);
}

TEST_F(TaskPoolTest, ManyBlockedUsersHaveBoundedThreadsAndDelayNoOtherKind) {
  for (uint32_t user_id = 0; user_id < 3 * TaskPool::kMaxQueuesPerKind; ++user_id)
    ASSERT_TRUE(SubmitBlockingTask(TaskKind::kDelay, user_id));
  ExpectStartedCount(TaskPool::kMaxQueuesPerKind);
  ASSERT_TRUE(SubmitBlockingTask(TaskKind::kAttempt, 1000));
  ExpectStartedCount(TaskPool::kMaxQueuesPerKind + 1);
}

TEST_F(TaskPoolTest, FullQueueRefusesOnlyItsOwnUser) {
  ASSERT_TRUE(SubmitBlockingTask(TaskKind::kDelay, 1));
  ExpectStartedCount(1);
  for (size_t index = 0; index < TaskPool::kMaxQueuedTasks; ++index)
    ASSERT_TRUE(SubmitBlockingTask(TaskKind::kDelay, 1));
  EXPECT_FALSE(SubmitBlockingTask(TaskKind::kDelay, 1));
  EXPECT_TRUE(SubmitBlockingTask(TaskKind::kDelay, 2));
}

}  // namespace
}  // namespace zenith
