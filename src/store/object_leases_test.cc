#include "store/object_leases.h"

#include <array>
#include <atomic>
#include <thread>

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

using Mode = SweepBlocker::Mode;

TEST(ObjectLeasesTest, OverlappingBlockersAndSweepsBothMakeProgress) {
  ObjectLeases leases;
  std::atomic<int> active_count = 0;
  std::atomic<int> finished_count = 0;
  std::array<std::jthread, 16> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++finished_count) {
        const SweepBlocker blocker(&leases, Mode::kYield);
        ++active_count;
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
        const SweepBlocker nested_blocker(&leases, Mode::kYield);
        std::jthread([&] { const SweepBlocker worker_blocker(&leases); }).join();
        --active_count;
      }
    });
  }
  const MonotonicTime deadline = GetMonotonicTime() + 6 * SweepBlocker::kMaxYieldTime;
  for (int sweep_count = 0; sweep_count < 50 || finished_count < 500; ++sweep_count) {
    ASSERT_OK(leases.RunSweep([&](const ObjectLeases::LeaseCounts&) {
      EXPECT_EQ(active_count, 0);
      return OkStatus();
    }));
    ASSERT_LT(GetMonotonicTime(), deadline);
  }
}

TEST(ObjectLeasesTest, NoBlockerYieldsToASweepThatALastingOneBlocks) {
  ObjectLeases leases;
  std::atomic<bool> has_swept = false;
  std::jthread sweeper;
  {
    const SweepBlocker purge_blocker(&leases, Mode::kLasting);
    sweeper = std::jthread([&] {
      EXPECT_OK(leases.RunSweep([&](const ObjectLeases::LeaseCounts&) {
        has_swept = true;
        return OkStatus();
      }));
    });
    // With one wait of kMaxYieldTime each, this loop would outlast the deadline.
    const MonotonicTime deadline = GetMonotonicTime() + 3 * SweepBlocker::kMaxYieldTime;
    for (int count = 0; count < 100 && !HasFailure(); ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      std::jthread([&] { const SweepBlocker commit_blocker(&leases, Mode::kYield); }).join();
      EXPECT_LT(GetMonotonicTime(), deadline);
    }
    EXPECT_FALSE(has_swept);
  }
  sweeper.join();
  EXPECT_TRUE(has_swept);
}

}  // namespace
}  // namespace zenith
