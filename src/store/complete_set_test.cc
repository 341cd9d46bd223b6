#include "store/complete_set.h"

#include "base/testing/faulty_file_system.h"
#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

class CompleteSetTest : public testing::Test {
 protected:
  std::unique_ptr<CompleteSet> Open() { return CompleteSet::Open(&file_system_, path_).value(); }
  std::string ReadLog() { return ReadFile(file_system_, path_, kMiB).value(); }

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  const std::string path_ = directory_.GetPath("complete");
  const std::vector<Reference> members_ = {{ObjectKind::kCatalog, {ComputeHash("a"), 70'000}},
                                           {ObjectKind::kExtentPage, {ComputeHash("b"), 9}}};
};

TEST_F(CompleteSetTest, ReadsGoldenLog) {
  Open()->Add(members_);
  ASSERT_OK(WriteFileDurably(file_system_, path_, LoadGoldenFile("complete_set.v1", ReadLog())));
  const auto set = Open();
  for (const Reference& member : members_) EXPECT_EQ(set->Find(member.object.hash), member);
  EXPECT_FALSE(set->Contains({ComputeHash("a"), 1}));
}

TEST_F(CompleteSetTest, SkipsCorruptRecordAndAppendsAfterTornOne) {
  Open()->Add(members_);
  std::string log = ReadLog();
  log[33] ^= 1;
  ASSERT_OK(WriteFileDurably(file_system_, path_, log + "torn"));
  EXPECT_EQ(Open()->Find(members_[0].object.hash), std::nullopt);
  EXPECT_TRUE(Open()->Contains(members_[1].object));
  Open()->Add(members_);
  EXPECT_TRUE(Open()->Contains(members_[0].object));
}

TEST_F(CompleteSetTest, RemovalIsDurableOnFullDisk) {
  Open()->Add(members_);
  ASSERT_OK(file_system_.SyncFileSystem(directory_.path()));
  file_system_.SetFaultHook([](std::string_view operation, const std::string&) {
    return operation == "write" ? ResourceExhaustedError("disk full") : OkStatus();
  });
  ASSERT_OK(Open()->RetainOnly([&](const Reference& member) { return member != members_[0]; }));
  file_system_.SimulatePowerLoss();
  EXPECT_FALSE(Open()->Contains(members_[0].object));
}

}  // namespace
}  // namespace zenith
