#include "worker/prefetch/mapped_pages.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "worker/prefetch/slice_builder.h"

namespace zenith {
namespace {

const int64_t kPageBytes = getpagesize();
const int64_t kWindowPageCount = std::max<int64_t>(64 * kKiB / kPageBytes, 1);

// A file whose extents have `extent_bytes`, and whose blocks have two extents each.
std::vector<PageRange> MakeRanges(uint32_t extent_bytes, uint64_t block_count) {
  std::vector<FileExtent> extents;
  for (uint64_t index = 0; index < 2 * block_count; ++index) {
    const BlockRef block{.hash = ComputeHash(std::to_string(index / 2))};
    extents.push_back({index * extent_bytes, {block, 0, extent_bytes}});
  }
  const auto entry = std::make_shared<Entry>();
  entry->size = extents.size() * extent_bytes;
  const auto file = std::make_shared<const PreloadFile>(PreloadFile{.entry = entry});
  const uint64_t middle_offset = RoundDown(entry->size / 2 + extent_bytes / 2, kPageBytes);
  return {MakePageRange(file, extents, 0, middle_offset),
          MakePageRange(file, extents, middle_offset, entry->size)};
}

// Returns the states of the pages of `target` after faults at `fault_indexes`. The kernel aligns
// each window in the address space, in which the file starts `alignment` pages after a window.
std::vector<PageState> SimulateFaults(const ProbeTarget& target,
                                      std::span<const int64_t> fault_indexes, int64_t alignment) {
  std::vector<PageState> states;
  for (uint64_t count = 0; count < target.range.page_count; ++count) {
    const auto page_index = static_cast<int64_t>(target.range.first_page_index + count);
    const bool is_mapped = std::ranges::any_of(fault_indexes, [&](int64_t fault_index) {
      return (fault_index + alignment) / kWindowPageCount ==
             (page_index + alignment) / kWindowPageCount;
    });
    states.push_back(is_mapped ? PageState::kMapped : PageState::kUnmapped);
  }
  return states;
}

TEST(MappedPagesTest, TheExtentsAndRangesOfABlockFormOneTarget) {
  const std::vector<ProbeTarget> targets = ListProbeTargets(MakeRanges(20 * kPageBytes, 4));
  std::vector<uint64_t> first_indexes;
  for (const ProbeTarget& target : targets) {
    EXPECT_EQ(target.range.page_count, 40);
    first_indexes.push_back(target.range.first_page_index);
  }
  EXPECT_THAT(first_indexes, testing::UnorderedElementsAre(0, 40, 80, 120));
}

TEST(MappedPagesTest, AFaultInTheMiddleOfABlockProvesIt) {
  for (const ProbeTarget& target : ListProbeTargets(MakeRanges(20 * kPageBytes + 100, 4))) {
    const auto fault_index = static_cast<int64_t>(target.range.first_page_index + 20);
    for (int64_t alignment = 0; alignment < kWindowPageCount; ++alignment)
      EXPECT_TRUE(HasAccessedPage(target, SimulateFaults(target, {&fault_index, 1}, alignment)));
  }
}

TEST(MappedPagesTest, FaultsInOtherBlocksNeverProveABlock) {
  constexpr uint64_t kBlockCount = 32;
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const auto extent_bytes = static_cast<uint32_t>(kPageBytes / 2 + random() % (24 * kPageBytes));
    std::vector<PageRange> ranges = MakeRanges(extent_bytes, kBlockCount);
    if (round % 2 == 0) ranges.erase(ranges.begin());
    const int64_t block_bytes = 2 * int64_t{extent_bytes};
    for (const ProbeTarget& target : ListProbeTargets(ranges)) {
      int64_t block_index = 0;
      while (ComputeHash(std::to_string(block_index)).GetPrefix() != target.keys[0]) ++block_index;
      std::vector<int64_t> fault_indexes;
      const int64_t previous_index = block_index * block_bytes / kPageBytes - 1;
      const int64_t next_index = ((block_index + 1) * block_bytes - 1) / kPageBytes + 1;
      if (previous_index >= 0 && random() % 4 != 0) fault_indexes.push_back(previous_index);
      if (std::cmp_less(block_index + 1, kBlockCount) && random() % 4 != 0)
        fault_indexes.push_back(next_index);
      for (int64_t alignment = 0; alignment < kWindowPageCount; ++alignment)
        ASSERT_FALSE(HasAccessedPage(target, SimulateFaults(target, fault_indexes, alignment)));
    }
  }
}

}  // namespace
}  // namespace zenith
