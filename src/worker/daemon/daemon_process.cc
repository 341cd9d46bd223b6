#include "worker/daemon/daemon_process.h"

#include <sys/prctl.h>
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

// The supervisor has blocked this signal, and the daemon inherits its mask.
constexpr int kUnmountSignal = SIGUSR2;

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

void DaemonProcess::WaitForUnmount(const std::function<void()>& run_maintenance) const {
  run_maintenance();
  std::atomic_ref(state_.has_started).store(true);
  CallBroker({BrokerOperation::kReportReady}).IgnoreError();
  const sigset_t signals = MakeSignalSet({kUnmountSignal});
  const timespec maintenance_interval = {.tv_sec = 1, .tv_nsec = 0};
  // A scheduler may send this signal to all processes of a job, which include its own mount's.
  for (siginfo_t information = {};
       sigtimedwait(&signals, &information, &maintenance_interval) != kUnmountSignal ||
       (information.si_pid != getpid() && information.si_pid != supervisor_pid_);) {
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

Status DaemonProcess::RequestReload(const std::vector<std::string>& arguments) {
  std::string packet;
  for (const std::string& argument : arguments) packet.append(argument).push_back('\0');
  return CallBroker({BrokerOperation::kReload, packet}).status();
}

}  // namespace zenith
