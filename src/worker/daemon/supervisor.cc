#include "worker/daemon/supervisor.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "base/log_throttle.h"
#include "base/logging.h"
#include "base/process.h"
#include "base/text.h"
#include "base/thread_shortage.h"
#include "worker/daemon/older_program_check.h"
#include "worker/daemon/orphaned_job.h"
#include "worker/daemon/process_handle.h"
#include "worker/daemon/tuning.h"
#include "worker/fuse/mount_point.h"

namespace zenith {
namespace {

constexpr Duration kKillWarningInterval = std::chrono::seconds(60);
constexpr timespec kKeeperCheckInterval = {.tv_sec = 1, .tv_nsec = 0};
constexpr timespec kDaemonExitTimeout = {.tv_sec = 2, .tv_nsec = 0};

bool IsTerminationPending() {
  sigset_t signals;
  sigpending(&signals);
  return sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1;
}

// Includes a zombie, which a container's process 1 may never reap. False if that is unknown.
bool HasProcessExited(pid_t pid) {
  const ProcessHandle process(pid);
  return process.is_valid() ? process.WaitForExit(Duration::zero()) : errno == ESRCH;
}

}  // namespace

Supervisor::Supervisor(Handover handover, SharedState* state, DaemonMain daemon_main,
                       std::function<void()> on_ready, bool serves_one_job)
    : handover_(std::move(handover)),
      state_(*state),
      daemon_main_(std::move(daemon_main)),
      on_ready_(std::move(on_ready)),
      serves_one_job_(serves_one_job) {
  std::array<int, 2> pipe_ends = {-1, -1};
  std::ignore = pipe2(pipe_ends.data(), O_CLOEXEC | O_DIRECT | O_NONBLOCK);
  argument_reader_.Reset(pipe_ends[0]);
  argument_writer_.Reset(pipe_ends[1]);
}

void Supervisor::BlockSignals() {
  // An ignored SIGCHLD, which is inherited, would discard the wait statuses.
  std::signal(SIGCHLD, SIG_DFL);
  zenith::BlockSignals({SIGCHLD, SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2});
}

Status Supervisor::Run() {
  prctl(PR_SET_NAME, "zenith");
  if (handover_.daemon_pid != 0) DaemonProcess::RequestExit(handover_.daemon_pid);
  KillDaemon();
  Status status = StartDaemon();
  const sigset_t signals = MakeSignalSet({SIGCHLD, SIGHUP, SIGINT, SIGTERM, SIGUSR1});
  while (status.ok()) {
    siginfo_t information = {};
    const bool has_keeper = handover_.keeper_pid != 0;
    const int signal_number =
        sigtimedwait(&signals, &information, has_keeper ? &kKeeperCheckInterval : nullptr);
    if (has_keeper && HasProcessExited(handover_.keeper_pid)) {
      LogWarning("the keeper {} is gone; ending its job and the mount", handover_.keeper_pid);
      KillOrphanedJob(handover_.device_number);
      break;
    }
    if ((signal_number == SIGTERM || signal_number == SIGINT) &&
        (!serves_one_job_ || (information.si_code == SI_USER && information.si_pid == getppid())))
      break;
    if (signal_number == SIGUSR1) handover_.previous_arguments.clear();
    if (on_ready_ && std::atomic_ref(state_.has_started).load())
      std::exchange(on_ready_, nullptr)();
    if (signal_number == SIGHUP && !on_ready_) {
      TryBeginReload(state_);  // For a signal that no command has requested.
      LogError("reload failed, and the running program stays: {}", Reload());
      ++std::atomic_ref(state_.failed_reload_count);
    }
    if (signal_number == SIGHUP && on_ready_) EndReload(state_);
    const std::optional<int> wait_status = ReapDaemon();
    if (wait_status == 0) return OkStatus();
    if (wait_status) status = ReplaceDaemon(*wait_status);
  }
  if (!on_ready_) status.Update(Unmount());
  KillDaemon();
  return status;
}

Status Supervisor::StartDaemon() {
  if (state_.has_started) ++state_.restart_count;
  EndReload(state_);
  const pid_t supervisor_pid = getpid();
  pid_t pid = -1;
  for (LogThrottle log_throttle; (pid = fork()) < 0;) {
    if (!state_.has_started) return MakeThreadShortageError();
    if (IsTerminationPending()) return OkStatus();
    if (log_throttle.ShouldLog()) LogWarning("{}", MakeThreadShortageError());
    std::this_thread::sleep_for(kTaskStartRetryInterval);
    ReapDaemon();  // Other children count against a task limit until they are reaped.
  }
  if (pid > 0) {
    handover_.daemon_pid = pid;
    daemon_start_time_ = GetMonotonicTime();
    return OkStatus();
  }
  // Close `argument_reader_` in the daemon, which could otherwise truncate the checked arguments by
  // reading them.
  argument_reader_.Reset();
  const DaemonProcess process(handover_, &state_, supervisor_pid, argument_writer_.get(),
                              early_crash_count_ >= daemon_tuning::kCrashLoopCount);
  const Status status = daemon_main_(process);
  process.RecordStartError(status);
  std::exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
}

void Supervisor::KillDaemon() {
  if (handover_.daemon_pid == 0) return;
  // Use a pidfd instead of waitpid: after a broker has become the supervisor, the daemon is not its
  // child.
  const ProcessHandle daemon(handover_.daemon_pid);
  daemon.SendSignal(SIGKILL);
  while (!daemon.WaitForExit(kKillWarningInterval))
    LogWarning("mount daemon {} has not exited after SIGKILL", handover_.daemon_pid);
  WaitForProcess(handover_.daemon_pid).IgnoreError();
  handover_.daemon_pid = 0;
}

std::optional<int> Supervisor::ReapDaemon() {
  int wait_status = 0;
  // A supervisor that was a broker, or is process 1, may have other children.
  for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    if (pid != handover_.daemon_pid) continue;
    handover_.daemon_pid = 0;
    return wait_status;
  }
  return std::nullopt;
}

Status Supervisor::ReplaceDaemon(int wait_status) {
  const std::string message(state_.start_error.data(),
                            strnlen(state_.start_error.data(), state_.start_error.size()));
  // A daemon kills itself when its broker fails.
  if (WIFEXITED(wait_status) || (!state_.has_started && !message.empty())) {
    const Status error =
        UnavailableError("{}", message.empty() ? "the mount daemon failed" : message);
    if (!state_.has_started || ++failed_start_count_ >= daemon_tuning::kMaxFailedStartCount)
      return error;
    LogError("the mount daemon exited with status {}: {}", WEXITSTATUS(wait_status), error);
    if (const std::string arguments = std::exchange(handover_.previous_arguments, "");
        !arguments.empty()) {
      LogWarning("going back to the previous options");
      ++std::atomic_ref(state_.failed_reload_count);
      Handover handover = handover_;
      handover.inputs = handover.previous_inputs;
      handover.keeps_inputs = true;
      LogError("{}", ExecuteWithHandover("/proc/self/exe", handover, arguments));
    }
    std::this_thread::sleep_for(daemon_tuning::kRestartDelay);
    return StartDaemon();
  }
  const int signal_number = WTERMSIG(wait_status);
  if (!state_.has_started)
    return AbortedError("the mount daemon received signal {} while it started", signal_number);
  LogWarning("the mount daemon received signal {}; starting another", signal_number);
  const bool has_crashed = signal_number != SIGKILL && signal_number != SIGTERM;
  const bool is_early = GetMonotonicTime() - daemon_start_time_ < daemon_tuning::kEarlyCrashTime;
  failed_start_count_ = 0;
  early_crash_count_ = has_crashed && is_early ? early_crash_count_ + 1 : 0;
  if (early_crash_count_ >= daemon_tuning::kCrashLoopCount)
    std::this_thread::sleep_for(daemon_tuning::kRestartDelay);
  return StartDaemon();
}

Status Supervisor::Reload() {
  LogInfo("reloading from {}", Quote(handover_.program_path));
  std::string arguments(PIPE_BUF, '\0');
  arguments.resize(std::max<ssize_t>(0, read(argument_reader_.get(), arguments.data(), PIPE_BUF)));
  const pid_t trial_pid = fork();
  if (trial_pid < 0) return ErrnoError(errno, "fork");
  if (trial_pid == 0) {
    handover_.is_trial = true;
    LogError("{}", ExecuteWithHandover(handover_.program_path, handover_, arguments));
    _exit(EXIT_FAILURE);
  }
  if (!WaitForSuccessfulExit(trial_pid)) {
    return FailedPreconditionError("{} cannot take over the mount", Quote(handover_.program_path));
  }
  ZENITH_RETURN_IF_ERROR(CheckOlderProgram(handover_, state_));
  Handover handover = handover_;
  ZENITH_ASSIGN_OR_RETURN(handover.previous_arguments, ReadOwnArguments());
  return ExecuteWithHandover(handover.program_path, handover, arguments);
}

Status Supervisor::Unmount() {
  Status status = UnmountFileSystem(handover_.mount_point, handover_.device_number);
  if (serves_one_job_ && handover_.daemon_pid != 0)
    DaemonProcess::ReportUnmount(handover_.daemon_pid);
  const sigset_t signals = MakeSignalSet({SIGCHLD});
  // The daemon exits by itself unless the detached mount is still in use.
  while (handover_.daemon_pid != 0 && !ReapDaemon()) {
    if (sigtimedwait(&signals, nullptr, &kDaemonExitTimeout) < 0) break;
  }
  return status;
}

}  // namespace zenith
