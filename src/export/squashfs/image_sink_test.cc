#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "export/file_sink.h"
#include "export/squashfs/encoding.h"

namespace zenith {
namespace {

class ImageSinkTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { ASSERT_OK(sink_->AddEntry("", MakeDirectoryEntry(""))); }

  void AddFile(const std::string& path, std::string_view published, std::string_view written) {
    Entry file = {.mode = 0644, .size = published.size(), .content_hash = ComputeHash(published)};
    file.uid = file.content_hash.GetPrefix() % 5000;
    file.SetAttributes({{"user.path", path}});
    if (sink_->TryReuseFile(path, file)) return;
    const auto writer = sink_->OpenFile(path, file).value();
    ASSERT_OK(writer->Write(written));
    ASSERT_OK(writer->Close());
  }

  void ExpectRefusal(const std::string& text) {
    const Status status = sink_->Finish();
    EXPECT_TRUE(absl::IsDataLoss(status)) << status;
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(text));
  }

  const TemporaryDirectory directory_;
  const std::unique_ptr<FileSink> sink_ =
      CreateSquashfsSink(directory_.GetPath("image"), /*uses_zstd=*/GetParam()).value();
};

TEST_P(ImageSinkTest, CorrectImageWithTablesOfSeveralBlocksPasses) {
  const std::string block(squashfs::kBlockBytes, 'x');
  const std::string hole(squashfs::kBlockBytes, '\0');
  for (int index = 0; index < 5000; ++index) {
    const std::string content = (index % 500 == 0 ? hole + block : "") + std::to_string(index);
    AddFile(fmt::format("file{}", index), content, content);
  }
  for (const std::string& content : {std::string(), block, hole, std::string("1")})
    AddFile("copy" + ComputeHash(content).ToHex(), content, content);
  ASSERT_OK(sink_->AddEntry("link", MakeSymlinkEntry("", "file1")));
  ASSERT_OK(sink_->AddHardLink("name", "file1"));
  EXPECT_OK(sink_->Finish());
}

TEST_P(ImageSinkTest, ImageWithOtherContentInAFragmentIsRefused) {
  AddFile("correct", "first", "first");
  AddFile("wrong", "published", "different");
  ExpectRefusal("\"/wrong\" differs");
}

TEST_P(ImageSinkTest, ImageWithOtherContentInABlockIsRefused) {
  AddFile("wrong", std::string(squashfs::kBlockBytes, 'a'),
          std::string(squashfs::kBlockBytes, 'b'));
  ExpectRefusal("\"/wrong\" differs");
}

INSTANTIATE_TEST_SUITE_P(Compressions, ImageSinkTest, testing::Bool());

}  // namespace
}  // namespace zenith
