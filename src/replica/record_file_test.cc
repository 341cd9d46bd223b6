#include "replica/record_file.h"

#include "base/testing/faulty_file_system.h"
#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "replica/testing/test_publisher.h"

namespace zenith::replication {
namespace {

class RecordFileTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(repository_->Commit(publisher_.Publish({}), publisher_.GetSyncOptions()));
  }

  std::string GetPath(const std::string& name) const {
    return repository_->state_directory() + "/" + name;
  }
  void WriteStateFile(const std::string& name, std::string_view text = "") {
    ASSERT_OK(WriteFileDurably(file_system_, GetPath(name), text));
  }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  TestPublisher publisher_;
  const std::unique_ptr<Repository> repository_ =
      Repository::Open(&file_system_, directory_.GetPath("node")).value();
  const std::string released_record_ = LoadGoldenFile("epoch.v1", "");
  const NodeRecord released_origin_{.role = Role::kOrigin,
                                    .epoch = Epoch{.id = 7, .first_revision = 1, .limit = 1000},
                                    .replica_urls = {"http://a", "http://b"}};
};

TEST_F(RecordFileTest, RecordSurvivesPowerLoss) {
  ASSERT_OK(WriteNodeRecord(*repository_, released_origin_));
  file_system_.SimulatePowerLoss();
  EXPECT_EQ(ReadNodeRecord(*repository_), released_origin_);
}

TEST_F(RecordFileTest, MigratesTheFilesOfAReleasedOrigin) {
  ASSERT_OK(file_system_.CreateDirectories(GetPath("index")));
  EXPECT_EQ(ReadNodeRecord(*repository_), NodeRecord{.role = Role::kOrigin});
  WriteStateFile("epoch", released_record_);
  WriteStateFile("confirmed", "12");
  WriteStateFile("mirror");
  WriteStateFile("unreviewed", "3 4");
  NodeRecord expected = released_origin_;
  expected.confirmed_revision = 12;
  expected.review = {3, 4};
  EXPECT_EQ(MigrateNodeRecord(*repository_), expected);
  file_system_.SimulatePowerLoss();
  EXPECT_FALSE(file_system_.GetFileInfo(GetPath("unreviewed")).ok());
  EXPECT_EQ(ReadNodeRecord(*repository_), expected);
}

TEST_F(RecordFileTest, UnmarkedDirectoryWithoutAnIndexStaysAMirror) {
  ASSERT_OK(repository_->Commit(publisher_.Publish({}), publisher_.GetSyncOptions()));
  EXPECT_EQ(MigrateNodeRecord(*repository_).role, Role::kMirror);
  ASSERT_OK(file_system_.CreateDirectories(GetPath("index")));
  EXPECT_EQ(ReadNodeRecord(*repository_).role, Role::kMirror);
}

TEST_F(RecordFileTest, MigratesTheFilesOfAReleasedReplica) {
  WriteStateFile("follower");
  EXPECT_EQ(ReadNodeRecord(*repository_).role, Role::kMirror);
  WriteStateFile("epoch", released_record_);
  EXPECT_EQ(ReadNodeRecord(*repository_).role, Role::kReplica);
  EXPECT_EQ(ReadNodeRecord(*repository_).phase, SyncPhase::kVerified);
  WriteStateFile("unverified-epoch");
  EXPECT_EQ(MigrateNodeRecord(*repository_).phase, SyncPhase::kUnverified);
  EXPECT_FALSE(file_system_.GetFileInfo(GetPath("unverified-epoch")).ok());
  WriteStateFile("follower");
  WriteStateFile("mirror");
  WriteStateFile("first-sync");
  WriteStateFile("discovered-replicas", "http://c\nhttp://d\n");
  NodeRecord expected = released_origin_;
  expected.role = Role::kMirror;
  expected.phase = SyncPhase::kFirstSync;
  expected.discovered_urls = {"http://c", "http://d"};
  MigrateNodeRecord(*repository_);
  EXPECT_EQ(ReadNodeRecord(*repository_), expected);
}

TEST_F(RecordFileTest, CorruptRecordCountsAsLost) {
  std::string text = released_record_;
  WriteStateFile("epoch", text.replace(text.rfind("1000"), 4, "1001"));
  WriteStateFile("follower");
  NodeRecord expected = MakeLostRecord();
  expected.review = {0, repository_->GetHead()->manifest.revision};
  EXPECT_EQ(MigrateNodeRecord(*repository_), expected);
  EXPECT_EQ(ReadNodeRecord(*repository_), expected);
}

}  // namespace
}  // namespace zenith::replication
