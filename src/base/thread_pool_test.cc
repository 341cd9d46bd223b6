#include "base/thread_pool.h"

#include <atomic>
#include <latch>

#include "base/lru_cache.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

TEST(ThreadPoolTest, RunsEveryTaskBeforeDestruction) {
  std::atomic<int> run_count = 0;
  {
    ThreadPool pool("test", 4, /*max_queued_tasks=*/2);
    for (int i = 0; i < 1000; ++i) pool.Submit([&] { ++run_count; });
  }
  EXPECT_EQ(run_count, 1000);
}

TEST(ThreadPoolTest, BlockedTasksDoNotDelayOthersUntilThreadLimit) {
  std::latch all_running(9);
  std::latch released(1);
  ThreadPool pool("test", 8, /*max_queued_tasks=*/1);
  for (int i = 0; i < 8; ++i) {
    pool.Submit([&] {
      all_running.count_down();
      released.wait();
    });
  }
  all_running.arrive_and_wait();
  EXPECT_TRUE(pool.TrySubmit([] {}));
  EXPECT_FALSE(pool.TrySubmit([] {}));
  released.count_down();
}

TEST(RunInParallelTest, ReturnsTheError) {
  EXPECT_THAT(
      RunInParallel(100, 4,
                    [](size_t index) { return index == 7 ? AbortedError("seven") : OkStatus(); }),
      HasError(StatusCode::kAborted, "seven"));
}

TEST(LruCacheTest, EvictsLeastRecentlyUsedByCost) {
  LruCache<int, int> cache(10);
  cache.Insert(1, 100, 4);
  cache.Insert(2, 200, 4);
  EXPECT_EQ(cache.Find(1), 100);
  cache.Insert(3, 300, 4);
  EXPECT_FALSE(cache.Contains(2));
  cache.Insert(1, 101, 6);
  EXPECT_EQ(cache.Find(1), 101);
  EXPECT_TRUE(cache.Contains(3));
  cache.Insert(4, 400, 1);
  EXPECT_EQ(cache.ListKeys(), (std::vector{4, 1}));
}

}  // namespace
}  // namespace zenith
