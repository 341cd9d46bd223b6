#include "worker/vfs/walk/walk_monitor.h"

#include <pthread.h>
#include <unistd.h>

#include "base/process.h"
#include "worker/privilege/credentials.h"
#include "worker/vfs/tuning.h"
#include "worker/vfs/walk/system_call.h"

namespace zenith {

void WalkMonitor::Run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-walks");
  MonotonicTime listing_time = GetMonotonicTime();
  while (tracker_.WaitUntilActive(stop_token)) {
    if (const std::optional<uint32_t> sequence = tracker_.BeginThreadListing()) {
      if (const StatusOr<std::vector<ThreadId>> thread_ids = ListThreads(); thread_ids.ok()) {
        tracker_.AddThreads(*sequence, *thread_ids);
        listing_time = GetMonotonicTime();
      }
    }
    SampleThreads(tracker_.BeginSamples(/*only_restarted=*/false));
    SleepUnlessStopped(vfs_tuning::kMinSampleInterval, stop_token);
    const Duration interval =
        std::min<Duration>((GetMonotonicTime() - listing_time) / 4, vfs_tuning::kMaxSampleInterval);
    PollUntil([&] { return stop_token.stop_requested() || tracker_.BeginThreadListing(); },
              interval);
  }
}

std::optional<ThreadId> WalkMonitor::FindRestartedThread() {
  SampleThreads(tracker_.BeginSamples(/*only_restarted=*/true));
  const std::vector<ThreadSample> samples = tracker_.BeginSamples(/*only_restarted=*/true);
  return samples.empty() ? std::nullopt : std::optional(samples.front().thread_id);
}

void WalkMonitor::SampleThreads(std::vector<ThreadSample> samples) {
  using enum SchedulerState::Activity;
  if (samples.empty()) return;
  const auto read_states = [&] {
    const auto own_id = static_cast<ThreadId>(gettid());
    for (ThreadSample& sample : samples) {
      sample.state = sample.thread_id == own_id ? SchedulerState{kStopped}
                                                : ReadSchedulerState(sample.thread_id);
      if (!sample.state.is_asleep()) continue;
      sample.sleep = ClassifySleep(sample);
      // The system call that was classified must be that of this sleep.
      if (ReadSchedulerState(sample.thread_id) != sample.state) sample.state = {};
    }
  };
  std::optional<absl::flat_hash_set<ThreadId>> sender_ids;
  if (const auto requests = list_pending_requests_(read_states)) {
    sender_ids.emplace();
    for (const fuse_in_header& header : *requests) {
      if (IsWalkRequest(header)) sender_ids->insert(header.pid);
    }
  }
  for (ThreadSample& sample : samples) {
    ConfirmSleep(sender_ids, sample);
    if (!sample.IsOutsideWalk()) sample.cpu_time = ReadCpuTime(sample.thread_id);
  }
  tracker_.ApplySamples(samples);
}

// A walk can leave the mount through a link, sleep in another file system, and return.
ThreadSample::Sleep WalkMonitor::ClassifySleep(const ThreadSample& sample) const {
  using enum ThreadSample::Sleep;
  switch (ReadSystemCallKind(sample.thread_id, /*inode_number=*/0)) {
    case SystemCallKind::kDescriptor:
      return kOutsideWalk;
    case SystemCallKind::kOther:  // It may have a path, and wait for the lock of a directory.
      return sample.state.activity == SchedulerState::Activity::kSleeping ? kOutsideWalk : kInWalk;
    case SystemCallKind::kUnreadable:
      return MayUseMount(sample.thread_id) ? kUnknown : kOutsideWalk;
    default:
      return kInWalk;
  }
}

// Process 1 runs no job, and some systems hide its system calls even from root.
bool WalkMonitor::MayUseMount(ThreadId thread_id) const {
  const std::string status = ReadThreadFile(thread_id, "status").value_or("");
  const std::optional<uint64_t> user_id =
      ParseUint64(SplitText(GetProcessStatusField(status, "Uid"), '\t')[0]);
  return GetProcessStatusField(status, "Tgid") != "1" &&
         (allows_other_users_ || !user_id || *user_id == GetMountOwner().user_id);
}

}  // namespace zenith
