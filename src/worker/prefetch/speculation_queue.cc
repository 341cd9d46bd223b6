#include "worker/prefetch/speculation_queue.h"

namespace zenith {
namespace {

constexpr size_t kMaxQueuedTasks = 16384;

}  // namespace

void SpeculationQueue::Enqueue(Task task) {
  if (const MutexLock lock(mutex_); tasks_.size() < kMaxQueuedTasks)
    tasks_.push_back(std::move(task));
  StartTasks();
}

void SpeculationQueue::StartTasks() {
  MutexLock lock(mutex_);
  if (is_starting_tasks_) return;
  is_starting_tasks_ = true;
  while (in_flight_count_ < max_in_flight_ && !tasks_.empty()) {
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    ++in_flight_count_;
    lock.unlock();
    task([this](const Status& status) {
      MutexLock done_lock(mutex_);
      --in_flight_count_;
      if (!status.ok()) tasks_.clear();
      done_lock.unlock();
      StartTasks();
    });
    lock.lock();
  }
  is_starting_tasks_ = false;
}

}  // namespace zenith
