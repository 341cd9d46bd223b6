#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "base/mutex.h"
#include "base/thread_pool.h"

namespace zenith {

enum class TaskKind {
  kAttempt,         // Handles a request again after its waits have ended. Never blocks.
  kDelay,           // Sleeps before such an attempt.
  kInvalidation,    // Waits for the kernel.
  kRevisionSearch,  // Waits for the network.
  kLocalControl,    // A control command that must stay fast during an outage.
  kNetworkControl,  // A control command that waits for the network.
};

// The threads that work for pending requests. Each pair of a TaskKind and a user has its own FIFO
// queue, with a limit on its running tasks. A task within that limit starts at once, on an idle or
// a new thread, so no queue waits for another. Beyond kMaxQueuesPerKind users with tasks of one
// kind, a further user shares the shortest queue of that kind. While no thread can start, each
// kind still has one. Thread-safe.
class TaskPool {
 public:
  static constexpr size_t kMaxQueuesPerKind = 32;
  static constexpr size_t kMaxQueuedTasks = 65536;

  // Returns the limit on the running tasks of one queue.
  static size_t GetMaxRunningTasks(TaskKind kind);

  TaskPool();
  // Runs the tasks that are still queued, then joins the threads.
  ~TaskPool();

  // Returns false, and drops `task`, if its queue is full. Never blocks.
  bool TrySubmit(TaskKind kind, uint32_t user_id, std::function<void()> task);

 private:
  struct Queue {
    std::deque<std::function<void()>> tasks;
    size_t thread_count = 0;  // The submitted calls of DrainQueue that have not returned.
  };
  using QueuesByUser = std::map<uint32_t, Queue>;

  void DrainQueue(TaskKind kind, QueuesByUser::iterator position);

  Mutex mutex_;
  std::map<TaskKind, QueuesByUser> queues_ ABSL_GUARDED_BY(mutex_);
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::map<TaskKind, ThreadPool> thread_pools_;  // Destroyed first.
};

}  // namespace zenith
