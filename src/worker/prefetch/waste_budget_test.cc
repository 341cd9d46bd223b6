#include "worker/prefetch/waste_budget.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "worker/prefetch/checkpoints.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kBlockBytes = 128 * kKiB;
constexpr WasteBudget::Cost kBlockCost{.fetch_bytes = kCostPerFetchedByte * kBlockBytes};

// Replays an endless trace as far ahead of its job as the budget allows.
class SimulatedReplay {
 public:
  explicit SimulatedReplay(WasteBudget::Limits limits) : stream_{.limits = limits} { Refill(); }

  // The job reads or skips the next block of the trace.
  void AdvanceJob(bool reads_block) {
    const Block block = blocks_.front();
    blocks_.pop_front();
    if (reads_block) used_bytes += kBlockBytes;
    if (reads_block && block.has_checkpoint) stream_.budget->Confirm(kBlockCost, block.position);
    Refill();
  }
  bool HasNextBlockCheckpoint() const { return blocks_.front().has_checkpoint; }
  uint64_t GetLookaheadCostBytes() const { return blocks_.size() * kBlockCost.fetch_bytes; }

  uint64_t fetched_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t checkpoint_count = 0;

 private:
  struct Block {
    uint64_t position = 0;
    bool has_checkpoint = false;
  };

  void Refill() {
    for (; stream_.GetAvailableBytes() > 0; fetched_bytes += kBlockBytes) {
      percent_sum_ += ChooseProvenPercent(stream_);
      const bool has_checkpoint = percent_sum_ / 100 > checkpoint_count;
      checkpoint_count = percent_sum_ / 100;
      blocks_.push_back({stream_.budget->Spend(kBlockCost), has_checkpoint});
    }
  }

  const PrefetchStream stream_;
  std::deque<Block> blocks_;
  uint64_t percent_sum_ = 0;
};

TEST(WasteBudgetTest, AJobThatReadsOnlyCheckpointsStaysWithinTheBound) {
  std::mt19937 random(1);
  for (uint32_t hit_percent = 0; hit_percent <= 100; ++hit_percent) {
    SimulatedReplay replay(kNearbyLimits);
    for (int index = 0; index < 3000 && replay.GetLookaheadCostBytes() > 0; ++index) {
      replay.AdvanceJob(replay.HasNextBlockCheckpoint() && random() % 100 < hit_percent);
      ASSERT_LE(replay.fetched_bytes, 60'000'000 + 2 * replay.used_bytes);
    }
  }
}

TEST(WasteBudgetTest, AJobThatFollowsItsTraceKeepsItsLookaheadByProvingAboutHalfOfItsBlocks) {
  constexpr uint64_t kBlockCount = 10'000;
  SimulatedReplay replay(kOrderedLimits);
  uint64_t early_checkpoint_count = 0;
  for (uint64_t index = 0; index < 2 * kBlockCount; ++index) {
    if (index == kBlockCount) early_checkpoint_count = replay.checkpoint_count;
    replay.AdvanceJob(/*reads_block=*/true);
    ASSERT_GT(replay.GetLookaheadCostBytes(), kOrderedLimits.initial_bytes * 2 / 5);
  }
  EXPECT_GE(replay.GetLookaheadCostBytes(), kOrderedLimits.initial_bytes);
  EXPECT_LT(replay.checkpoint_count - early_checkpoint_count, kBlockCount * 3 / 5);
}

TEST(WasteBudgetTest, AChildSpendsAndRefillsItsParent) {
  constexpr WasteBudget::Limits kLimits{.initial_bytes = 2 * kBlockCost.fetch_bytes};
  const auto parent = std::make_shared<WasteBudget>();
  WasteBudget child(parent, kLimits);
  parent->Spend(kBlockCost);
  const uint64_t position = child.Spend(kBlockCost);
  EXPECT_EQ(parent->GetAvailableBytes(kLimits), 0);
  EXPECT_EQ(child.GetAvailableBytes(kLimits), 0);
  child.Confirm(kBlockCost, position);
  EXPECT_EQ(child.GetAvailableBytes(kLimits), kBlockCost.fetch_bytes);
}

TEST(WasteBudgetTest, AJobThatProvesEveryBlockKeepsItsLookaheadAndThenExtendsIt) {
  WasteBudget budget;
  for (uint64_t used_bytes = 0; used_bytes < 200 * kMiB; used_bytes += kBlockBytes) {
    budget.Confirm(kBlockCost, budget.Spend(kBlockCost));
    ASSERT_GT(budget.GetAvailableBytes(kOrderedLimits), kOrderedLimits.initial_bytes);
  }
  EXPECT_GT(budget.GetAvailableBytes(kOrderedLimits), 3 * kOrderedLimits.initial_bytes);
}

}  // namespace
}  // namespace zenith
