#include "worker/preload/task_scheduler.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/logging.h"

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kMountIdleTime{100};
constexpr std::chrono::seconds kMountRetryInterval{10};

size_t GetIndex(PreloadTaskKind kind) { return static_cast<size_t>(kind); }

}  // namespace

TaskScheduler::TaskScheduler(PreloadProcess& process, MountOpener open_mount)
    : process_(process), open_mount_(std::move(open_mount)), wake_event_(eventfd(0, EFD_CLOEXEC)) {
  for (const PreloadTaskKind kind : kPreloadTaskKinds) {
    tasks_by_slot_[GetIndex(kind)].resize(process.GetSlotCount(kind));
  }
  thread_ = std::thread(&TaskScheduler::RunScheduler, this);
}

TaskScheduler::~TaskScheduler() {
  is_stopping_ = true;
  eventfd_write(wake_event_.get(), 1);
  thread_.join();
}

void TaskScheduler::Submit(PreloadTaskKind kind, PreloadTask task) {
  MutexLock lock(mutex_);
  std::deque<PreloadTask>& queue = queued_tasks_[GetIndex(kind)];
  queue.insert(
      task.is_urgent ? std::ranges::find(queue, false, &PreloadTask::is_urgent) : queue.end(),
      std::move(task));
  // Wake the scheduler only if `queue` was empty. Otherwise it is awake already, or waits for a
  // slot.
  const bool is_first = queue.size() == 1;
  lock.unlock();
  if (is_first) eventfd_write(wake_event_.get(), 1);
}

size_t TaskScheduler::GetQueuedTaskCount(PreloadTaskKind kind) {
  const MutexLock lock(mutex_);
  return queued_tasks_[GetIndex(kind)].size();
}

void TaskScheduler::RunScheduler() {
  pthread_setname_np(pthread_self(), "preload-feeder");
  while (!is_stopping_) {
    std::array<pollfd, kPreloadTaskKinds.size() + 1> events{};
    for (const PreloadTaskKind kind : kPreloadTaskKinds) {
      StartTasks(kind);
      events[GetIndex(kind)] = {is_process_running_ ? process_.GetSocket(kind) : -1, POLLIN};
    }
    events.back() = {wake_event_.get(), POLLIN};
    poll(events.data(), events.size(), mount_.is_valid() ? kMountIdleTime.count() : -1);
    if (eventfd_t count = 0; events.back().revents != 0) eventfd_read(wake_event_.get(), &count);
    for (const PreloadTaskKind kind : kPreloadTaskKinds) {
      if (events[GetIndex(kind)].revents != 0) FinishTasks(kind);
    }
    if (GetMonotonicTime() >= mount_close_time_) mount_.Reset();
  }
}

std::optional<PreloadTask> TaskScheduler::TakeTask(PreloadTaskKind kind) {
  const MutexLock lock(mutex_);
  std::deque<PreloadTask>& queue = queued_tasks_[GetIndex(kind)];
  if (queue.empty()) return std::nullopt;
  PreloadTask task = std::move(queue.front());
  queue.pop_front();
  return task;
}

void TaskScheduler::StartTasks(PreloadTaskKind kind) {
  for (size_t slot_index = 0; slot_index < process_.GetSlotCount(kind); ++slot_index) {
    std::optional<PreloadTask>& task = tasks_by_slot_[GetIndex(kind)][slot_index];
    PreloadSlot& slot = process_.GetSlot(kind, slot_index);
    while (!task && (task = TakeTask(kind))) {
      slot.size = 0;
      const bool has_started = is_process_running_ &&
                               (kind != PreloadTaskKind::kLookup || PrepareMount()) &&
                               task->encode(slot) &&
                               process_.StartTask(kind, slot_index, mount_, task->input,
                                                  task->inotify ? task->inotify->get() : -1);
      if (!has_started) std::exchange(task, std::nullopt)->on_done();
    }
  }
}

void TaskScheduler::FinishTasks(PreloadTaskKind kind) {
  const auto finish_task = [](std::optional<PreloadTask>& task) {
    if (task) std::exchange(task, std::nullopt)->on_done();
  };
  if (const std::optional<size_t> slot_index = process_.ReceiveFinishedSlot(kind)) {
    return finish_task(tasks_by_slot_[GetIndex(kind)][*slot_index]);
  }
  // A closed socket proves that all threads of the process have exited, so the slots are safe to
  // release.
  if (is_process_running_.exchange(false)) LogWarning("preloading is off: its process has exited");
  for (auto& tasks : tasks_by_slot_) std::ranges::for_each(tasks, finish_task);
}

bool TaskScheduler::PrepareMount() {
  const MonotonicTime now = GetMonotonicTime();
  mount_close_time_ = now + kMountIdleTime;
  if (mount_.is_valid() || now < next_mount_attempt_time_) return mount_.is_valid();
  StatusOr<FileDescriptor> mount = open_mount_();
  if (mount.ok()) {
    mount_ = *std::move(mount);
  } else if (std::exchange(next_mount_attempt_time_, now + kMountRetryInterval) ==
             MonotonicTime()) {
    LogInfo("names are not preloaded: {}", mount.status());
  }
  return mount_.is_valid();
}

}  // namespace zenith
