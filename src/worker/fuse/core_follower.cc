#include "worker/fuse/core_follower.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>

#include <array>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/metrics.h"
#include "base/process.h"
#include "base/text.h"
#include "base/thread_pool.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(1);
// Between two attempts to follow. It bounds the share of time that others can lose to a follower.
constexpr Duration kHoldOffTime = std::chrono::milliseconds(20);
constexpr Duration kPauseTime = std::chrono::microseconds(500);
constexpr int kMaxBusyTickCount = 4;
constexpr int kMaxQuietTickCount = 50;

struct ThreadState {
  bool is_running = false;
  int core = -1;
};

pid_t GetOwnThreadId() {
  thread_local const pid_t kThreadId = gettid();
  return kThreadId;
}

bool SetPolicy(pid_t thread_id, int policy) {
  const sched_param parameters = {};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

// The main thread never follows, so its mask is the one that the administrator has chosen.
cpu_set_t GetAllowedCores() {
  cpu_set_t cores = {};
  sched_getaffinity(getpid(), sizeof(cores), &cores);
  return cores;
}

void RestoreThread(pid_t thread_id) {
  SetPolicy(thread_id, SCHED_OTHER);
  const cpu_set_t cores = GetAllowedCores();
  sched_setaffinity(thread_id, sizeof(cores), &cores);
}

// This waits while the thread is inside execve, possibly for a reply, so a reader must not call it.
ThreadState ReadThreadState(const FileDescriptor& stat_file) {
  constexpr size_t kCoreFieldIndex = 37;  // From the end of the command name.
  std::array<char, 1024> buffer{};
  if (pread(stat_file.get(), buffer.data(), buffer.size() - 1, 0) <= 0) return {};
  const std::vector<std::string_view> fields = SplitProcessStat(buffer.data());
  if (fields.size() <= kCoreFieldIndex) return {};
  const uint64_t core = ParseUint64(fields[kCoreFieldIndex]).value_or(CPU_SETSIZE);
  const cpu_set_t allowed_cores = GetAllowedCores();
  if (core >= CPU_SETSIZE || !CPU_ISSET(core, &allowed_cores)) return {};
  return {fields[1] == "R", static_cast<int>(core)};
}

bool HasQueuedRequest(int device_descriptor) {
  pollfd event = {device_descriptor, POLLIN, 0};
  return poll(&event, 1, 0) > 0;
}

}  // namespace

CoreFollower::CoreFollower(int device_descriptor, bool is_enabled,
                           std::function<bool()> has_idle_core)
    : device_descriptor_(device_descriptor),
      has_idle_core_(std::move(has_idle_core)),
      is_enabled_(is_enabled && GetCoreCount() > 1 && sched_getscheduler(0) == SCHED_OTHER) {}

CoreFollower::~CoreFollower() {
  {
    const MutexLock lock(mutex_);
    is_enabled_ = false;
  }
  monitor_needed_.notify_one();
  if (monitor_.joinable()) monitor_.join();
}

void CoreFollower::PrepareReply(uint32_t job_thread_id) {
  static Counter& replies = GetCounter("zenith_mount_same_core_replies_total",
                                       "Replies sent from the core of their job.");
  if (!is_enabled_) return;
  ++reply_count_;
  if (job_thread_id_.exchange(job_thread_id) != job_thread_id) {
    ++job_change_count_;
    job_core_ = kNoCore;
  }
  if (!is_monitor_awake_) WakeMonitor();
  if (GetMonotonicTime() < pause_end_time_.load()) return;
  pid_t no_follower = 0;
  if (job_core_ == kNoCore || !follower_id_.compare_exchange_strong(no_follower, GetOwnThreadId()))
    return;
  // The monitor clears job_core_ and then waits for follower_id_, so this order keeps it watching.
  const int core = job_core_;
  if (core == kNoCore) {
    follower_id_ = 0;
    return;
  }
  replies.Increment();
  cpu_set_t cores = {};
  CPU_SET(core, &cores);
  sched_setaffinity(0, sizeof(cores), &cores);
  SetPolicy(0, SCHED_IDLE);
}

void CoreFollower::Pause() {
  pause_end_time_ = GetMonotonicTime() + kPauseTime;
  if (const pid_t follower_id = follower_id_) RestoreThread(follower_id);
}

bool CoreFollower::IsFollowing() const { return follower_id_ == GetOwnThreadId(); }

void CoreFollower::StopFollowing() {
  if (!IsFollowing()) return;
  RestoreThread(0);
  follower_id_ = 0;
}

void CoreFollower::WakeMonitor() {
  const MutexLock lock(mutex_);
  is_monitor_awake_ = true;
  if (!monitor_.joinable()) monitor_ = std::thread(&CoreFollower::RunMonitor, this);
  monitor_needed_.notify_one();
}

void CoreFollower::RunMonitor() {
  pthread_setname_np(pthread_self(), "fuse-monitor");
  // A thread that may not leave SCHED_IDLE stays in it, so the trial uses one that then exits.
  std::thread([this] {
    if (!SetPolicy(0, SCHED_IDLE) || !SetPolicy(0, SCHED_OTHER)) is_enabled_ = false;
  }).join();
  while (is_enabled_) {
    const uint64_t reply_count = reply_count_;
    const uint64_t job_change_count = job_change_count_;
    std::this_thread::sleep_for(kHoldOffTime);
    if (reply_count_ == reply_count) {
      MutexLock lock(mutex_);
      is_monitor_awake_ = false;
      monitor_needed_.wait(lock, [this] { return is_monitor_awake_ || !is_enabled_; });
    } else if (job_change_count_ <= job_change_count + 1) {
      MonitorJob();
    }
  }
}

void CoreFollower::MonitorJob() {
  const uint64_t job_change_count = job_change_count_;
  const std::string stat_path = fmt::format("/proc/{0}/task/{0}/stat", job_thread_id_.load());
  const FileDescriptor stat_file =
      GetProcFileSystem().OpenDescriptor(stat_path, O_RDONLY, 0).value_or(FileDescriptor());
  uint64_t reply_count = UINT64_MAX;
  int quiet_tick_count = 0;
  int busy_tick_count = 0;
  while (is_enabled_ && job_change_count_ == job_change_count) {
    const ThreadState job = ReadThreadState(stat_file);
    quiet_tick_count =
        std::exchange(reply_count, reply_count_) == reply_count_ ? quiet_tick_count + 1 : 0;
    busy_tick_count = has_idle_core_() ? 0 : busy_tick_count + 1;
    if (job.core == kNoCore || busy_tick_count == kMaxBusyTickCount ||
        quiet_tick_count == kMaxQuietTickCount)
      break;
    const pid_t follower_id = follower_id_;
    if (follower_id != 0 && quiet_tick_count > 0) {
      if (HasQueuedRequest(device_descriptor_)) break;
      // The reply may not have been written yet.
      if (!job.is_running || quiet_tick_count >= kMaxSleepMs) RestoreThread(follower_id);
    }
    job_core_ = busy_tick_count == 0 ? job.core : kNoCore;
    std::this_thread::sleep_for(kTickInterval);
  }
  job_core_ = kNoCore;
  for (pid_t follower_id = 0; (follower_id = follower_id_) != 0;) {
    RestoreThread(follower_id);
    std::this_thread::sleep_for(kTickInterval);
  }
}

}  // namespace zenith
