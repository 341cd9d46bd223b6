#include "publish/deltas/delta.h"
#include "publish/testing/start_pack_fixture.h"

namespace zenith {
namespace {

// No release has a trace. Each publish checks the content of every file.
class UntracedDeltasTest : public StartPackFixture {
 protected:
  static constexpr int kModuleCount = 60;
  static constexpr uint64_t kModuleBytes = 30'000;

  UntracedDeltasTest() {
    options_.layout = {.zstd_level = 1};
    RemoveFile("lib/a.so.1");
    RemoveFile("lib/b.so");
    for (int index = 0; index < kModuleCount; ++index) {
      WriteFile(fmt::format("lib/python3.12/{}.pyc", index), MakeRandomBytes(kModuleBytes));
    }
  }

  void ChangePrefixes(uint64_t size = 20) {
    for (const auto& [path, content] : files_) ReplaceBytes(path, 100, 20, size);
  }
};

TEST_F(UntracedDeltasTest, SuccessorStoresOneWindowOfEachChangedFile) {
  Publish("v1");
  ChangePrefixes(30);
  Publish("v2");
  EXPECT_EQ(stats_->uploaded_pack_bytes, kModuleCount * kScanWindowBytes);
  Publish("v3");
  EXPECT_EQ(stats_->uploaded_pack_bytes, 0);
}

TEST_F(UntracedDeltasTest, RepeatedPublishAndRepackKeepDeltas) {
  WriteFile("large", MakeRandomBytes(9 * kMiB));
  Publish("v1");
  ChangePrefixes();
  EXPECT_TRUE(Publish("v1"));
  EXPECT_EQ(stats_->uploaded_pack_bytes, files_.size() * kScanWindowBytes);
  EXPECT_FALSE(Publish("v1"));
  EXPECT_FALSE(Repack("v1"));
}

TEST_F(UntracedDeltasTest, PredecessorIsTheLatestEarlierVersion) {
  Publish("app-1.9/x86_64");
  const auto old_files = files_;
  for (const auto& [path, content] : old_files) WriteFile(path, MakeRandomBytes(kModuleBytes));
  Publish("app-1.2/x86_64");
  Publish("app-2.0/x86_64");
  Publish("app-1.10/arm");
  for (const auto& [path, content] : old_files) {
    RemoveFile(path);
    WriteFile(std::string(path).replace(path.find("3.12"), 4, "3.13"), content);
  }
  ChangePrefixes();
  Publish("app-1.10/x86_64");
  EXPECT_EQ(stats_->uploaded_pack_bytes, kModuleCount * kScanWindowBytes);
}

TEST_F(UntracedDeltasTest, PredecessorOfAnUnversionedNameIsTheNewestSibling) {
  Publish("nightly/Mon");
  ChangePrefixes();
  Publish("nightly/Tue");
  EXPECT_EQ(stats_->uploaded_pack_bytes, kModuleCount * kScanWindowBytes);
}

TEST_F(UntracedDeltasTest, FileIsStoredWholeIfItsBlockWouldBeSparse) {
  Publish("v1");
  for (int index = 0; const auto& [path, content] : files_) {
    const uint64_t size = index++ % 2 == 0 ? 20 : kModuleBytes;
    ReplaceBytes(path, 0, size, size);
  }
  Publish("v2");
  EXPECT_EQ(FetchRelease("v2").block_bytes, kModuleCount * kModuleBytes);
}

TEST_F(UntracedDeltasTest, ColdBytesStayBoundedOverThirtyReleases) {
  constexpr uint64_t kReleaseBytes = kModuleCount * kModuleBytes;
  Publish("v1");
  uint64_t uploaded_bytes = 0;
  for (int release = 0; release < 30; ++release) {
    ChangePrefixes();
    for (const auto& [path, content] : files_) {
      if (generator_() % 10 == 0) ReplaceBytes(path, generator_() % (kModuleBytes - 300), 300, 300);
    }
    Publish("v1");
    uploaded_bytes += stats_->uploaded_pack_bytes;
    const Fetched fetched = FetchRelease("v1");
    EXPECT_LE(fetched.block_bytes, kReleaseBytes * 11 / 10) << release;
    EXPECT_LE(fetched.pack_bytes, kReleaseBytes * 2) << release;
  }
  EXPECT_LE(uploaded_bytes, 30 * kReleaseBytes / 3);
}

}  // namespace
}  // namespace zenith
