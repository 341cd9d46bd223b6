#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>

#include "base/first_error.h"
#include "base/thread_shortage.h"

namespace zenith {

int GetCoreCount() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return std::max<int>(1, std::thread::hardware_concurrency());
}

ThreadPool::ThreadPool(std::string name, int max_threads, size_t max_queued_tasks)
    : name_(std::move(name)),
      max_threads_(std::max(1, max_threads)),
      max_queued_tasks_(max_queued_tasks) {
  if (!HasThreadShortageMonitor()) return;
  std::jthread first_thread([this] { RunTasks(); });
  auto handler = std::make_unique<ThreadShortageHandler>([this] { HandleThreadShortage(); });
  const MutexLock lock(mutex_);
  threads_.push_back(std::move(first_thread));
  shortage_handler_ = std::move(handler);
}

ThreadPool::~ThreadPool() {
  WaitUntilIdle();
  {
    const MutexLock lock(mutex_);
    stopping_ = true;
    task_queued_.NotifyAll();
  }
  for (std::jthread& thread : threads_) thread.join();
}

void ThreadPool::Submit(std::function<void()> task) {
  MutexLock lock(mutex_);
  while (tasks_.size() >= max_queued_tasks_) task_dequeued_.Wait(lock);
  Enqueue(std::move(task));
}

bool ThreadPool::TrySubmit(std::function<void()> task) {
  MutexLock lock(mutex_);
  if (tasks_.size() >= max_queued_tasks_) return false;
  Enqueue(std::move(task));
  return true;
}

void ThreadPool::WaitUntilIdle() {
  MutexLock lock(mutex_);
  became_idle_.wait(lock, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return tasks_.empty() && running_task_count_ == 0;
  });
}

void ThreadPool::Enqueue(std::function<void()> task) {
  if (stopping_) return;
  tasks_.push_back(std::move(task));
  is_shrinking_ = false;
  if (!StartMissingThread()) task_queued_.NotifyOne();
}

bool ThreadPool::StartMissingThread() {
  if (threads_.size() >= std::min(max_threads_, running_task_count_ + tasks_.size())) return false;
  const auto run_tasks = [this] { RunTasks(); };
  std::jthread thread = shortage_handler_ ? TryStartThread(run_tasks) : std::jthread(run_tasks);
  if (!thread.joinable()) return false;
  threads_.push_back(std::move(thread));
  return true;
}

void ThreadPool::HandleThreadShortage() {
  const MutexLock lock(mutex_);
  if (stopping_) return;
  // A running task may wait for a queued one, so a failed start must be repeated.
  while (StartMissingThread()) continue;
  // The idle threads of this process may be what fills the limit.
  is_shrinking_ = true;
  if (threads_.size() > 1) task_queued_.NotifyAll();
}

void ThreadPool::RunTasks() {
  constexpr size_t kMaxThreadNameLength = 15;
  pthread_setname_np(pthread_self(), name_.substr(0, kMaxThreadNameLength).c_str());
  MutexLock lock(mutex_);
  while (true) {
    while (!stopping_ && tasks_.empty()) {
      if (is_shrinking_ && threads_.size() > 1) {
        const auto self =
            std::ranges::find(threads_, std::this_thread::get_id(), &std::jthread::get_id);
        self->detach();
        threads_.erase(self);
        return;
      }
      task_queued_.Wait(lock);
    }
    if (tasks_.empty()) return;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_task_count_;
    task_dequeued_.NotifyOne();
    lock.unlock();
    task();
    task = nullptr;  // Its captures are destroyed outside the lock.
    lock.lock();
    if (--running_task_count_ == 0 && tasks_.empty()) became_idle_.notify_all();
  }
}

Status RunInParallel(size_t count, int max_threads, const std::function<Status(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  FirstError first_error;
  const auto run = [&] {
    for (size_t index = 0; (index = next_index++) < count;) {
      const Status status = function(index);
      if (status.ok()) continue;
      next_index = count;
      first_error.Update(status);
    }
  };
  std::vector<std::jthread> threads;
  for (size_t i = 1; i < std::min<size_t>(count, max_threads); ++i)
    threads.push_back(TryStartThread(run));
  run();
  threads.clear();
  return first_error.GetStatus();
}

}  // namespace zenith
