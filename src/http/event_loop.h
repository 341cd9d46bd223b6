// The thread of the HTTP client: tasks, timers and socket events. Internal to the client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Tasks and handlers run one at a time, which is called "on the loop", and must not block.
// Thread-safe, except where noted. Call Stop before the last reference is dropped.
class EventLoop {
 public:
  using Task = std::function<void()>;

  // After a Dispatch, the thread polls for up to `max_poll_time` while a core is idle.
  static StatusOr<std::shared_ptr<EventLoop>> Start(Duration max_poll_time);

  // Queues `task`. Returns false, and drops it, after Stop.
  bool Post(Task task);

  // As Post, but if the loop is idle, runs `task` on the calling thread, which saves a wake-up.
  bool Dispatch(Task task);

  // A task that is not due at Stop is destroyed without running.
  void Schedule(Duration delay, Task task);

  // Runs the queued tasks and then `last_task`, and joins the thread. Call once, not on the loop.
  void Stop(Task last_task);

  bool IsCurrent() const;
  bool IsStopping() const { return is_stopping_; }

  // On the loop only. Calls `handler`, instead of any earlier one, whenever `descriptor` becomes
  // readable or writable, and sometimes spuriously. Call Unwatch before closing the descriptor.
  Status Watch(int descriptor, Task handler);
  void Unwatch(int descriptor);

 private:
  void Run(Duration max_poll_time);
  void Wake() const;
  // Returns false once the loop has stopped and no task is left.
  bool RunPostedTasks();
  void RunDueTimers();
  void DiscardTimers();
  void ArmTimer(MonotonicTime due_time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queue_mutex_);

  FileDescriptor epoll_;
  FileDescriptor wakeup_event_;
  FileDescriptor timer_;
  std::thread thread_;
  std::atomic<bool> expects_response_ = false;
  std::atomic<MonotonicTime> next_poll_time_;

  Mutex run_mutex_;  // Held by the thread that is on the loop.
  absl::flat_hash_map<int, Task> handlers_ ABSL_GUARDED_BY(run_mutex_);

  Mutex queue_mutex_;  // Also held to change the atomics below.
  std::atomic<bool> is_stopping_ = false;
  std::vector<Task> tasks_ ABSL_GUARDED_BY(queue_mutex_);
  std::atomic<bool> has_tasks_ = false;
  std::multimap<MonotonicTime, Task> timers_ ABSL_GUARDED_BY(queue_mutex_);
};

}  // namespace zenith
