#include "publish/chunker.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <string>

namespace zenith {
namespace {

constexpr size_t kTargetBytes = 16384;

// Returns pseudo-random bytes, none of them zero.
std::string MakeNonZeroBytes(size_t size, uint32_t seed) {
  std::mt19937 generator(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(1 + generator() % 255);
  return bytes;
}

std::set<std::string> GetChunkContents(const std::string& content) {
  std::set<std::string> contents;
  size_t offset = 0;
  for (const Chunk& chunk : SplitIntoChunks(content, kTargetBytes)) {
    contents.insert(content.substr(offset, chunk.size));
    offset += chunk.size;
  }
  EXPECT_EQ(offset, content.size());
  return contents;
}

TEST(ChunkerTest, EmptyContentHasNoChunks) {
  EXPECT_TRUE(SplitIntoChunks("", kTargetBytes).empty());
}

TEST(ChunkerTest, SizesStayWithinBoundsAndAverageNearTheTarget) {
  const std::string content = MakeNonZeroBytes(500 * kTargetBytes, 1);
  const std::vector<Chunk> chunks = SplitIntoChunks(content, kTargetBytes);
  for (size_t index = 0; index + 1 < chunks.size(); ++index) {
    EXPECT_GE(chunks[index].size, kTargetBytes / 2);
    EXPECT_LE(chunks[index].size, 2 * kTargetBytes);
  }
  EXPECT_NEAR(static_cast<double>(chunks.size()), 500, 50);
}

TEST(ChunkerTest, InsertionChangesOnlyNearbyChunks) {
  std::string content = MakeNonZeroBytes(100 * kTargetBytes, 2);
  const std::set<std::string> old_chunks = GetChunkContents(content);
  content.insert(10 * kTargetBytes, "inserted");
  int new_chunk_count = 0;
  for (const std::string& chunk : GetChunkContents(content)) {
    if (!old_chunks.contains(chunk)) ++new_chunk_count;
  }
  EXPECT_GE(new_chunk_count, 1);
  EXPECT_LE(new_chunk_count, 4);
}

TEST(ChunkerTest, FindsAZeroRunOfMinimumLengthAtAnyOffset) {
  for (const size_t offset : {size_t{1}, size_t{4096}, kMinZeroRunBytes, kMinZeroRunBytes + 1}) {
    const std::string content =
        MakeNonZeroBytes(offset, 3) + std::string(kMinZeroRunBytes, '\0') + "end";
    const std::vector<Chunk> expected = {
        {.size = offset}, {.size = kMinZeroRunBytes, .is_zero_run = true}, {.size = 3}};
    EXPECT_EQ(SplitIntoChunks(content, 2 * kMinZeroRunBytes), expected) << offset;
  }
}

TEST(ChunkerTest, ShorterZeroRunsAreData) {
  const std::string run(kMinZeroRunBytes - 1, '\0');
  for (const Chunk& chunk : SplitIntoChunks(run + "a" + run + "b" + run, kTargetBytes)) {
    EXPECT_FALSE(chunk.is_zero_run);
  }
}

}  // namespace
}  // namespace zenith
