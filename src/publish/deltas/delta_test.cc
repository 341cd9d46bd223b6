#include "publish/deltas/delta.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "publish/deltas/match_finder.h"

namespace zenith {
namespace {

std::string MakeRandomBytes(std::mt19937& generator, size_t size, int value_count = 256) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator() % value_count);
  return bytes;
}

TEST(MatchFinderTest, FindsBytesAroundInsertionAndReplacement) {
  std::mt19937 generator(1);
  const std::string base = MakeRandomBytes(generator, 10'000, 64);
  const std::string content =
      base.substr(0, 3000) + "inserted" + base.substr(3000, 4000) + "xy" + base.substr(7002);
  EXPECT_EQ(MatchFinder(base).FindMatches(content, 0),
            (std::vector<Match>{{0, 0, 3000}, {3008, 3000, 4000}, {7010, 7002, 2998}}));
}

TEST(MatchFinderTest, PrefersExpectedOffsetInRepeatedContent) {
  std::mt19937 generator(1);
  const std::string part = MakeRandomBytes(generator, 1024);
  const std::string base = part + part + part;
  EXPECT_EQ(MatchFinder(base).FindMatches(part, 2048), (std::vector<Match>{{0, 2048, 1024}}));
}

TEST(MatchFinderTest, MatchesAreDisjointAndEqualForRandomEdits) {
  std::mt19937 generator(1);
  uint64_t match_count = 0;
  for (int round = 0; round < 2000; ++round) {
    const std::string base = MakeRandomBytes(generator, generator() % 5000, 1 + round % 3);
    std::string content;
    for (int part = 0; part < 5; ++part) {
      content += base.substr(generator() % (base.size() + 1), generator() % 2000);
      content += MakeRandomBytes(generator, generator() % 3);
    }
    uint64_t end_offset = 0;
    for (const Match& match : MatchFinder(base).FindMatches(content, generator() % 6000)) {
      ASSERT_GE(match.offset, std::exchange(end_offset, match.offset + match.length));
      ASSERT_GE(match.length, MatchFinder::kMinMatchBytes);
      ASSERT_LE(end_offset, content.size());
      ASSERT_EQ(content.substr(match.offset, match.length),
                base.substr(match.base_offset, match.length));
      ++match_count;
    }
  }
  EXPECT_GT(match_count, 2000);
}

TEST(DeltaTest, EveryBlockOfDeltaHoldsScanWindow) {
  std::mt19937 generator(1);
  constexpr uint32_t kLiteralBlockIndex = 9;
  uint64_t matched_bytes = 0;
  for (int round = 0; round < 2000; ++round) {
    const uint64_t file_offset = generator() % 5000;
    const std::string content =
        std::string(generator() % 5000, 'a') + MakeRandomBytes(generator, generator() % 9000);
    Matches matches;
    for (uint32_t offset = generator() % 2; offset < content.size(); offset += generator() % 2) {
      const uint64_t length = std::min<uint64_t>(1 + generator() % 5000, content.size() - offset);
      const BlockRef block{.pack_offset = static_cast<uint32_t>(generator() % 3)};
      matches.push_back({file_offset + offset, {block, offset, length}});
      offset += length;
    }
    PreserveScanWindows(content, file_offset, matches);
    const uint64_t byte_count = CountMatchedBytes(matches);
    PreserveScanWindows(content, file_offset, matches);
    ASSERT_EQ(CountMatchedBytes(matches), byte_count);
    if (matches.empty()) continue;
    matched_bytes += byte_count;

    const Extent literals{BlockRef{.pack_offset = kLiteralBlockIndex}, 0,
                          content.size() - byte_count};
    std::map<uint32_t, bool> has_window_by_block;
    uint64_t end_offset = file_offset;
    for (const auto& [offset, extent] : ListDeltaExtents(matches, file_offset, literals)) {
      ASSERT_EQ(offset, std::exchange(end_offset, offset + extent.length));
      const uint32_t block_index = extent.block->pack_offset;
      ASSERT_TRUE(block_index == kLiteralBlockIndex || extent.block_offset == offset - file_offset);
      bool& has_window = has_window_by_block[block_index];
      for (uint64_t window = 0; window + kScanWindowBytes <= end_offset;
           window += kScanWindowBytes) {
        has_window |= window >= offset && content.substr(window - file_offset, kScanWindowBytes) !=
                                              std::string(kScanWindowBytes, 'a');
      }
    }
    ASSERT_EQ(end_offset, file_offset + content.size());
    for (const auto& [block_index, has_window] : has_window_by_block) ASSERT_TRUE(has_window);
  }
  EXPECT_GT(matched_bytes, 2000 * 2000);
}

}  // namespace
}  // namespace zenith
