#include "worker/daemon/daemon_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>

#include "base/log_throttle.h"
#include "base/logging.h"
#include "base/process.h"
#include "base/resource_limits.h"
#include "base/thread_shortage.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

// The supervisor has blocked these signals, and the daemon inherits its mask.
constexpr int kUnmountSignal = SIGUSR2;
constexpr int kExitSignal = SIGUSR1;
// Reads of uncached data wait for this long, at most, in a reload with a slow cache disk.
constexpr std::chrono::seconds kFinalWriteTimeout{2};

}  // namespace

DaemonProcess::DaemonProcess(Handover handover, SharedState* state, pid_t supervisor_pid,
                             int argument_descriptor, bool is_crash_looping)
    : handover_(std::move(handover)),
      state_(*state),
      supervisor_pid_(supervisor_pid),
      argument_descriptor_(argument_descriptor),
      is_crash_looping_(is_crash_looping) {
  handover_.daemon_pid = getpid();
  handover_.previous_arguments.clear();
  handover_.keeps_inputs = true;
  prctl(PR_SET_NAME, "zenith");
  // Memory reclaim in a daemon's thread must not evict inodes: from Linux 6.9 until a later fix, it
  // can wait for a page that this daemon has yet to read. Fails without CAP_SYS_RESOURCE.
  prctl(PR_SET_IO_FLUSHER, 1L, 0L, 0L, 0L);
  UnblockSignals({SIGTERM});
}

void DaemonProcess::WaitForUnmount(const std::function<void()>& run_maintenance,
                                   const std::function<void(Duration)>& finish_writes) const {
  run_maintenance();
  std::atomic_ref(state_.has_started).store(true);
  CallBroker({BrokerOperation::kReportReady}).IgnoreError();
  const sigset_t signals = MakeSignalSet({kUnmountSignal, kExitSignal});
  const timespec maintenance_interval = {.tv_sec = 1, .tv_nsec = 0};
  while (true) {
    siginfo_t information = {};
    const int signal_number = sigtimedwait(&signals, &information, &maintenance_interval);
    // A scheduler may send these signals to all processes of a job, which include its own mount's.
    const bool is_from_mount =
        information.si_pid == getpid() || information.si_pid == supervisor_pid_;
    if (signal_number == kUnmountSignal && is_from_mount) return;
    if (signal_number == kExitSignal && is_from_mount) {
      finish_writes(kFinalWriteTimeout);
      kill(getpid(), SIGKILL);  // The next daemon answers the requests in the journal.
    }
    CheckBrokerConnection();
    run_maintenance();
  }
}

void DaemonProcess::RetryTaskStart(const std::function<bool()>& try_start) const {
  for (LogThrottle log_throttle; !try_start();) {
    FailFirstStart();
    if (log_throttle.ShouldLog()) LogWarning("{}", MakeThreadShortageError());
    std::this_thread::sleep_for(kTaskStartRetryInterval);
  }
}

void DaemonProcess::FailFirstStart() const {
  if (std::atomic_ref(state_.has_started).load()) return;
  RecordStartError(AddResourceLimits(MakeThreadShortageError()));
  _exit(EXIT_FAILURE);
}

void DaemonProcess::RecordStartError(const Status& status) const {
  state_.start_error.fill(0);
  GetMessage(status).copy(state_.start_error.data(), state_.start_error.size() - 1);
}

void DaemonProcess::ReportUnmount(pid_t daemon_pid) { kill(daemon_pid, kUnmountSignal); }

void DaemonProcess::RequestExit(pid_t daemon_pid) {
  const auto has_exited = [daemon_pid] {
    siginfo_t event = {};
    return waitid(P_PID, daemon_pid, &event, WEXITED | WNOHANG | WNOWAIT) != 0 || event.si_pid != 0;
  };
  if (has_exited()) return;  // Or it is not a child.
  kill(daemon_pid, kExitSignal);
  PollUntil(has_exited, kFinalWriteTimeout + std::chrono::seconds(1), std::chrono::milliseconds(1));
}

Status DaemonProcess::RequestReload(const std::vector<std::string>& arguments) {
  std::string packet;
  for (const std::string& argument : arguments) packet.append(argument).push_back('\0');
  return CallBroker({BrokerOperation::kReload, packet}).status();
}

}  // namespace zenith
