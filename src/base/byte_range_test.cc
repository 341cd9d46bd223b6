#include "base/byte_range.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace zenith {
namespace {

// The model of a RangeList is a mask with one bit per byte.
RangeList MakeRanges(uint32_t mask) {
  std::vector<ByteRange> bytes;
  for (uint64_t offset = 32; offset-- > 0;) bytes.push_back({offset, mask >> offset & 1});
  return MergeRanges(bytes);
}

TEST(ByteRangeTest, SetOperationsMatchThoseOfBitMasks) {
  std::mt19937 generator(1);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const auto first = static_cast<uint32_t>(generator());
    const auto second = static_cast<uint32_t>(generator());
    std::vector<ByteRange> both = MakeRanges(first);
    EXPECT_EQ(CountRangeBytes(both), std::popcount(first));
    EXPECT_EQ(SubtractRanges(both, MakeRanges(second)), MakeRanges(first & ~second));
    EXPECT_EQ(IntersectRanges(both, MakeRanges(second)), MakeRanges(first & second));
    std::ranges::copy(MakeRanges(second), std::back_inserter(both));
    EXPECT_EQ(MergeRanges(both), MakeRanges(first | second));
  }
}

TEST(ByteRangeTest, MergingFillsTheShortestGapsFirst) {
  const RangeList ranges = {{0, 1}, {6, 1}, {9, 1}, {20, 1}};
  EXPECT_EQ(MergeRanges(ranges, 1, 4), ranges);
  EXPECT_EQ(MergeRanges(ranges, 2), (RangeList{{0, 1}, {6, 4}, {20, 1}}));
  EXPECT_EQ(MergeRanges(ranges, 0, 2), (RangeList{{0, 10}, {20, 1}}));
  EXPECT_EQ(MergeRanges(ranges, 0, 1), (RangeList{{0, 21}}));
}

}  // namespace
}  // namespace zenith
