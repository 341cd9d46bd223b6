#include "worker/vfs/walk/directory_gate.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/testing/wait_until.h"
#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {
namespace {

class DirectoryGateTest : public testing::Test {
 protected:
  bool TryPass(ThreadId thread_id, const std::string& path) {
    return gate_.TryPass(thread_id, path, [] { return true; });
  }

  absl::flat_hash_set<ThreadId> sender_ids_;
  DirectoryGate gate_{[](const std::string& path) { return path == "guarded"; },
                      [this](absl::FunctionRef<void()> action) {
                        action();
                        return sender_ids_;
                      }};
};

TEST_F(DirectoryGateTest, HoldsOnlyGuardedDirectoriesAndOnlyWhileClosed) {
  gate_.SetClosed(true);
  EXPECT_FALSE(TryPass(gettid(), "guarded"));
  EXPECT_TRUE(TryPass(gettid(), "other"));
  gate_.SetClosed(false);
  EXPECT_TRUE(TryPass(gettid(), "guarded"));
}

TEST_F(DirectoryGateTest, WaitsForRunnableThreadThatPassedGuardedDirectory) {
  if (IsAnonymousRequest({.uid = geteuid(), .pid = 1}))
    GTEST_SKIP() << "/proc belongs to another PID namespace";
  std::atomic<ThreadId> thread_id = 0;
  std::atomic<bool> is_stopped = false;
  const std::jthread thread([&] {
    thread_id.store(gettid(), std::memory_order_relaxed);
    while (!is_stopped.load(std::memory_order_relaxed)) {
    }
  });
  while (thread_id == 0) std::this_thread::yield();
  gate_.MarkReadersPassed();  // The thread is no reader yet.
  gate_.SetClosed(false);
  EXPECT_EQ(gate_.FindBlockingThread(), std::nullopt);
  TryPass(thread_id, "other");
  gate_.SetClosed(false);
  EXPECT_EQ(gate_.FindBlockingThread(), std::nullopt);
  for (const bool has_sent_request : {true, false}) {
    if (has_sent_request) {
      TryPass(thread_id, "guarded");
    } else {
      gate_.MarkReadersPassed();
    }
    gate_.SetClosed(false);
    const Duration cpu_time = ReadCpuTime(thread_id);
    EXPECT_EQ(gate_.FindBlockingThread(), thread_id.load());
    EXPECT_TRUE(WaitUntil([&] { return !gate_.FindBlockingThread(); }));
    EXPECT_GT(ReadCpuTime(thread_id) - cpu_time, WalkTracker::kMaxWalkCpuTime);
  }
  is_stopped = true;
}

TEST_F(DirectoryGateTest, WaitsForSleepingThreadUntilItsLookupIsAnswered) {
  if (IsAnonymousRequest({.uid = geteuid(), .pid = 1}))
    GTEST_SKIP() << "/proc belongs to another PID namespace";
  const auto thread_id = static_cast<ThreadId>(gettid());
  TryPass(thread_id, "guarded");
  gate_.SetClosed(true);
  sender_ids_ = {thread_id};
  std::async(std::launch::async, [&] {
    EXPECT_TRUE(WaitUntil([&] { return ReadSchedulerState(thread_id).is_asleep(); }));
    EXPECT_EQ(gate_.FindBlockingThread(), thread_id);
    sender_ids_.clear();
    EXPECT_TRUE(WaitUntil([&] { return !gate_.FindBlockingThread(); }));
  }).wait();
}

}  // namespace
}  // namespace zenith
