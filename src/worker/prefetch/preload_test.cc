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

using ReadAroundTest = ClientFixture;

TEST_F(ReadAroundTest, ReadInsideAFileFetchesBothSides) {
  Publish({{"data", GenerateRandomBytes(8 * kMiB)}});
  UseProxy();
  ASSERT_OK(OpenClient());
  ASSERT_OK(ReadFile("data", 256 * kBlockBytes, 1));
  for (const uint64_t index : {250, 260}) {
    EXPECT_TRUE(WaitUntil([&] { return WasRequested(GetBlocks("data").at(index)); }));
  }
  for (const uint64_t index : {200, 320}) EXPECT_FALSE(WasRequested(GetBlocks("data").at(index)));
}

TEST_F(ReadAroundTest, ScatteredReadsInsideAFileWasteABoundedNumberOfBytes) {
  Publish({{"data", GenerateRandomBytes(32 * kMiB)}});
  UseProxy();
  ASSERT_OK(OpenClient());
  for (uint64_t index = 1; index < 32; ++index) ASSERT_OK(ReadFile("data", index * kMiB, 1));
  EXPECT_LT(client_->GetStatus()["fetch"]["bytes"], 2 * kMiB);
}

}  // namespace
}  // namespace zenith
