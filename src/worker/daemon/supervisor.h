#pragma once

#include <functional>

#include "base/clock.h"
#include "base/status.h"
#include "worker/daemon/daemon_process.h"
#include "worker/daemon/handover.h"
#include "worker/daemon/shared_state.h"

namespace zenith {

// Serves the mount in a daemon process. Returns OK once the file system has been unmounted.
using DaemonMain = std::function<Status(const DaemonProcess& process)>;

// Keeps the /dev/fuse descriptor and the shared state of a mount, and keeps one daemon process
// serving it. A daemon that dies is replaced, and the kernel does not notice. SIGHUP executes the
// installed program in place of this one; SIGTERM and SIGINT unmount. The process must have one
// thread, because it forks the daemons.
class Supervisor {
 public:
  // `on_ready` is called once, when the mount first becomes usable. With `serves_one_job`, only the
  // parent's SIGTERM or SIGINT unmounts: a scheduler or a terminal sends them to all processes, and
  // the job may need the mount to handle them.
  Supervisor(Handover handover, SharedState* state, DaemonMain daemon_main,
             std::function<void()> on_ready, bool serves_one_job);

  // Blocks the signals that supervisor and daemon wait for. Call before mounting.
  static void BlockSignals();

  // Returns once the file system is unmounted. Unmounts it, and fails, if no daemon can start.
  // If it returns before `on_ready` was called, unmounting is left to the caller.
  Status Run();

 private:
  Status StartDaemon();
  void KillDaemon();
  // Returns the wait status of the daemon if it has exited.
  std::optional<int> ReapDaemon();
  Status ReplaceDaemon(int wait_status);
  Status Reload();
  Status Unmount();

  Handover handover_;  // Its daemon_pid is the current daemon.
  SharedState& state_;
  const DaemonMain daemon_main_;
  std::function<void()> on_ready_;
  const bool serves_one_job_;
  // A pipe on which a broker sends the arguments for the next reload, as one packet.
  FileDescriptor argument_reader_;
  FileDescriptor argument_writer_;
  MonotonicTime daemon_start_time_;
  int failed_start_count_ = 0;  // Consecutive daemons that exited with an error.
  int early_crash_count_ = 0;   // Consecutive daemons that crashed soon after their start.
};

}  // namespace zenith
