#include "worker/prefetch/checkpoints.h"

#include <gmock/gmock.h>
#include <unistd.h>

namespace zenith {
namespace {

class CheckpointsTest : public testing::Test {
 protected:
  static constexpr uint32_t kStoredBytes = 1000;

  // Sets `slice_` to a file of `block_count` blocks in two ranges. The second range starts with the
  // page that the first two extents share.
  void MakeSlice(size_t block_count, bool is_read_whole) {
    std::vector<FileExtent> extents;
    for (size_t index = 0; index < block_count; ++index) {
      BlockRef& block = slice_.blocks.emplace_back();
      block.hash = ComputeHash(std::to_string(index));
      block.stored_size = kStoredBytes;
      block.content_size = extent_bytes_;
      extents.push_back({index * extent_bytes_, {block, 0, extent_bytes_}});
    }
    const auto file =
        std::make_shared<const PreloadFile>(PreloadFile{.is_read_whole = is_read_whole});
    slice_.ranges = {MakePageRange(file, extents, 0, 32 * page_bytes_),
                     MakePageRange(file, extents, 32 * page_bytes_, block_count * extent_bytes_)};
    file_size_ = slice_.CountClaimedBytes();
  }

  uint64_t CountUnstoredBytes() const {
    uint64_t byte_count = file_size_;
    for (const PageRange& range : slice_.ranges) {
      if (range.checkpoint_cache == nullptr) byte_count -= range.end_offset - range.begin_offset;
    }
    return byte_count;
  }

  const uint64_t page_bytes_ = getpagesize();
  // Not a multiple of the page size, so that adjacent extents share a page.
  const uint32_t extent_bytes_ = 32 * page_bytes_ + 100;
  BlockCache cache_{[] { return kMiB; }};
  Slice slice_;
  uint64_t file_size_ = 0;
};

TEST_F(CheckpointsTest, NineSinglePagesOfAPartlyReadFileProveTwoBlocks) {
  MakeSlice(3, /*is_read_whole=*/false);
  EXPECT_EQ(ProveBlocks(slice_, std::span(slice_.blocks).subspan(1), 1, cache_).size(), 2);
  std::vector<uint64_t> pages;
  for (const PageRange& range : slice_.ranges) {
    if (range.checkpoint_cache != nullptr) pages.push_back(range.begin_offset / page_bytes_);
  }
  EXPECT_THAT(pages, testing::ElementsAre(60, 61, 62, 63, 64, 65, 66, 67, 68));
  EXPECT_EQ(CountUnstoredBytes(), 9 * page_bytes_);
}

TEST_F(CheckpointsTest, TheCheckpointOfOneBlockOfAPartlyReadFileHasNoPageOfAnotherBlock) {
  MakeSlice(2, /*is_read_whole=*/false);
  const Slice original = slice_;
  for (const size_t index : {0, 1}) {
    slice_ = original;
    EXPECT_EQ(ProveBlocks(slice_, {{slice_.blocks[index]}}, 1, cache_).size(), 1);
    EXPECT_EQ(CountUnstoredBytes(), 9 * page_bytes_);
    for (const PageRange& range : slice_.ranges) {
      if (range.checkpoint_cache == nullptr) continue;
      EXPECT_GE(range.begin_offset, index * extent_bytes_);
      EXPECT_LE(range.end_offset, (index + 1) * extent_bytes_);
    }
  }
}

TEST_F(CheckpointsTest, TheCheckpointOfOneBlockOfAWhollyReadFileIsOnePageOfThatBlock) {
  MakeSlice(2, /*is_read_whole=*/true);
  ProveBlocks(slice_, {{slice_.blocks.back()}}, 1, cache_);
  EXPECT_EQ(CountUnstoredBytes(), page_bytes_);
  const auto checkpoint = std::ranges::find(slice_.ranges, &cache_, &PageRange::checkpoint_cache);
  ASSERT_NE(checkpoint, slice_.ranges.end());
  EXPECT_EQ(checkpoint->begin_offset, 33 * page_bytes_);
  EXPECT_EQ(checkpoint->extents.size(), 1);
}

TEST_F(CheckpointsTest, OnePageOfAWhollyReadFileProvesTwoBlocks) {
  MakeSlice(20, /*is_read_whole=*/true);
  EXPECT_EQ(ProveBlocks(slice_, slice_.blocks, uint64_t{10} * kStoredBytes, cache_).size(), 10);
  EXPECT_EQ(CountUnstoredBytes(), 5 * page_bytes_);
}

// A published file may equal the compressed form of another file's block.
TEST_F(CheckpointsTest, ACheckpointNamesTheBlockOfItsExtentIfARawBlockHasTheSameHash) {
  MakeSlice(2, /*is_read_whole=*/false);
  BlockRef raw_block = slice_.blocks.back();
  raw_block.content_size = raw_block.stored_size;
  ProveBlocks(slice_, {{raw_block}}, 1, cache_);
  const auto checkpoint = std::ranges::find(slice_.ranges, &cache_, &PageRange::checkpoint_cache);
  ASSERT_NE(checkpoint, slice_.ranges.end());
  EXPECT_EQ(checkpoint->extents.back().extent.block->content_size, extent_bytes_);
}

TEST_F(CheckpointsTest, ARepeatedChoiceKeepsTheCheckpointAndAddsNone) {
  MakeSlice(2, /*is_read_whole=*/true);
  const BlockRef block = slice_.blocks.front();
  for (int round = 0; round < 3; ++round)
    EXPECT_THAT(ProveBlocks(slice_, {{block}}, 1, cache_),
                testing::ElementsAre(block.hash.GetPrefix()));
  EXPECT_EQ(CountUnstoredBytes(), page_bytes_);
}

}  // namespace
}  // namespace zenith
