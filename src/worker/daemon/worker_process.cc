#include "worker/daemon/worker_process.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>

#include "base/logging.h"
#include "base/process.h"

namespace zenith {
namespace {

// The supervisor has blocked these signals, and the worker inherits its mask.
constexpr int kSupervisorDeathSignal = SIGUSR1;
constexpr int kUnmountSignal = SIGUSR2;

}  // namespace

WorkerProcess::WorkerProcess(Handover handover, SharedState* state, pid_t supervisor_pid,
                             int argument_descriptor, bool is_crash_looping)
    : handover_(std::move(handover)),
      state_(*state),
      supervisor_pid_(supervisor_pid),
      argument_descriptor_(argument_descriptor),
      is_crash_looping_(is_crash_looping) {
  handover_.worker_pid = 0;
  handover_.previous_arguments.clear();
  prctl(PR_SET_NAME, "zenith");
  // Memory reclaim in a worker's thread must not evict inodes: from Linux 6.9 until a later fix, it
  // can wait for a page that this worker has yet to read. Fails without CAP_SYS_RESOURCE.
  prctl(PR_SET_IO_FLUSHER, 1L, 0L, 0L, 0L);
  prctl(PR_SET_PDEATHSIG, kSupervisorDeathSignal);
  UnblockSignals({SIGTERM});
}

void WorkerProcess::WaitForUnmount(const std::function<void()>& run_maintenance) const {
  run_maintenance();
  std::atomic_ref(state_.has_started).store(true);
  if (getppid() == supervisor_pid_) kill(supervisor_pid_, SIGUSR1);
  const sigset_t signals = MakeSignalSet({kSupervisorDeathSignal, kUnmountSignal});
  const timespec maintenance_interval = {.tv_sec = 1, .tv_nsec = 0};
  while (sigtimedwait(&signals, nullptr, &maintenance_interval) != kUnmountSignal) {
    if (getppid() != supervisor_pid_) {
      LogWarning("supervisor {} is gone; taking over", supervisor_pid_);
      LogError("{}", ExecuteWithHandover("/proc/self/exe", handover_));
    }
    run_maintenance();
  }
}

void WorkerProcess::ReportUnmount() { kill(getpid(), kUnmountSignal); }

void WorkerProcess::RequestReload(const std::vector<std::string>& arguments) const {
  if (getppid() != supervisor_pid_) return;
  std::string packet;
  for (const std::string& argument : arguments) packet.append(argument).push_back('\0');
  if (!packet.empty()) std::ignore = write(argument_descriptor_, packet.data(), packet.size());
  kill(supervisor_pid_, SIGHUP);
}

}  // namespace zenith
