#include "worker/prefetch/fetch_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/text.h"

namespace zenith {
namespace {

struct SimulationResult {
  uint64_t stored_bytes = 0;
  uint64_t max_fetched_bytes = 0;  // In the second half of the simulation.
  uint64_t limit_bytes = 0;
};

// Simulates 10,000 ms. Each fetch has 1 MiB and takes `fetch_ms`. At most one starts per ms, and
// one is stored every `store_ms`.
SimulationResult SimulatePipeline(FetchWindow& window, int fetch_ms, int store_ms) {
  constexpr int kDurationMs = 10'000;
  SimulationResult result;
  std::deque<int> arrival_times;
  uint64_t fetched_bytes = 0;
  for (int time_ms = 0; time_ms < kDurationMs; ++time_ms) {
    if (!arrival_times.empty() && arrival_times.front() == time_ms) {
      arrival_times.pop_front();
      window.EndFetch(kMiB, std::chrono::milliseconds(fetch_ms));
      fetched_bytes += kMiB;
    }
    if (time_ms > kDurationMs / 2)
      result.max_fetched_bytes = std::max(result.max_fetched_bytes, fetched_bytes);
    if (fetched_bytes > 0 && time_ms % store_ms == 0) {
      window.EndStores(kMiB);
      fetched_bytes -= kMiB;
      result.stored_bytes += kMiB;
    }
    if (!window.HasSpace()) continue;
    window.BeginFetch(kMiB);
    arrival_times.push_back(time_ms + fetch_ms);
  }
  result.limit_bytes = window.limit_bytes();
  return result;
}

TEST(FetchWindowTest, GrowsUntilTheStoresAreTheSlowerStage) {
  FetchWindow window(24 * kMiB, 96 * kMiB);
  const SimulationResult result = SimulatePipeline(window, /*fetch_ms=*/150, /*store_ms=*/2);
  EXPECT_GT(result.stored_bytes, 4500 * kMiB);  // A constant window of 24 MiB allows 1,600 MiB.
  EXPECT_LE(result.max_fetched_bytes, 24 * kMiB);
}

TEST(FetchWindowTest, StopsAtItsMaximum) {
  FetchWindow window(24 * kMiB, 96 * kMiB);
  EXPECT_EQ(SimulatePipeline(window, /*fetch_ms=*/400, /*store_ms=*/1).limit_bytes, 96 * kMiB);
}

TEST(FetchWindowTest, KeepsItsMinimumIfTheStoresAreSlow) {
  FetchWindow window(24 * kMiB, 96 * kMiB);
  const SimulationResult result = SimulatePipeline(window, /*fetch_ms=*/10, /*store_ms=*/5);
  EXPECT_EQ(result.limit_bytes, 24 * kMiB);
  EXPECT_LE(result.max_fetched_bytes, 24 * kMiB);
}

TEST(FetchWindowTest, KeepsItsMinimumOnASaturatedLink) {
  FetchWindow window(24 * kMiB, 96 * kMiB);
  EXPECT_EQ(SimulatePipeline(window, /*fetch_ms=*/600, /*store_ms=*/1).limit_bytes, 24 * kMiB);
}

}  // namespace
}  // namespace zenith
