#include "publish/reuse_policy.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zenith {
namespace {

using Window = std::vector<ReuseCandidate>;

// Appends `count` distinct pieces of 1000 bytes. Each fills a block, and a hundredth of every pack
// in `pack_ids`.
void AppendPieces(Window& window, int count, const std::vector<uint64_t>& pack_ids,
                  bool is_unchanged = false) {
  static uint64_t next_content_id = 0;
  static uint64_t next_block_id = 1'000'000;
  for (int index = 0; index < count; ++index) {
    ReuseCandidate& piece = window.emplace_back();
    piece.content_id = next_content_id++;
    piece.size = 1000;
    piece.is_unchanged = is_unchanged;
    for (const uint64_t pack_id : pack_ids) {
      piece.copies.push_back({{pack_id, 0.01}, {next_block_id++, 1}});
    }
  }
}

std::vector<int> DecideAlone(const Window& window) {
  ReusePolicy policy({});
  policy.AddWindow(window);
  return policy.DecideWindow();
}

int64_t CountStored(const std::vector<int>& decisions) {
  return std::ranges::count(decisions, ReusePolicy::kStore);
}

TEST(ReusePolicyTest, ReusesAWellUsedPackAndAbandonsABarelyUsedOne) {
  Window window;
  AppendPieces(window, 90, {1});
  AppendPieces(window, 10, {2});
  AppendPieces(window, 1000, {});
  const std::vector<int> decisions = DecideAlone(window);
  EXPECT_EQ(decisions[0], 0);
  EXPECT_EQ(CountStored(decisions), 1010);
}

TEST(ReusePolicyTest, SpendsALimitedBudgetOnTheLeastUsedPack) {
  Window window;
  AppendPieces(window, 30, {1});
  AppendPieces(window, 20, {2});
  AppendPieces(window, 80, {});
  const std::vector<int> decisions = DecideAlone(window);
  EXPECT_EQ(decisions[0], 0);
  EXPECT_EQ(decisions[30], ReusePolicy::kStore);
  EXPECT_EQ(CountStored(decisions), 100);
}

TEST(ReusePolicyTest, AbandonsABarelyUsedBlockOfAWellUsedPack) {
  Window window;
  AppendPieces(window, 90, {1});
  window[7].copies[0].block.fraction = 0.2;
  AppendPieces(window, 10, {});
  const std::vector<int> decisions = DecideAlone(window);
  EXPECT_EQ(decisions[7], ReusePolicy::kStore);
  EXPECT_EQ(CountStored(decisions), 11);
}

TEST(ReusePolicyTest, PrefersTheCopyInTheMoreUsedPack) {
  Window window;
  AppendPieces(window, 5, {2, 1});
  AppendPieces(window, 90, {1});
  EXPECT_EQ(DecideAlone(window)[0], 1);
}

TEST(ReusePolicyTest, StoresNothingForUnchangedContent) {
  Window window;
  AppendPieces(window, 1, {1000}, /*is_unchanged=*/true);
  for (uint64_t pack_id = 0; pack_id < 10; ++pack_id) AppendPieces(window, 100, {pack_id});
  EXPECT_EQ(CountStored(DecideAlone(window)), 0);
}

TEST(ReusePolicyTest, AbandonsASparsePackWithoutNewContent) {
  Window window;
  AppendPieces(window, 1, {1000});
  for (uint64_t pack_id = 0; pack_id < 10; ++pack_id) AppendPieces(window, 100, {pack_id});
  EXPECT_EQ(CountStored(DecideAlone(window)), 1);
}

TEST(ReusePolicyTest, CountsAPackThatSpansTwoWindowsAsOne) {
  Window first;
  AppendPieces(first, 1000, {});
  AppendPieces(first, 50, {1});
  Window second;
  AppendPieces(second, 50, {1});
  ReusePolicy policy({});
  policy.AddWindow(first);
  policy.AddWindow(second);
  EXPECT_EQ(CountStored(policy.DecideWindow()), 1000);
  EXPECT_EQ(CountStored(policy.DecideWindow()), 0);
}

}  // namespace
}  // namespace zenith
