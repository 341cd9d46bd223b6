#include "worker/job/process_tree.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"

namespace zenith {
namespace {

// Returns false once no child is left.
bool ReapChildren() {
  pid_t pid = 0;
  while ((pid = waitpid(-1, nullptr, WNOHANG)) > 0) continue;
  return pid == 0;
}

void WaitForChildSignal() {
  const sigset_t signals = MakeSignalSet({SIGCHLD});
  const timespec interval = {.tv_nsec = 100'000'000};
  sigtimedwait(&signals, nullptr, &interval);
}

}  // namespace

sigset_t MakeForwardedSignalSet() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int signal_number : {SIGTSTP, SIGTTIN, SIGTTOU}) sigdelset(&signals, signal_number);
  return signals;
}

void ReserveStandardDescriptors() {
  FileDescriptor file;
  do {
    file.Release();
    file.Reset(open("/dev/null", O_RDWR | O_CLOEXEC));
  } while (file.is_valid() && file.get() <= STDERR_FILENO);
}

bool IsFromTerminal(const siginfo_t& signal) {
  return signal.si_code == SI_KERNEL &&
         (signal.si_signo == SIGINT || signal.si_signo == SIGQUIT || signal.si_signo == SIGWINCH);
}

std::vector<pid_t> ListChildren() {
  // /proc/PID/task/TID/children needs a kernel option. waitid also fails safely if /proc is of
  // another PID namespace.
  std::vector<pid_t> pids;
  siginfo_t information;
  constexpr int kOptions = WEXITED | WNOHANG | WNOWAIT;
  if (waitid(P_ALL, 0, &information, kOptions) != 0) return pids;
  for (const std::string& name :
       GetRealFileSystem().ListDirectory("/proc").value_or(std::vector<std::string>())) {
    const auto pid = static_cast<pid_t>(ParseUint64(name).value_or(0));
    if (pid > 0 && waitid(P_PID, pid, &information, kOptions) == 0) pids.push_back(pid);
  }
  return pids;
}

std::optional<int> ForwardSignalsUntilExit(
    pid_t child_pid, const std::function<bool(const siginfo_t&)>& should_forward,
    pid_t parent_pid) {
  const sigset_t signals = MakeForwardedSignalSet();
  while (parent_pid == 0 || getppid() == parent_pid) {
    int wait_status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
      if (pid == child_pid) return wait_status;
    }
    siginfo_t information;
    const int signal_number = sigwaitinfo(&signals, &information);
    if (signal_number > 0 && signal_number != SIGCHLD && should_forward(information))
      kill(child_pid, signal_number);
  }
  return std::nullopt;
}

void WaitForChildren(Duration timeout) {
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  while (ReapChildren() && GetMonotonicTime() < deadline) WaitForChildSignal();
}

void KillChildren(const std::function<bool(pid_t)>& is_selected, Duration timeout) {
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  while (ReapChildren() && GetMonotonicTime() < deadline) {
    std::vector<pid_t> pids = ListChildren();
    std::erase_if(pids, std::not_fn(is_selected));
    if (pids.empty()) return;
    for (const pid_t pid : pids) kill(pid, SIGKILL);
    WaitForChildSignal();
  }
}

void ExitWithWaitStatus(int wait_status) {
  if (WIFEXITED(wait_status)) _exit(WEXITSTATUS(wait_status));
  const int signal_number = WTERMSIG(wait_status);
  prctl(PR_SET_DUMPABLE, 0L);
  std::signal(signal_number, SIG_DFL);
  UnblockSignals({signal_number});
  raise(signal_number);
  _exit(128 + signal_number);  // Process 1 ignores its own signals.
}

}  // namespace zenith
