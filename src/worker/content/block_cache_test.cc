#include "worker/content/block_cache.h"

#include <gtest/gtest.h>

#include "base/signing.h"

namespace zenith {
namespace {

TEST(BlockCacheTest, KeepsOnlyTheRequestedPartAndReturnsItOnce) {
  const std::string content = GenerateRandomBytes(64 * kKiB);
  BlockRef block;
  block.hash = ComputeHash(content);
  block.stored_size = block.content_size = content.size();
  BlockCache cache([] { return kMiB; });
  const BlockPart part{block, 1000, 4096};
  cache.InsertPart(part, content.substr(part.offset, part.length));
  std::string output(part.length, '\0');
  EXPECT_FALSE(cache.TakePart({block, part.offset + 1, part.length}, output));
  EXPECT_TRUE(cache.TakePart(part, output));
  EXPECT_EQ(output, content.substr(part.offset, part.length));
  EXPECT_FALSE(cache.TakePart(part, output));
  EXPECT_EQ(cache.Find(block), nullptr);
}

}  // namespace
}  // namespace zenith
