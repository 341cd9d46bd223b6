#include "worker/vfs/walk/walk_tracker.h"

#include <unistd.h>

#include "base/testing/status_matchers.h"
#include "worker/daemon/shared_state.h"

namespace zenith {
namespace {

using Reply = WalkTracker::Reply;
using Sleep = ThreadSample::Sleep;

constexpr ThreadId kThreadId = 77;

class WalkTrackerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (IsAnonymousRequest({.uid = geteuid(), .pid = kThreadId}))
      GTEST_SKIP() << "/proc belongs to another PID namespace";
    RestartDaemon();
    ASSERT_TRUE(TrySwitch());
  }

  void RestartDaemon() {
    table_.emplace(&state_file_.state().nodes, revision_);
    tracker_.emplace(&*table_);
  }

  bool TrySwitch() {
    return tracker_->TryCommitSwitch([this] {
      table_->CommitSwitch(revision_, {}, {});
      return true;
    });
  }

  // The result is valid until the next call.
  Request MakeRequest(uint32_t opcode) {
    header_ = {.opcode = opcode,
               .unique = header_.unique + 2,
               .nodeid = kRootNodeId,
               .uid = geteuid(),
               .pid = kThreadId};
    return Request(GetStructureBytes(header_));
  }

  // Handles a request for an entry that the last switch changed. Returns true if it gets ESTALE.
  bool IsRestarted(uint32_t opcode, Reply normal_reply) {
    const Request request = MakeRequest(opcode);
    tracker_->ObserveRequest(request);
    const bool is_old = tracker_->MayPrecede(request, table_->GetSequence());
    tracker_->RecordReply(request, is_old ? Reply::kRestart : normal_reply);
    return is_old;
  }

  void ApplySample(SchedulerState::Activity activity, Duration cpu_time,
                   Sleep sleep = Sleep::kOutsideWalk) {
    std::vector<ThreadSample> samples = tracker_->BeginSamples(/*only_restarted=*/false);
    ASSERT_EQ(samples.size(), 1);
    samples[0].state.activity = activity;
    samples[0].cpu_time = cpu_time;
    samples[0].sleep = sleep;
    tracker_->ApplySamples(samples);
  }

  const Revision revision_ = {.number = 1, .root = MakeObjectRef("root")};
  SharedStateFile state_file_ = SharedStateFile::Create().value();
  std::optional<InodeTable> table_;
  std::optional<WalkTracker> tracker_;
  fuse_in_header header_ = {};
};

TEST_F(WalkTrackerTest, OnlyFirstRequestOfOldWalkHasNoReplySinceTheSwitch) {
  const auto has_no_reply = [this] {
    return tracker_->HasNoReplySince(MakeRequest(FUSE_LOOKUP), table_->GetSequence());
  };
  EXPECT_TRUE(has_no_reply());
  tracker_->RecordReply(MakeRequest(FUSE_GETATTR), Reply::kIntermediate);
  EXPECT_FALSE(has_no_reply());
  ASSERT_TRUE(TrySwitch());
  EXPECT_TRUE(has_no_reply());
  EXPECT_TRUE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  EXPECT_FALSE(has_no_reply());
}

TEST_F(WalkTrackerTest, WalkIsRestartedExactlyOnceThoughTheDaemonRestartsAtEachStep) {
  RestartDaemon();
  EXPECT_TRUE(IsRestarted(FUSE_LOOKUP, Reply::kFinal));
  RestartDaemon();
  EXPECT_TRUE(tracker_->IsRestartDirectory(kRootNodeId));
  EXPECT_TRUE(IsRestarted(FUSE_LOOKUP, Reply::kFinal)) << "the kernel discarded the first error";
  RestartDaemon();
  EXPECT_FALSE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  RestartDaemon();
  EXPECT_FALSE(IsRestarted(FUSE_LOOKUP, Reply::kFinal));
  EXPECT_FALSE(TrySwitch());
  EXPECT_FALSE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  EXPECT_TRUE(TrySwitch());
}

TEST_F(WalkTrackerTest, RunnableThreadLeavesItsWalkOnlyByUsingCpuTime) {
  constexpr Duration kCpuTime = std::chrono::seconds(5);
  tracker_->AddThreads(1, {kThreadId});
  for (int count = 0; count < 3; ++count)
    ApplySample(SchedulerState::Activity::kRunnable, kCpuTime);
  EXPECT_EQ(tracker_->GetOldestSequence(), 0);
  ApplySample(SchedulerState::Activity::kRunnable, kCpuTime + 2 * WalkTracker::kMaxWalkCpuTime);
  EXPECT_EQ(tracker_->GetOldestSequence(), 1);
  EXPECT_THAT(table_->ListVariables(), testing::IsEmpty());
}

TEST_F(WalkTrackerTest, SleepEndsTheWalkOnlyIfItIsKnownToBeOutsideOne) {
  using enum SchedulerState::Activity;
  tracker_->AddThreads(1, {kThreadId});
  for (const SchedulerState::Activity activity : {kSleeping, kUninterruptible}) {
    for (const Sleep sleep : {Sleep::kInWalk, Sleep::kUnknown}) ApplySample(activity, {}, sleep);
  }
  EXPECT_EQ(tracker_->GetOldestSequence(), 0);
  ApplySample(kSleeping, {}, Sleep::kOutsideWalk);
  EXPECT_EQ(tracker_->GetOldestSequence(), 1);
}

TEST_F(WalkTrackerTest, RestartedWalkInUnknownSleepPermitsSwitchAndIsRestartedAgain) {
  EXPECT_TRUE(IsRestarted(FUSE_LOOKUP, Reply::kIntermediate));
  EXPECT_FALSE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  ApplySample(SchedulerState::Activity::kSleeping, {}, Sleep::kInWalk);
  EXPECT_FALSE(TrySwitch());
  ApplySample(SchedulerState::Activity::kSleeping, {}, Sleep::kUnknown);
  EXPECT_TRUE(TrySwitch());
  EXPECT_TRUE(IsRestarted(FUSE_LOOKUP, Reply::kFinal));
}

TEST_F(WalkTrackerTest, ErrorEndsRestartedWalkAtTheNextRequestButKeepsItsAge) {
  EXPECT_TRUE(IsRestarted(FUSE_LOOKUP, Reply::kIntermediate));
  EXPECT_FALSE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  tracker_->RecordError(MakeRequest(FUSE_GETXATTR), ENODATA);
  EXPECT_FALSE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  tracker_->RecordError(MakeRequest(FUSE_LOOKUP), EIO);
  tracker_->RecordError(MakeRequest(FUSE_LOOKUP), EIO);
  EXPECT_FALSE(TrySwitch()) << "the kernel repeats a LOOKUP that fails in a revalidation";
  EXPECT_FALSE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
  ASSERT_TRUE(TrySwitch());
  tracker_->RecordError(MakeRequest(FUSE_LOOKUP), EIO);
  EXPECT_TRUE(IsRestarted(FUSE_GETATTR, Reply::kIntermediate));
}

}  // namespace
}  // namespace zenith
