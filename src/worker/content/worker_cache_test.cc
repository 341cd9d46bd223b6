#include "worker/content/worker_cache.h"

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "base/text.h"

namespace zenith {
namespace {

TEST(WorkerCacheTest, ReadsTheEntriesOfOtherProcesses) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("cache");
  ASSERT_OK_AND_ASSIGN(auto first, OpenWorkerCache(path, kMiB));
  ASSERT_OK(first->Put(ComputeHash("first"), "first"));

  ASSERT_OK_AND_ASSIGN(auto second, OpenWorkerCache(path, kMiB));
  EXPECT_TRUE(second->Contains(ComputeHash("first")));
  EXPECT_EQ(second->ReadRange(ComputeHash("first"), 1, 2), "ir");
  EXPECT_EQ(second->Get(ComputeHash("first")), "first");
  ASSERT_OK(second->Put(ComputeHash("second"), "second"));
  EXPECT_EQ(second->GetStatistics().entry_count, 2);
  EXPECT_EQ(first->Get(ComputeHash("first")), "first");

  first.reset();
  second.reset();
  ASSERT_OK_AND_ASSIGN(const auto third, OpenWorkerCache(path, kMiB));
  EXPECT_EQ(third->GetStatistics().entry_count, 1);
  EXPECT_EQ(third->Get(ComputeHash("second")), "second");
}

}  // namespace
}  // namespace zenith
