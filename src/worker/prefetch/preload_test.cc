#include "format/profile.h"
#include "worker/prefetch/preload_list.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

TEST(PreloadListTest, RecordsShareTheirDirectoryAndTruncationDropsWholeRecords) {
  PreloadList list;
  list.AddRange("a/b/one", 1, 2);
  list.AddRange("a/b/empty", 0, 0);
  list.AddRange("a/b/two", 3, 4);
  list.AddRange("top", 5, 6);
  const auto format_records = [](std::string_view bytes) {
    std::string text;
    while (const std::optional<PreloadRecord> record = TakePreloadRecord(bytes)) {
      text += fmt::format("{} {} {};", record->name, record->offset, record->length);
    }
    return text;
  };
  const std::string expected = "a/b/ 0 0;one 1 2;two 3 4;. 0 0;top 5 6;";
  EXPECT_EQ(format_records(list.bytes()), expected);
  for (size_t size = 0; size < list.bytes().size(); ++size) {
    EXPECT_TRUE(expected.starts_with(format_records(list.bytes().substr(0, size))));
  }
}

// Models the kernel, which passes on no read of a preloaded page.
class PreloadTest : public ClientFixture {
 protected:
  ~PreloadTest() override { client_.reset(); }

  void Start(const TestFiles& files) {
    Publish(files);
    UseProxy();
    ASSERT_OK(OpenClient());
    client_->SetPreloadHandler({[this](const ObjectRef&, const PreloadList& list) {
      const std::lock_guard lock(mutex_);
      std::string_view bytes = list.bytes();
      while (const std::optional<PreloadRecord> record = TakePreloadRecord(bytes)) {
        if (record->name == std::string("data"))
          ranges_.emplace_back(record->offset, record->length);
      }
    }});
  }

  bool IsPreloaded(uint64_t offset) {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(ranges_,
                               [&](auto range) { return offset - range.first < range.second; });
  }

  std::mutex mutex_;
  std::vector<std::pair<uint64_t, uint64_t>> ranges_;  // Offsets and lengths in the file "data".
};

TEST_F(PreloadTest, CheckpointsAloneAdvanceAProfileBeyondItsInitialLookahead) {
  constexpr uint64_t kSize = 40 * kMiB;
  Start({{"app/main", "program"},
         {"app/data", GenerateRandomBytes(kSize)},
         {"app/.zenith-profiles/job",
          EncodeProfile({{"main", 7, 0, 7}, {"data", kSize, 0, kSize}})}});
  ASSERT_OK(ReadFile("app/main"));
  ASSERT_OK(ReadFile("app/data", 0, 1));
  uint64_t read_count = 0;
  for (uint64_t offset = 0; offset < kSize - 5 * kMiB; offset += kBlockBytes) {
    ASSERT_TRUE(WaitUntil(
        [&] { return IsPreloaded(offset + 4 * kMiB) || IsPreloaded(offset + 5 * kMiB); }));
    ASSERT_TRUE(WaitUntil([&] { return IsPreloaded(offset) || IsPreloaded(offset + 128 * kKiB); }));
    if (IsPreloaded(offset)) continue;
    ASSERT_OK(ReadFile("app/data", offset, kBlockBytes));
    ++read_count;
  }
  EXPECT_LT(read_count, kSize / kBlockBytes / 10);
}

TEST_F(PreloadTest, ReadInsideAFileFetchesAndPreloadsBothSides) {
  Start({{"data", GenerateRandomBytes(8 * kMiB)}});
  ASSERT_OK(ReadFile("data", 256 * kBlockBytes, 1));
  for (const uint64_t index : {250, 260}) {
    EXPECT_TRUE(WaitUntil([&] {
      return IsPreloaded(index * kBlockBytes) || IsPreloaded((index + 1) * kBlockBytes);
    }));
    EXPECT_TRUE(WasRequested(GetBlocks("data").at(index)));
  }
  for (const uint64_t index : {200, 320}) EXPECT_FALSE(WasRequested(GetBlocks("data").at(index)));
}

TEST_F(PreloadTest, ScatteredReadsInsideAFileWasteABoundedNumberOfBytes) {
  Start({{"data", GenerateRandomBytes(32 * kMiB)}});
  for (uint64_t index = 1; index < 32; ++index) ASSERT_OK(ReadFile("data", index * kMiB, 1));
  EXPECT_LT(client_->GetStatus()["fetch"]["bytes"], 2 * kMiB);
}

}  // namespace
}  // namespace zenith
