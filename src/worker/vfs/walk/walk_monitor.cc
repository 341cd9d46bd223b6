#include "worker/vfs/walk/walk_monitor.h"

#include <pthread.h>
#include <unistd.h>

#include "worker/vfs/tuning.h"

namespace zenith {

void WalkMonitor::Run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-walks");
  Duration interval = vfs_tuning::kMinSampleInterval;
  while (tracker_.WaitUntilActive(stop_token)) {
    interval = std::min(2 * interval, vfs_tuning::kMaxSampleInterval);
    if (const std::optional<uint32_t> sequence = tracker_.BeginThreadListing()) {
      if (const StatusOr<std::vector<ThreadId>> thread_ids = ListThreads(); thread_ids.ok()) {
        tracker_.AddThreads(*sequence, *thread_ids);
        interval = vfs_tuning::kMinSampleInterval;
      }
    }
    SampleThreads(tracker_.BeginSamples(/*only_restarted=*/false));
    SleepUnlessStopped(interval, stop_token);
  }
}

bool WalkMonitor::SampleRestartedThreads() {
  std::vector<ThreadSample> samples = tracker_.BeginSamples(/*only_restarted=*/true);
  if (samples.empty()) return true;
  SampleThreads(std::move(samples));
  return false;
}

// A thread that waits for a reply sleeps like an idle one. It is idle if one and the same sleep
// spans an instant at which it had no request pending.
void WalkMonitor::SampleThreads(std::vector<ThreadSample> samples) {
  using enum SchedulerState::Activity;
  for (ThreadSample& sample : samples) sample.state = ReadSchedulerState(sample.thread_id);

  const std::optional<std::vector<fuse_in_header>> requests = list_pending_requests_();
  absl::flat_hash_set<ThreadId> waiting_ids;
  const uint64_t previous_unique = last_unique_;
  bool has_slow_request = false;
  for (const fuse_in_header& header : requests.value_or(std::vector<fuse_in_header>())) {
    if (IsWalkRequest(header)) waiting_ids.insert(header.pid);
    if (header.opcode == FUSE_READ || header.opcode == FUSE_IOCTL) continue;
    has_slow_request |= header.unique <= previous_unique;
    last_unique_ = std::max<uint64_t>(last_unique_, header.unique);
  }

  const auto own_id = static_cast<ThreadId>(gettid());
  for (ThreadSample& sample : samples) {
    const SchedulerState::Activity activity = sample.state.activity;
    if (activity == kExited) continue;
    sample.time = GetMonotonicTime();
    sample.may_wait_for_lock = has_slow_request;
    if (sample.thread_id == own_id) {
      sample.state = {kSleeping};
    } else if (activity == kRunnable || !requests || waiting_ids.contains(sample.thread_id) ||
               ReadSchedulerState(sample.thread_id) != sample.state) {
      sample.state = {kRunnable};
    }
    if (sample.state.activity != kSleeping) sample.cpu_time = ReadCpuTime(sample.thread_id);
  }
  tracker_.ApplySamples(samples);
}

}  // namespace zenith
