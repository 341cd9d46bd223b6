#include "base/thread_shortage.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <latch>

#include "base/testing/wait_until.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

class ThreadShortageTest : public testing::Test {
 protected:
  void SetUp() override {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &default_stack_bytes_);
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "a sanitizer build has a shared libstdc++, and its own pthread_create";
#endif
    ASSERT_TRUE(StartThreadShortageMonitor());
  }
  void TearDown() override {
    EndShortage();
    pthread_attr_destroy(&attributes_);
  }

  // pthread_create returns EAGAIN if it cannot map the stack.
  void BeginShortage() { SetStackSize(size_t{1} << 60); }
  void EndShortage() { SetStackSize(default_stack_bytes_); }

 private:
  void SetStackSize(size_t stack_bytes) {
    pthread_attr_setstacksize(&attributes_, stack_bytes);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_ = {};
  size_t default_stack_bytes_ = 0;
};

ptrdiff_t CountThreads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

TEST_F(ThreadShortageTest, StandardThreadStartsAfterTheShortage) {
  BeginShortage();
  const ThreadShortageHandler handler([this] { EndShortage(); });
  EXPECT_EQ(std::async(std::launch::async, [] { return 1; }).get(), 1);
}

TEST_F(ThreadShortageTest, PoolAndParallelLoopNeedNoNewThread) {
  ThreadPool pool("test", 8);
  BeginShortage();
  std::atomic<int> task_count = 0;
  const auto submit_task = [&](size_t) {
    pool.Submit([&] { ++task_count; });
    return OkStatus();
  };
  EXPECT_TRUE(RunInParallel(100, 8, submit_task).ok());
  pool.WaitUntilIdle();
  EXPECT_EQ(task_count, 100);
}

TEST_F(ThreadShortageTest, PoolStartsItsMissingThreadsAfterTheShortage) {
  std::latch all_running(4);
  ThreadPool pool("test", 4);
  BeginShortage();
  for (int index = 0; index < 4; ++index) pool.Submit([&] { all_running.arrive_and_wait(); });
  EndShortage();
  pool.WaitUntilIdle();
}

TEST_F(ThreadShortageTest, IdleThreadsExitExceptTheLast) {
  std::latch all_running(4);
  ThreadPool pool("test", 4);
  const ptrdiff_t initial_count = CountThreads();
  for (int index = 0; index < 4; ++index) pool.Submit([&] { all_running.arrive_and_wait(); });
  pool.WaitUntilIdle();
  BeginShortage();
  EXPECT_FALSE(TryStartDetachedThread([] {}));
  EXPECT_TRUE(WaitUntil([&] { return CountThreads() <= initial_count; }));
  pool.Submit([] {});
  pool.WaitUntilIdle();
}

}  // namespace
}  // namespace zenith
