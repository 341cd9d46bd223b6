#include "worker/prefetch/slice_builder.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace zenith {
namespace {

const uint64_t kPageBytes = getpagesize();
// Not a multiple of the page size, so that the two extents share a page.
const uint32_t kExtentBytes = 32 * kPageBytes + 100;
constexpr uint32_t kStoredBytes = 1000;

// Returns a file of two blocks in two ranges. The second range starts with the shared page.
Slice MakeSlice(bool is_read_whole) {
  Slice slice;
  std::vector<FileExtent> extents;
  for (const char* name : {"first", "second"}) {
    BlockRef& block = slice.blocks.emplace_back();
    block.hash = ComputeHash(name);
    block.stored_size = kStoredBytes;
    block.content_size = kExtentBytes;
    FileExtent& item = extents.emplace_back(FileExtent{extents.size() * kExtentBytes});
    item.extent.block = block;
    item.extent.length = kExtentBytes;
    slice.stored_bytes += kStoredBytes;
  }
  const auto file =
      std::make_shared<const PreloadFile>(PreloadFile{.is_read_whole = is_read_whole});
  slice.ranges = {{file, 0, 32 * kPageBytes, {extents.front()}},
                  {file, 32 * kPageBytes, uint64_t{2} * kExtentBytes, extents}};
  return slice;
}

TEST(SliceTest, ACheckpointIsRarelyThePageThatTwoExtentsShare) {
  size_t small_checkpoint_count = 0;
  for (uint64_t random_number = 0; random_number < kStoredBytes; ++random_number) {
    Slice slice = MakeSlice(/*is_read_whole=*/false);
    const uint64_t claimed_bytes = slice.CountClaimedBytes();
    slice.TakeCheckpoint(slice.blocks, random_number);
    if (claimed_bytes - slice.CountClaimedBytes() < 32 * kPageBytes) ++small_checkpoint_count;
  }
  EXPECT_LE(small_checkpoint_count, 1);
}

TEST(SliceTest, TheCheckpointOfAWhollyReadFileIsOnePageOfOneBlock) {
  Slice slice = MakeSlice(/*is_read_whole=*/true);
  const uint64_t claimed_bytes = slice.CountClaimedBytes();
  slice.TakeCheckpoint(slice.blocks, kStoredBytes);
  EXPECT_EQ(claimed_bytes - slice.CountClaimedBytes(), kPageBytes);
  const BlockPart checkpoint = slice.checkpoints.at(0);
  EXPECT_EQ(checkpoint.block, slice.blocks.back());
  EXPECT_EQ(checkpoint.offset, 33 * kPageBytes - kExtentBytes);
  EXPECT_EQ(checkpoint.length, kPageBytes);
}

// A published file may equal the compressed form of another file's block.
TEST(SliceTest, ACheckpointLiesWithinItsBlockIfARawBlockHasTheSameHash) {
  Slice slice = MakeSlice(/*is_read_whole=*/true);
  BlockRef raw_block = slice.blocks.back();
  raw_block.content_size = raw_block.stored_size;
  slice.TakeCheckpoint({{raw_block}}, 0);
  const BlockPart checkpoint = slice.checkpoints.at(0);
  EXPECT_LE(checkpoint.offset + checkpoint.length, checkpoint.block.content_size);
}

TEST(SliceTest, ABlockWhosePagesAreAlreadyTakenNeedsNoFurtherCheckpoint) {
  Slice slice = MakeSlice(/*is_read_whole=*/false);
  const BlockRef block = slice.blocks.front();
  for (int draw_count = 0; draw_count < 3; ++draw_count)
    EXPECT_EQ(slice.TakeCheckpoint({{block}}, 0), block.hash);
  EXPECT_EQ(slice.checkpoints.size(), 2);
}

}  // namespace
}  // namespace zenith
