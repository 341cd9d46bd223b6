#include "publish/testing/start_pack_fixture.h"

namespace zenith {
namespace {

// Each publish checks the content of every file.
class CompactionTest : public StartPackFixture {
 protected:
  CompactionTest() {
    for (int index = 0; index < 100; ++index) {
      WriteFile(fmt::format("modules/{}", index), MakeRandomBytes(index % 2 == 0 ? 3000 : 60'000));
      WriteFile(fmt::format("modules/{}.debug", index), MakeRandomBytes(12'000 + 1000 * index));
    }
  }

  void RemoveDebugFiles() {
    std::erase_if(files_, [&](const auto& file) {
      return file.first.ends_with(".debug") && std::filesystem::remove(source_.GetPath(file.first));
    });
  }

  double GetStoredRatio(const std::string& release) {
    double content_bytes = 0;
    for (const auto& [path, content] : files_) content_bytes += static_cast<double>(content.size());
    return static_cast<double>(FetchRelease(release).pack_bytes) / content_bytes;
  }

  void RemoveDebugFilesAndCheckRepack() {
    RemoveDebugFiles();
    Publish("v1");
    ASSERT_GT(GetStoredRatio("v1"), 1.5);
    EXPECT_TRUE(Repack("v1"));
    EXPECT_LE(GetStoredRatio("v1"), 1.2);
    EXPECT_FALSE(Repack("v1"));
  }
};

TEST_F(CompactionTest, RepackLeavesTheBytesOfRemovedFilesBehind) {
  Publish("v1");
  RemoveDebugFilesAndCheckRepack();
  EXPECT_FALSE(Publish("v1"));
}

TEST_F(CompactionTest, UsedBlocksKeepTheirHashes) {
  Publish("v1");
  RemoveDebugFiles();
  Publish("v1");
  const std::set<BlockRef> old_blocks = FetchRelease("v1").blocks;
  Repack("v1");
  uint64_t copied_bytes = 0;
  for (const BlockRef& block : FetchRelease("v1").blocks) {
    if (old_blocks.contains(block)) continue;
    copied_bytes += block.stored_size * std::ranges::count(old_blocks, block.hash, &BlockRef::hash);
  }
  EXPECT_GT(copied_bytes, stats_->uploaded_pack_bytes / 2);
}

TEST_F(CompactionTest, DeltasKeepTheirContent) {
  Publish("v1");
  for (const auto& [path, content] : files_) {
    WriteFile(path, std::string(content).insert(1500, "prefix"));
  }
  Publish("v1");
  ASSERT_GT(stats_->matched_bytes, kMiB);
  RemoveDebugFilesAndCheckRepack();
}

TEST_F(CompactionTest, PacksOfOtherPathsStayUnlessRequested) {
  options_.reuse = {.rewrite_ratio = 0, .sparse_pack_rewrite_ratio = 0};
  Publish("v1");
  RemoveDebugFiles();
  Publish("v2");
  EXPECT_FALSE(Repack("v2"));
  options_.compacts_shared_packs = true;
  EXPECT_TRUE(Repack("v2"));
  EXPECT_LE(GetStoredRatio("v2"), 1.2);
}

}  // namespace
}  // namespace zenith
