#include "base/confined_file_system.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

class ConfinedFileSystemTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(confined_->CreateDirectories(cache_));
    std::filesystem::create_directory(outside_);
    ASSERT_OK(WriteFileDurably(GetRealFileSystem(), target_, "original"));
  }
  void TearDown() override {
    EXPECT_EQ(ReadFile(GetRealFileSystem(), target_, 100).value(), "original");
    EXPECT_THAT(GetRealFileSystem().ListDirectory(outside_).value(), testing::SizeIs(1));
  }

  TemporaryDirectory directory_;
  const std::string cache_ = directory_.GetPath("parent/cache");
  const std::string outside_ = directory_.GetPath("outside");
  const std::string target_ = outside_ + "/file";
  const std::unique_ptr<FileSystem> confined_ = MakeConfinedFileSystem(cache_ + "/");
};

TEST_F(ConfinedFileSystemTest, WritesListsAndRemovesFilesAlsoAfterRemovalOfTheDirectory) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(confined_->CreateDirectories(cache_ + "/a/b"));
    ASSERT_OK(WriteFileDurably(*confined_, cache_ + "/a/b/file", "content"));
    EXPECT_EQ(ReadFile(GetRealFileSystem(), cache_ + "/a/b/file", 100).value(), "content");
    EXPECT_EQ(confined_->GetFileInfo(cache_ + "/a/b/file").value().size, 7);
    EXPECT_THAT(confined_->ListDirectory(cache_ + "/a/b").value(), testing::ElementsAre("file"));
    EXPECT_OK(confined_->RemoveFile(cache_ + "/a/b/file"));
    EXPECT_OK(confined_->SyncDirectory(cache_));
    std::filesystem::remove_all(cache_);
  }
}

TEST_F(ConfinedFileSystemTest, RefusesLinksAndFifos) {
  std::filesystem::create_symlink(target_, cache_ + "/symbolic");
  std::filesystem::create_symlink(outside_ + "/absent", cache_ + "/dangling");
  std::filesystem::create_symlink(outside_, cache_ + "/directory");
  std::filesystem::create_hard_link(target_, cache_ + "/hard");
  ASSERT_EQ(mkfifo((cache_ + "/fifo").c_str(), 0600), 0);
  for (const char* name : {"/symbolic", "/dangling", "/directory/file", "/hard", "/fifo"}) {
    const auto is_refused = HasError(StatusCode::kPermissionDenied, name);
    EXPECT_THAT(confined_->OpenFile(cache_ + name, OpenMode::kTruncate).status(), is_refused);
    EXPECT_THAT(LockFile(cache_ + name, *confined_).status(), is_refused);
  }
  EXPECT_FALSE(confined_->CreateDirectories(cache_ + "/directory/new").ok());
  EXPECT_FALSE(confined_->RemoveFile(cache_ + "/directory/file").ok());
  EXPECT_FALSE(confined_->RemoveFile(cache_ + "/../../outside/file").ok());
}

TEST_F(ConfinedFileSystemTest, CreatesItsDirectoryAgainAfterARename) {
  std::filesystem::rename(cache_, cache_ + ".moved");
  ASSERT_OK(confined_->CreateDirectories(cache_ + "/a"));
  EXPECT_TRUE(std::filesystem::exists(cache_ + "/a"));
  EXPECT_TRUE(std::filesystem::is_empty(cache_ + ".moved"));
}

TEST_F(ConfinedFileSystemTest, RefusesAnUntrustedLinkThatReplacesItsDirectory) {
  std::filesystem::rename(cache_, cache_ + ".moved");
  std::filesystem::create_symlink(outside_, cache_);
  // A link with a second name is as untrusted as another user's, and needs no root to set up.
  std::filesystem::create_hard_link(cache_, cache_ + ".link");
  EXPECT_THAT(WriteFileDurably(*confined_, cache_ + "/file", "content"),
              HasError(StatusCode::kPermissionDenied, "symbolic link"));
}

TEST_F(ConfinedFileSystemTest, FollowsOnlyATrustedLinkToItsDirectory) {
  const std::string link = directory_.GetPath("link");
  std::filesystem::create_symlink("parent/cache", link);
  EXPECT_OK(WriteFileDurably(*MakeConfinedFileSystem(link), link + "/file", "content"));
  if (lchown(link.c_str(), 2002, 2002) != 0) GTEST_SKIP() << "changing an owner needs root";
  EXPECT_THAT(WriteFileDurably(*MakeConfinedFileSystem(link), link + "/file", "content"),
              HasError(StatusCode::kPermissionDenied, "symbolic link"));
}

}  // namespace
}  // namespace zenith
