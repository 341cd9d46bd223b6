#include "worker/content/memory_budget.h"

#include <filesystem>
#include <fstream>

#include "base/resource_limits.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

TEST(MemoryBudgetTest, AllSharesTogetherFitEveryLimit) {
  for (const uint64_t limit_bytes : {64 * kMiB, 128 * kMiB, 256 * kMiB, kGiB}) {
    uint64_t total_bytes = 0;
    for (const MemoryShare share :
         {kCatalogMemory, kDecodedBlockMemory, kFetchedBlockMemory, kWriteBacklogMemory,
          kPrefetchWindowMemory, kPreloadBlockMemory, kTraceMemory, kRecorderMemory, kPageMapMemory,
          kCacheIndexMemory, kHistoryMemory, kDownloadMemory}) {
      EXPECT_GT(ComputeShareBytes(share, 0), 0);
      EXPECT_EQ(ComputeShareBytes(share, UINT64_MAX), share.max_mib * kMiB);
      total_bytes += ComputeShareBytes(share, limit_bytes);
    }
    EXPECT_LE(total_bytes + 24 * kMiB + limit_bytes / 4, limit_bytes);
    EXPECT_LE(total_bytes + 24 * kMiB + 200 * ComputeMaxInodeCount(limit_bytes), limit_bytes);
  }
}

TEST(MemoryBudgetTest, TracesOfSixLargeJobsFitUnder256MiB) {
  EXPECT_GE(ComputeShareBytes(kTraceMemory, 256 * kMiB), 6 * 5 * kMiB);
}

class MemoryLimitTest : public testing::Test {
 protected:
  void WriteFile(const std::string& name, const std::string& content) {
    const std::filesystem::path path = root_.GetPath(name);
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
  }

  TemporaryDirectory root_;
};

TEST_F(MemoryLimitTest, IsTheLowestOfACgroupAndItsAncestors) {
  EXPECT_GT(ReadMemoryLimit(root_.path()), 512 * kMiB);
  WriteFile("proc/self/cgroup", "0::/system.slice/sw:a.mount\n");
  WriteFile("sys/fs/cgroup/system.slice/sw:a.mount/memory.max", "max\n");
  WriteFile("sys/fs/cgroup/system.slice/memory.max", "300000000\n");
  EXPECT_EQ(ReadMemoryLimit(root_.path()), 300'000'000);
  WriteFile("sys/fs/cgroup/system.slice/sw:a.mount/memory.high", "200000000\n");
  EXPECT_EQ(ReadMemoryLimit(root_.path()), 200'000'000);
}

TEST_F(MemoryLimitTest, LockedMemoryIsThatOfTheLimitingCgroup) {
  WriteFile("proc/self/cgroup", "0::/slice/mount\n");
  WriteFile("sys/fs/cgroup/slice/memory.stat", "anon 1\nunevictable 8192\n");
  WriteFile("sys/fs/cgroup/slice/mount/memory.stat", "unevictable 0\ntotal_unevictable 4096\n");
  EXPECT_EQ(ReadUnevictableBytes(root_.path()), 0);
  WriteFile("sys/fs/cgroup/slice/memory.max", "300000000\n");
  EXPECT_EQ(ReadUnevictableBytes(root_.path()), 8192);
  WriteFile("sys/fs/cgroup/slice/mount/memory.max", "200000000\n");
  EXPECT_EQ(ReadUnevictableBytes(root_.path()), 4096);
}

TEST_F(MemoryLimitTest, UsesOnlyTheMemoryControllerOfVersion1) {
  WriteFile("proc/self/cgroup", "5:cpu:/other\n4:blkio,memory:/job\n");
  WriteFile("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1000\n");
  WriteFile("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "100000000\n");
  EXPECT_EQ(ReadMemoryLimit(root_.path()), 100'000'000);
}

}  // namespace
}  // namespace zenith
