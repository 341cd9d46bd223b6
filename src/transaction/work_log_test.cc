#include "transaction/work_log.h"

#include <fstream>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

class WorkLogTest : public testing::Test {
 protected:
  // Returns the bytes of a log that creates "old" and renames it to "new".
  std::string WriteRename() {
    const auto log = WorkLog::Open(directory_.path()).value();
    WorkNode* node = &log->AddNode();
    EXPECT_OK(log->SetLinks({{{log->root(), "old"}, node}}));
    EXPECT_OK(log->SetLinks({{{log->root(), "new"}, node}, {{log->root(), "old"}, nullptr}}));
    return ReadFile(GetRealFileSystem(), directory_.GetPath("log"), kMiB).value();
  }

  StatusOr<std::unique_ptr<WorkLog>> Replay(const std::string& bytes) {
    std::ofstream(directory_.GetPath("log")) << bytes;
    return WorkLog::Open(directory_.path());
  }

  TemporaryDirectory directory_;
};

TEST_F(WorkLogTest, ALogThatEndsAnywhereHasNoHalfRenameAndCanBeContinued) {
  const std::string bytes = WriteRename();
  for (size_t size = 0; size <= bytes.size(); ++size) {
    ASSERT_OK_AND_ASSIGN(auto log, Replay(bytes.substr(0, size)));
    ASSERT_OK(log->SetLinks({{{log->root(), "later"}, &log->AddNode()}}));
    ASSERT_OK_AND_ASSIGN(log, WorkLog::Open(directory_.path()));
    auto& children = log->root().children;
    EXPECT_NE(children["later"], nullptr) << size;
    EXPECT_EQ(children["new"] != nullptr, size == bytes.size()) << size;
    EXPECT_TRUE(children["new"] == nullptr || children["old"] == nullptr) << size;
  }
}

TEST_F(WorkLogTest, RefusesAMalformedRecord) {
  std::string bytes = WriteRename();
  bytes[bytes.find("new")] = '/';
  EXPECT_THAT(Replay(bytes), HasError(StatusCode::kDataLoss, "corrupt at offset"));
}

}  // namespace
}  // namespace zenith
