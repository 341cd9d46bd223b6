#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "worker/preload/preload_process.h"

namespace zenith {

// Returns the root of a detached clone of the mount, which does not make `umount` fail.
using MountOpener = std::function<StatusOr<FileDescriptor>()>;

// Both functions run on the scheduler's thread.
struct PreloadTask {
  // Fills an empty slot when the task's turn has come. Returns false to drop the task.
  std::function<bool(PreloadSlot& slot)> encode;
  // Runs when the task has ended or is dropped, before its slot is reused.
  std::function<void()> on_done;
  bool is_urgent = false;                         // It overtakes the queued tasks that are not.
  std::shared_ptr<const void> input;              // See PreloadProcess::StartTask.
  std::shared_ptr<const FileDescriptor> inotify;  // For the watches of a lookup task.
};

// Feeds tasks to the preload process, in order for each kind. Callers bound their number.
// Thread-safe; no method blocks.
class TaskScheduler {
 public:
  TaskScheduler(PreloadProcess& process, MountOpener open_mount);
  // Discards the unfinished tasks without calling on_done.
  ~TaskScheduler();

  void Submit(PreloadTaskKind kind, PreloadTask task);
  size_t GetQueuedTaskCount(PreloadTaskKind kind);
  const BufferPool& buffer_pool() const { return process_.buffer_pool(); }
  // Once this is false, every task is dropped.
  bool IsProcessRunning() const { return is_process_running_; }

 private:
  template <typename Value>
  using PerKind = std::array<Value, kPreloadTaskKinds.size()>;

  void RunScheduler();
  std::optional<PreloadTask> TakeTask(PreloadTaskKind kind);
  void StartTasks(PreloadTaskKind kind);
  void FinishTasks(PreloadTaskKind kind);
  bool PrepareMount();

  PreloadProcess& process_;
  const MountOpener open_mount_;
  const FileDescriptor wake_event_;
  std::atomic<bool> is_process_running_ = true;
  std::atomic<bool> is_stopping_ = false;

  Mutex mutex_;
  PerKind<std::deque<PreloadTask>> queued_tasks_ ABSL_GUARDED_BY(mutex_);

  // These belong to the scheduler's thread.
  PerKind<std::vector<std::optional<PreloadTask>>> tasks_by_slot_;
  FileDescriptor mount_;  // Closed when idle, because it keeps an unmounted file system alive.
  MonotonicTime mount_close_time_;
  MonotonicTime next_mount_attempt_time_;

  std::thread thread_;
};

}  // namespace zenith
