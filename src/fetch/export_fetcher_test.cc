#include "fetch/export_fetcher.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

class ExportFetcherTest : public testing::Test {
 protected:
  // Makes "content" the only object, in a new segment.
  void WriteStore(uint64_t segment_number) {
    FileSystem& files = GetRealFileSystem();
    const ExportIndex index = {.revisions = {{1, Hash()}},
                               .last_segment_number = segment_number,
                               .objects = {{object_, segment_number, 0}}};
    ASSERT_TRUE(files.CreateDirectories(GetSegmentDirectory(store_)).ok());
    ASSERT_TRUE(WriteFileDurably(files, GetSegmentPath(store_, segment_number), "content").ok());
    ASSERT_TRUE(WriteFileDurably(files, GetExportIndexPath(store_), EncodeExportIndex(index)).ok());
  }

  const TemporaryDirectory directory_;
  const std::string store_ = directory_.path();
  const ObjectRef object_ = MakeObjectRef("content");
  const std::unique_ptr<Fetcher> fetcher_ =
      CreateReaderFetcher({.replica_urls = {MakeStoreUrl(store_)}}).value();
};

TEST_F(ExportFetcherTest, FindsAnObjectThatALaterExportHasMoved) {
  WriteStore(1);
  ASSERT_TRUE(fetcher_->GetManifest({}).ok());
  WriteStore(2);
  ASSERT_TRUE(GetRealFileSystem().RemoveFile(GetSegmentPath(store_, 1)).ok());
  EXPECT_EQ(fetcher_->GetObject(object_).value(), "content");
  EXPECT_THAT(fetcher_->GetObject(MakeObjectRef("other")),
              HasError(StatusCode::kNotFound, "outside the export"));
}

TEST_F(ExportFetcherTest, RunsEachCallbackOnceDuringUpdatesAndAStop) {
  constexpr size_t kCallCount = 2000;
  WriteStore(1);
  std::atomic<size_t> callback_count = 0;
  const auto check_result = [&](const StatusOr<FetchedBytes>& result) {
    EXPECT_TRUE(result.ok() ? result->bytes.view == "content" : absl::IsCancelled(result.status()));
    ++callback_count;
  };
  const auto start_call = [&](size_t index) {
    if (index == kCallCount / 4) WriteStore(2);
    if (index % 50 == 0) fetcher_->GetManifest({}).IgnoreError();
    if (index == kCallCount * 3 / 4) fetcher_->Stop();
    fetcher_->FetchObject(object_, static_cast<FetchPriority>(index % 2), check_result);
    return OkStatus();
  };
  ASSERT_TRUE(RunInParallel(kCallCount, /*max_threads=*/4, start_call).ok());
  EXPECT_EQ(callback_count, kCallCount);
}

}  // namespace
}  // namespace zenith
