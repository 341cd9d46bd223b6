#include "worker/fuse/task_pool.h"

#include <algorithm>
#include <utility>

#include "worker/fuse/tuning.h"

namespace zenith {

size_t TaskPool::GetMaxRunningTasks(TaskKind kind) {
  static const int kCoreCount = GetCoreCount();
  switch (kind) {
    case TaskKind::kAttempt:
      return std::min(kCoreCount, fuse_tuning::kMaxAttemptTasks);
    case TaskKind::kNetworkControl:
      return fuse_tuning::kMaxNetworkControlTasks;
    case TaskKind::kRevisionSearch:
      return fuse_tuning::kMaxRevisionSearchTasks;
    case TaskKind::kLocalControl:
      return fuse_tuning::kMaxLocalControlTasks;
    case TaskKind::kInvalidation:
      return fuse_tuning::kMaxInvalidationTasks;
    case TaskKind::kDelay:
      break;
  }
  return 1;  // Delays end in the order of their submission.
}

TaskPool::TaskPool() {
  for (const TaskKind kind :
       {TaskKind::kAttempt, TaskKind::kDelay, TaskKind::kInvalidation, TaskKind::kRevisionSearch,
        TaskKind::kLocalControl, TaskKind::kNetworkControl}) {
    thread_pools_.try_emplace(kind, "fuse-task",
                              static_cast<int>(kMaxQueuesPerKind * GetMaxRunningTasks(kind)),
                              /*max_queued_tasks=*/SIZE_MAX);
  }
}

TaskPool::~TaskPool() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
}

bool TaskPool::TrySubmit(TaskKind kind, uint32_t user_id, std::function<void()> task) {
  const MutexLock lock(mutex_);
  if (is_stopping_) return false;
  QueuesByUser& queues = queues_[kind];
  const auto found = queues.size() < kMaxQueuesPerKind || queues.contains(user_id)
                         ? queues.try_emplace(user_id).first
                         : std::ranges::min_element(queues, {}, [](const auto& item) {
                             return item.second.tasks.size() + item.second.thread_count;
                           });
  Queue& queue = found->second;
  if (queue.tasks.size() == kMaxQueuedTasks) return false;
  queue.tasks.push_back(std::move(task));
  if (queue.thread_count == GetMaxRunningTasks(kind)) return true;
  ++queue.thread_count;
  thread_pools_.at(kind).Submit([this, kind, found] { DrainQueue(kind, found); });
  return true;
}

void TaskPool::DrainQueue(TaskKind kind, QueuesByUser::iterator position) {
  MutexLock lock(mutex_);
  Queue& queue = position->second;
  while (!queue.tasks.empty()) {
    std::function<void()> task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();  // Its captures are destroyed outside the lock.
    lock.lock();
  }
  if (--queue.thread_count == 0) queues_[kind].erase(position);
}

}  // namespace zenith
