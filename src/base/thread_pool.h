#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/pool_condition.h"
#include "base/status.h"

namespace zenith {

// Returns the number of cores that this process may run on.
int GetCoreCount();

class ThreadShortageHandler;

// Runs tasks in FIFO order, on threads that start on demand. Thread-safe.
//
// In a process with a monitor (base/thread_shortage.h), the constructor starts the first thread,
// and may wait for it. During a shortage, tasks run on the threads that exist, and idle threads
// other than the last exit.
class ThreadPool {
 public:
  static constexpr size_t kDefaultMaxQueuedTasks = 65536;

  ThreadPool(std::string name, int max_threads, size_t max_queued_tasks = kDefaultMaxQueuedTasks);
  // Runs the tasks that are still queued, then joins the threads.
  ~ThreadPool();

  // Blocks while the queue is full.
  void Submit(std::function<void()> task);
  // Returns false, and drops `task`, if the queue is full.
  bool TrySubmit(std::function<void()> task);
  // Blocks until no task is queued or running. Must not be called from a task.
  void WaitUntilIdle();

 private:
  void Enqueue(std::function<void()> task) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if no further thread is needed, or none can start now.
  bool StartMissingThread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void HandleThreadShortage();
  void RunTasks();

  const std::string name_;
  const size_t max_threads_;
  const size_t max_queued_tasks_;

  Mutex mutex_;
  PoolCondition task_queued_;
  PoolCondition task_dequeued_;
  std::condition_variable became_idle_;
  std::deque<std::function<void()>> tasks_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
  size_t running_task_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_shrinking_ ABSL_GUARDED_BY(mutex_) = false;        // From a shortage until the next task.
  std::unique_ptr<ThreadShortageHandler> shortage_handler_;  // Null without a monitor.
};

// Calls `function` for each index below `count` on up to `max_threads` threads, the caller's
// included. Starts no further call after an error, and returns the first error.
Status RunInParallel(size_t count, int max_threads, const std::function<Status(size_t)>& function);

}  // namespace zenith
