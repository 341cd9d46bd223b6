#pragma once

#include <functional>

#include "base/clock.h"
#include "base/status.h"
#include "worker/daemon/handover.h"
#include "worker/daemon/shared_state.h"
#include "worker/daemon/worker_process.h"

namespace zenith {

// Serves the mount in a worker process. Returns OK once the file system has been unmounted.
using WorkerMain = std::function<Status(const WorkerProcess& process)>;

// Keeps the /dev/fuse descriptor and the shared state of a mount, and keeps one worker process
// serving it. A worker that dies is replaced, and the kernel does not notice. SIGHUP executes the
// installed program in place of this one; SIGTERM and SIGINT unmount. The process must have one
// thread, because it forks the workers.
class Supervisor {
 public:
  // `on_ready` is called once, when the mount first becomes usable.
  Supervisor(Handover handover, SharedState* state, WorkerMain worker_main,
             std::function<void()> on_ready);

  // Blocks the signals that supervisor and worker wait for. Call before mounting.
  static void BlockSignals();

  // Returns once the file system is unmounted. Unmounts it, and fails, if no worker can start.
  // If it returns before `on_ready` was called, unmounting is left to the caller.
  Status Run();

 private:
  Status StartWorker();
  void KillWorker();
  // Returns the wait status of the worker if it has exited.
  std::optional<int> ReapWorker();
  Status ReplaceWorker(int wait_status);
  Status Reload();
  Status Unmount();

  Handover handover_;  // Its worker_pid is the current worker.
  SharedState& state_;
  const WorkerMain worker_main_;
  std::function<void()> on_ready_;
  // A pipe on which a worker sends the arguments for the next reload, as one packet.
  FileDescriptor argument_reader_;
  FileDescriptor argument_writer_;
  MonotonicTime worker_start_time_;
  int failed_start_count_ = 0;  // Consecutive workers that exited with an error.
  int early_crash_count_ = 0;   // Consecutive workers that crashed soon after their start.
};

}  // namespace zenith
