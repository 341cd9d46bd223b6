#include "worker/fuse/memory_reclaim.h"

#include <fcntl.h>

#include "worker/testing/mount_fixture.h"

namespace zenith {
namespace {

TEST(MemoryReclaimTest, OnlySomeKernelsDeadlockAndOnlyWithoutTheFlag) {
  for (const char* release :
       {"6.9.0", "6.11.0-29-generic", "6.12.48+deb13-amd64", "6.17.1", "6.18.2", "6.6.119"}) {
    EXPECT_TRUE(CanReclaimDeadlock(release, /*is_io_flusher=*/false)) << release;
    EXPECT_FALSE(CanReclaimDeadlock(release, /*is_io_flusher=*/true)) << release;
  }
  for (const char* release :
       {"5.14.0-427.el9", "6.8.0-60-generic", "6.12.64", "6.18.3", "6.6.120", "7.0.13"})
    EXPECT_FALSE(CanReclaimDeadlock(release, /*is_io_flusher=*/false)) << release;
}

using ReclaimGuardTest = MountFixture;

TEST_F(ReclaimGuardTest, SynchronousReadAheadEndsBeforeItsSystemCall) {
  Mount({{"file", "content"}}, {.reclaim_guard = ReclaimGuard::kSynchronousReads});
  const FileDescriptor file(open(GetPath("file").c_str(), O_RDONLY | O_CLOEXEC));
  std::atomic<bool> has_fetched = false;
  client_.SetFetchHook([&](std::string_view) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    has_fetched = true;
    return OkStatus();
  });
  ASSERT_EQ(posix_fadvise(file.get(), 0, 0, POSIX_FADV_WILLNEED), 0);
  EXPECT_TRUE(has_fetched);
  EXPECT_EQ(ReadPath("file"), "content");
  const uint64_t other_count = GetRequestCount("other");
  EXPECT_EQ(ReadPath("file"), "content");
  EXPECT_EQ(GetRequestCount("other"), other_count);
  client_.SetFetchHook(nullptr);
}

TEST_F(ReclaimGuardTest, KernelSendsEveryOpenAndKeepsThePageCache) {
  constexpr uint64_t kOpenCount = 100;
  Mount({{"file", "content"}}, {.reclaim_guard = ReclaimGuard::kOpenRequests});
  const uint64_t read_count = GetRequestCount("read");
  const uint64_t other_count = GetRequestCount("other");
  for (uint64_t count = 0; count < kOpenCount; ++count) ASSERT_EQ(ReadPath("file"), "content");
  EXPECT_GE(GetRequestCount("other") - other_count, kOpenCount);
  EXPECT_LT(GetRequestCount("read") - read_count, kOpenCount / 2);
}

}  // namespace
}  // namespace zenith
