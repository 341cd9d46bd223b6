#include "store/object_store.h"

#include <fstream>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

class ObjectStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(file_system_.CreateDirectories(directory_.GetPath("objects")));
    ASSERT_OK(file_system_.CreateDirectories(directory_.GetPath("staging")));
    Reopen();
  }

  void Reopen() {
    store_.reset();
    store_ = ObjectStore::Open(&file_system_, directory_.GetPath("objects"),
                               directory_.GetPath("staging"))
                 .value();
  }

  void LosePower(uint64_t seed) {
    store_.reset();
    file_system_.SimulatePowerLoss(seed);
    Reopen();
  }

  Status Put(const std::string& bytes) { return store_->Put(ComputeHash(bytes), bytes); }

  void FailOperation(std::string_view failing_operation) {
    file_system_.SetFaultHook([=](std::string_view operation, const std::string&) {
      return operation == failing_operation ? ResourceExhaustedError("disk full") : OkStatus();
    });
  }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  std::unique_ptr<ObjectStore> store_;
};

TEST_F(ObjectStoreTest, ObjectIsReadableAsSoonAsPutReturns) {
  for (int index = 0; index < 300; ++index) {
    const std::string bytes = fmt::format("object {}", index);
    ASSERT_OK(Put(bytes));
    ASSERT_EQ(store_->Get(MakeObjectRef(bytes)).value(), bytes);
    ASSERT_EQ(store_->ReadRange(ComputeHash(bytes), 1, 3).value(), "bje");
  }
}

TEST_F(ObjectStoreTest, ContainsChecksTheSize) {
  ASSERT_OK(Put("content"));
  EXPECT_TRUE(store_->Contains(MakeObjectRef("content")).value());
  EXPECT_FALSE(store_->Contains({ComputeHash("content"), 3}).value());
  EXPECT_FALSE(store_->Contains(MakeObjectRef("other")).value());
}

TEST_F(ObjectStoreTest, SyncedObjectsSurvivePowerLossAndOthersAreNeverTorn) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const std::string synced = fmt::format("synced {}", seed);
    const std::string unsynced = fmt::format("unsynced {}", seed);
    ASSERT_OK(Put(synced));
    ASSERT_OK(store_->Sync(0));
    ASSERT_OK(Put(unsynced));
    LosePower(seed);
    EXPECT_OK(store_->Get(MakeObjectRef(synced)));
    EXPECT_FALSE(absl::IsDataLoss(store_->Get(MakeObjectRef(unsynced)).status()));
  }
}

TEST_F(ObjectStoreTest, SyncCoversObjectsThatKilledProcessLeftUnsynced) {
  ASSERT_OK(Put("content"));
  Reopen();
  ASSERT_OK(store_->Sync(0));
  LosePower(0);
  EXPECT_OK(store_->Get(MakeObjectRef("content")));
}

TEST_F(ObjectStoreTest, FullDiskLeavesNoFile) {
  FailOperation("write");
  EXPECT_THAT(Put("content"), HasError(StatusCode::kResourceExhausted, "disk full"));
  EXPECT_FALSE(store_->Contains(MakeObjectRef("content")).value());
  EXPECT_THAT(file_system_.ListDirectory(directory_.GetPath("staging")).value(),
              testing::IsEmpty());
}

TEST_F(ObjectStoreTest, FailedFlushIsReportedToEveryEarlierCaller) {
  FailOperation("sync");
  ASSERT_OK(Put("content"));
  EXPECT_THAT(store_->Sync(0), HasError(StatusCode::kResourceExhausted, "disk full"));
  file_system_.SetFaultHook(nullptr);
  EXPECT_FALSE(store_->Sync(0).ok());
  EXPECT_OK(store_->Sync(store_->GetLostObjectCount()));
  EXPECT_FALSE(store_->Contains(MakeObjectRef("content")).value());
}

TEST_F(ObjectStoreTest, ReadErrorIsNotAbsence) {
  FailOperation("stat");
  EXPECT_THAT(store_->Contains(MakeObjectRef("content")),
              HasError(StatusCode::kResourceExhausted, ""));
}

TEST_F(ObjectStoreTest, PutReplacesCorruptCopy) {
  const ObjectRef object = MakeObjectRef("content");
  ASSERT_OK(Put("content"));
  ASSERT_OK(store_->Sync(0));
  std::ofstream(directory_.GetPath(GetObjectPath(object.hash))) << "CONTENT";
  EXPECT_THAT(store_->Get(object), HasError(StatusCode::kDataLoss, object.hash.ToHex()));
  ASSERT_OK(Put("content"));
  ASSERT_OK(store_->Sync(0));
  EXPECT_OK(store_->Get(object));
}

TEST_F(ObjectStoreTest, WatcherReportsOnlyChangesByOthers) {
  ASSERT_OK(store_->watcher().Start());
  for (const char* content : {"kept", "swept", "deleted"}) ASSERT_OK(Put(content));
  ASSERT_OK(store_->Sync(0));
  const Hash swept = ComputeHash("swept");
  const Hash deleted = ComputeHash("deleted");
  ASSERT_OK(store_->Remove(swept));
  ASSERT_OK(file_system_.RemoveFile(directory_.GetPath(GetObjectPath(deleted))));
  EXPECT_FALSE(store_->Verify(swept).ok());
  EXPECT_FALSE(store_->Verify(deleted).ok());
  EXPECT_THAT(store_->ListCorruptObjects(), testing::ElementsAre(deleted));
  const ObjectWatcher::Changes changes = store_->watcher().TakeChanges();
  EXPECT_THAT(changes.hashes, testing::ElementsAre(deleted));
  EXPECT_FALSE(changes.is_incomplete);
}

TEST_F(ObjectStoreTest, VerifyReadsAnUnchangedFileOnlyAfterMaxAge) {
  const ObjectRef object = MakeObjectRef("content");
  ASSERT_OK(Put("content"));
  ASSERT_OK(store_->Sync(0));
  FailOperation("read");
  EXPECT_OK(store_->Verify(object.hash));
  EXPECT_FALSE(store_->Verify(object.hash, Duration(0)).ok());
  EXPECT_FALSE(store_->Contains(object).value());
  file_system_.SetFaultHook(nullptr);
  EXPECT_OK(store_->Verify(object.hash));
  EXPECT_TRUE(store_->Contains(object).value());
}

}  // namespace
}  // namespace zenith
