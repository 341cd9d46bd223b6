#include "worker/vfs/walk/reply_barrier.h"

#include <unistd.h>

#include <atomic>
#include <future>

#include "base/testing/status_matchers.h"
#include "base/testing/wait_until.h"
#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {
namespace {

constexpr NodeId kDirectoryId = 9;
constexpr std::array<NodeId, 1> kDirectoryIds = {kDirectoryId};
constexpr const char* kAffectedRelease = "7.0.13";

fuse_in_header MakeHeader(uint32_t opcode, NodeId node_id) {
  return {.opcode = opcode,
          .unique = 2,
          .nodeid = node_id,
          .uid = geteuid(),
          .pid = static_cast<ThreadId>(gettid())};
}

Status WaitForThreads(BlockingThreadFinder find_thread) {
  return WaitUntil([&] { return !find_thread(); }) ? OkStatus() : AbortedError("timeout");
}

// Returns how often the barrier lists the requests if `header` is pending in the first 3 listings.
// Its sender, the calling thread, sleeps meanwhile.
int CountListings(const std::string& kernel_release, const fuse_in_header& header) {
  int listing_count = 0;
  ReplyBarrier barrier(
      [&](auto) { return std::vector<fuse_in_header>(++listing_count <= 3 ? 1 : 0, header); },
      kernel_release);
  barrier.ObserveRequest(Request(GetStructureBytes(header)));
  std::async(std::launch::async, [&] {
    EXPECT_OK(barrier.WaitForReplies(kDirectoryIds, WaitForThreads));
  }).wait();
  return listing_count;
}

TEST(ReplyBarrierTest, WaitsUntilLookupsAndListingsInTheDirectoriesAreAnswered) {
  for (const uint32_t opcode : {FUSE_LOOKUP, FUSE_READDIR, FUSE_READDIRPLUS})
    EXPECT_EQ(CountListings(kAffectedRelease, MakeHeader(opcode, kDirectoryId)), 4) << opcode;
}

TEST(ReplyBarrierTest, IgnoresOtherRequestsAndOtherKernels) {
  EXPECT_EQ(CountListings(kAffectedRelease, MakeHeader(FUSE_LOOKUP, kDirectoryId + 1)), 1);
  EXPECT_EQ(CountListings(kAffectedRelease, MakeHeader(FUSE_GETATTR, kDirectoryId)), 1);
  EXPECT_EQ(CountListings("6.1.0", MakeHeader(FUSE_LOOKUP, kDirectoryId)), 0);
}

TEST(ReplyBarrierTest, TimeoutFailsEachAttemptUntilTheReplyIsStored) {
  const fuse_in_header header = MakeHeader(FUSE_LOOKUP, kDirectoryId);
  if (IsAnonymousRequest(header)) GTEST_SKIP() << "/proc belongs to another PID namespace";
  ReplyBarrier barrier([](auto) { return std::vector<fuse_in_header>(); }, kAffectedRelease);
  barrier.ObserveRequest(Request(GetStructureBytes(header)));
  const auto fail_wait = [](BlockingThreadFinder) { return AbortedError("timeout"); };
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(barrier.WaitForReplies(kDirectoryIds, fail_wait),
                HasError(StatusCode::kAborted, "timeout"));
  }
}

TEST(ReplyBarrierTest, WaitsUntilTheRunnableSenderHasHadCpuTimeToStoreTheReply) {
  const fuse_in_header header = MakeHeader(FUSE_READDIRPLUS, kDirectoryId);
  if (IsAnonymousRequest(header)) GTEST_SKIP() << "/proc belongs to another PID namespace";
  std::atomic<bool> is_sender_running = false;
  std::atomic<bool> has_returned = false;
  Duration start_cpu_time{};
  Duration end_cpu_time{};
  ReplyBarrier barrier([](auto) { return std::vector<fuse_in_header>(); }, kAffectedRelease);
  barrier.ObserveRequest(Request(GetStructureBytes(header)));
  std::thread switcher([&] {
    EXPECT_TRUE(WaitUntil([&] { return is_sender_running.load(); }));
    start_cpu_time = ReadCpuTime(header.pid);
    EXPECT_OK(barrier.WaitForReplies(kDirectoryIds, WaitForThreads));
    end_cpu_time = ReadCpuTime(header.pid);
    has_returned = true;
  });
  for (is_sender_running = true; !has_returned;) {
  }
  switcher.join();
  EXPECT_GT(end_cpu_time - start_cpu_time, WalkTracker::kMaxWalkCpuTime);
}

}  // namespace
}  // namespace zenith
