#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"

namespace zenith {

// Makes a lone job and the reader that answers it take turns on one core
// (journal/fuse-requests.md).
//
// Given idle cores, the scheduler wakes the reader on one and the job on another, and these two
// wakeups cost several times as much as a request. So from just before a reply until the next
// request, the reader is bound to the job's core with the policy SCHED_IDLE. That core then counts
// as idle, the job stays on it, and the reader runs as soon as the job blocks.
//
// Such a reader can starve, so a monitor thread restores it within two milliseconds if anything is
// waiting for it. It does nothing while several threads send requests, on a full machine, or
// without the right to leave SCHED_IDLE, which root has. Thread-safe.
class CoreFollower {
 public:
  // A following reader must not sleep for longer before it calls StopFollowing.
  static constexpr int kMaxSleepMs = 10;

  // `has_idle_core` is called on the monitor thread.
  CoreFollower(int device_descriptor, bool is_enabled, std::function<bool()> has_idle_core);
  ~CoreFollower();

  // Called by a reader, with no lock held, just before it replies to the thread `job_thread_id`.
  void PrepareReply(uint32_t job_thread_id);
  // Keeps the readers off the job's core for a moment, because other requests are about to come.
  void Pause();
  // These concern the calling thread. It must stop before it handles a request.
  bool IsFollowing() const;
  void StopFollowing();

 private:
  static constexpr int kNoCore = -1;

  void WakeMonitor();
  void RunMonitor();
  // Returns once replies have ceased, or following has done harm or cannot help, and no reader
  // follows.
  void MonitorJob();

  const int device_descriptor_;
  const std::function<bool()> has_idle_core_;
  std::atomic<bool> is_enabled_;
  std::atomic<uint32_t> job_thread_id_ = 0;  // The recipient of the last reply.
  std::atomic<uint64_t> reply_count_ = 0;
  std::atomic<uint64_t> job_change_count_ = 0;
  std::atomic<int> job_core_ = kNoCore;  // Set by the monitor while following is allowed.
  std::atomic<pid_t> follower_id_ = 0;   // The reader that is following.
  std::atomic<MonotonicTime> pause_end_time_ = MonotonicTime();

  Mutex mutex_;  // Guards monitor_, and the changes of is_monitor_awake_.
  std::condition_variable monitor_needed_;
  std::atomic<bool> is_monitor_awake_ = false;
  std::thread monitor_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
