#include "base/file_system.h"

#include "base/signing.h"
#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

TEST(FileSystemTest, DurableWriteLeavesOldOrNewContentAfterPowerLossAtAnyStep) {
  for (int operation_count = 0; operation_count < 7; ++operation_count) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      const TemporaryDirectory directory;
      const std::string path = directory.GetPath("file");
      FaultyFileSystem file_system;
      ASSERT_OK(WriteFileDurably(file_system, path, "old"));
      file_system.FailAfter(operation_count, UnavailableError("injected"));
      const bool confirmed = WriteFileDurably(file_system, path, "new").ok();
      file_system.SimulatePowerLoss(seed);
      ASSERT_OK_AND_ASSIGN(const std::string content, ReadFile(file_system, path, 100));
      EXPECT_TRUE(content == "new" || (content == "old" && !confirmed)) << content;
    }
  }
}

TEST(FileSystemTest, PowerLossDropsUnsyncedContentAndNames) {
  const TemporaryDirectory directory;
  FaultyFileSystem file_system;
  ASSERT_OK((*file_system.OpenFile(directory.GetPath("a"), OpenMode::kCreateNew))->WriteAt(0, "a"));
  ASSERT_OK(file_system.SyncDirectory(directory.path()));
  ASSERT_OK((*file_system.OpenFile(directory.GetPath("b"), OpenMode::kCreateNew))->Sync());
  file_system.SimulatePowerLoss();
  EXPECT_EQ(*ReadFile(file_system, directory.GetPath("a"), 100), "");
  EXPECT_THAT(ReadFile(file_system, directory.GetPath("b"), 100),
              HasError(StatusCode::kNotFound, "/b"));
}

TEST(FileSystemTest, ReadFileEnforcesItsLimit) {
  EXPECT_THAT(ReadFile(GetRealFileSystem(), "/dev/zero", 10000),
              HasError(StatusCode::kResourceExhausted, "10000"));
}

TEST(FileSystemTest, LockIsExclusive) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(FileDescriptor lock, LockFile(directory.GetPath("lock")));
  EXPECT_THAT(LockFile(directory.GetPath("lock")),
              HasError(StatusCode::kFailedPrecondition, "locked"));
  lock.Reset();
  EXPECT_OK(LockFile(directory.GetPath("lock")));
}

TEST(KeyFileTest, LoadsEditedFilesAndNeverOverwritesPrivateKey) {
  const TemporaryDirectory directory;
  const PrivateKey key = PrivateKey::Generate();
  const std::string path = directory.GetPath("key");
  ASSERT_OK(key.Save(path));
  EXPECT_EQ(PrivateKey::Generate().Save(path).code(), StatusCode::kAlreadyExists);
  EXPECT_THAT(PublicKey::Load(path),
              HasError(StatusCode::kInvalidArgument, "found a zenith-private-key"));
  const std::string signature = PrivateKey::Load(path)->Sign("message");

  ASSERT_OK(
      WriteFileDurably(GetRealFileSystem(), path,
                       "\xEF\xBB\xBFzenith-public-key  " + key.public_key().ToHex() + " \r\n\r\n"));
  EXPECT_TRUE(PublicKey::Load(path)->Verify("message", signature));
  EXPECT_FALSE(PublicKey::Load(path)->Verify("other message", signature));
}

}  // namespace
}  // namespace zenith
