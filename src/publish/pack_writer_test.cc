#include "publish/pack_writer.h"

#include <gtest/gtest.h>

#include "base/signing.h"

namespace zenith {
namespace {

constexpr uint64_t kBlockBytes = 8 * kKiB;
constexpr uint64_t kPackBytes = 16 * kBlockBytes;

class PackWriterTest : public testing::Test {
 protected:
  // Adds `count` incompressible pieces and returns the location of the last one.
  PieceLocation AddPieces(int count, uint64_t size, uint64_t file_size) {
    PieceLocation location;
    for (int index = 0; index < count; ++index) {
      location = writer_.AddPiece(GenerateRandomBytes(size), file_size);
    }
    return location;
  }

  BlockRef GetBlock(const PieceLocation& location) { return writer_.ResolveBlock(*location.block); }

  PackWriter writer_{{kBlockBytes, kPackBytes}, 2, [](const ObjectRef&, const std::string&) {}};
};

TEST_F(PackWriterTest, SmallPiecesShareBlocksUpToTheBlockSize) {
  const PieceLocation eighth = AddPieces(8, kKiB, kKiB);
  const PieceLocation ninth = AddPieces(1, kKiB, kKiB);
  EXPECT_EQ(eighth.block_offset, 7 * kKiB);
  EXPECT_EQ(ninth.block_offset, 0);
  EXPECT_EQ(GetBlock(ninth).pack_offset, kBlockBytes);
  EXPECT_EQ(GetBlock(ninth).pack, GetBlock(eighth).pack);
}

TEST_F(PackWriterTest, PackEndsAtThePackSize) {
  EXPECT_EQ(GetBlock(AddPieces(17, kBlockBytes, kBlockBytes)).pack.size, kBlockBytes);
}

TEST_F(PackWriterTest, LargeFileDoesNotSeparateItsSmallNeighbors) {
  const PieceLocation before = AddPieces(1, kBlockBytes, kBlockBytes);
  const PieceLocation large = AddPieces(20, kBlockBytes, 20 * kBlockBytes);
  const PieceLocation after = AddPieces(1, kBlockBytes, kBlockBytes);
  EXPECT_EQ(GetBlock(before).pack, GetBlock(after).pack);
  EXPECT_NE(GetBlock(before).pack, GetBlock(large).pack);
}

TEST_F(PackWriterTest, GapEndsAPackUnlessItIsStillSmall) {
  const PieceLocation first = AddPieces(1, kBlockBytes, kBlockBytes);
  writer_.SkipPiece(4 * kBlockBytes, kBlockBytes);
  const PieceLocation second = AddPieces(5, kBlockBytes, kBlockBytes);
  writer_.SkipPiece(4 * kBlockBytes, kBlockBytes);
  const PieceLocation third = AddPieces(1, kBlockBytes, kBlockBytes);
  EXPECT_EQ(GetBlock(first).pack, GetBlock(second).pack);
  EXPECT_NE(GetBlock(second).pack, GetBlock(third).pack);
}

}  // namespace
}  // namespace zenith
