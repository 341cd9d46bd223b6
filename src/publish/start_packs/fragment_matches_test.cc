#include "publish/deltas/delta.h"
#include "publish/testing/start_pack_fixture.h"

namespace zenith {
namespace {

// Each publish checks the content of every file.
class DeltasTest : public StartPackFixture {
 protected:
  static constexpr int kModuleCount = 20;
  static constexpr uint64_t kModuleBytes = 20'000;

  DeltasTest() {
    WriteFile("lib/a.so.1", MakeRandomBytes(kLibraryBytes / 4));
    for (int index = 0; index < kModuleCount; ++index) {
      traced_paths_.push_back(fmt::format("modules/{}.pyc", index));
      WriteFile(traced_paths_.back(), MakeRandomBytes(kModuleBytes));
    }
  }

  Profile GetProfile() const {
    Profile profile;
    for (const std::string& path : traced_paths_) {
      profile.push_back({path, files_.at(path).size(), 0, files_.at(path).size()});
    }
    return profile;
  }

  void PublishPredecessor() {
    Publish("v1");
    SetTraces("v1", {{GetProfile()}});
    Repack("v1");
  }

  void ChangePrefixes(uint64_t size = 20) {
    for (const std::string& path : traced_paths_) ReplaceBytes(path, 5000, 20, size);
  }

  std::vector<std::string> traced_paths_ = {"lib/a.so.1"};
};

TEST_F(DeltasTest, SuccessorStoresOneWindowOfEachChangedFile) {
  PublishPredecessor();
  ChangePrefixes(30);
  Publish("v2");
  EXPECT_EQ(stats_->uploaded_pack_bytes, traced_paths_.size() * kScanWindowBytes);
}

TEST_F(DeltasTest, SuccessorOfFirstReleaseCopiesItsBlocksToStartPacks) {
  for (const std::string& path : traced_paths_) {
    WriteFile(path + ".debug", MakeRandomBytes(5 * kModuleBytes));
  }
  Publish("v1");
  SetTraces("v1", {{GetProfile()}});
  const Fetched old_fetched = GetFetched("v1", GetProfile());
  ASSERT_GT(old_fetched.pack_bytes, 2 * old_fetched.block_bytes);
  ChangePrefixes();
  Publish("v2");
  const Fetched fetched = GetFetched("v2", GetProfile());
  uint64_t uncached_bytes = 0;
  for (const BlockRef& block : fetched.blocks) {
    if (std::ranges::count(old_fetched.blocks, block.hash, &BlockRef::hash) > 0) continue;
    uncached_bytes += block.stored_size;
  }
  EXPECT_EQ(uncached_bytes, traced_paths_.size() * kScanWindowBytes);
  EXPECT_LE(fetched.pack_bytes, old_fetched.block_bytes * 3 / 2);
}

TEST_F(DeltasTest, RepeatedPublishAndRepackKeepDeltas) {
  PublishPredecessor();
  ChangePrefixes();
  EXPECT_TRUE(Publish("v1"));
  EXPECT_GT(stats_->matched_bytes, kModuleCount * kModuleBytes / 2);
  EXPECT_FALSE(Publish("v1"));
  EXPECT_FALSE(Repack("v1"));
  ReplaceBytes("modules/0.pyc", 5000, 8, 8);
  EXPECT_TRUE(Publish("v1"));
  EXPECT_EQ(stats_->uploaded_pack_bytes, kScanWindowBytes);
}

TEST_F(DeltasTest, UntracedPieceOfTracedFileIsDelta) {
  Publish("v1");
  SetTraces("v1", {{{{"lib/b.so", kLibraryBytes, 0, kPageBytes}}}});
  Repack("v1");
  ReplaceBytes("lib/b.so", kLibraryBytes / 2 + 10, 1, 1);
  Publish("v1");
  EXPECT_EQ(stats_->uploaded_pack_bytes, kScanWindowBytes);
}

TEST_F(DeltasTest, MostlyChangedFilesAreStoredWhole) {
  PublishPredecessor();
  for (int index = 1; index <= kModuleCount; ++index) {
    ReplaceBytes(traced_paths_[index], 0, kModuleBytes / 2, kModuleBytes / 2);
  }
  const uint64_t old_bytes = GetFetched("v1", GetProfile()).block_bytes;
  Publish("v2");
  EXPECT_LE(GetFetched("v2", GetProfile()).block_bytes, old_bytes * 11 / 10);
}

TEST_F(DeltasTest, ColdBytesStayBoundedOverThirtyReleases) {
  PublishPredecessor();
  uint64_t read_bytes = 0;
  for (const ProfileStep& step : GetProfile()) read_bytes += step.length;
  uint64_t uploaded_bytes = 0;
  for (int release = 0; release < 30; ++release) {
    ChangePrefixes();
    for (int edit = 0; edit < 20; ++edit) {
      const std::string& path = traced_paths_[edit % 2 == 0 ? 0 : 1 + generator_() % kModuleCount];
      ReplaceBytes(path, generator_() % (files_.at(path).size() - 300), 300, 300);
    }
    Publish("v1");
    uploaded_bytes += stats_->uploaded_pack_bytes;
    const Fetched fetched = GetFetched("v1", GetProfile());
    EXPECT_LE(fetched.block_bytes, read_bytes * 11 / 10) << release;
    EXPECT_LE(fetched.pack_bytes, read_bytes * 3 / 2) << release;
    EXPECT_LE(fetched.packs.size(), 12) << release;
  }
  EXPECT_LE(uploaded_bytes, 30 * read_bytes / 3);
}

TEST_F(DeltasTest, DisabledDeltasStoreChangedFilesWhole) {
  PublishPredecessor();
  ChangePrefixes();
  options_.are_deltas_disabled = true;
  Publish("v2");
  EXPECT_EQ(stats_->matched_bytes, 0);
  EXPECT_GT(stats_->uploaded_pack_bytes, kModuleCount * kModuleBytes);
}

}  // namespace
}  // namespace zenith
