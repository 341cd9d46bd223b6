#include "transaction/command_control.h"

#include <absl/strings/ascii.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <termios.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstddef>
#include <map>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr int kAnswerTimeoutMilliseconds = 60'000;
constexpr int kMaxProcessDepth = 256;
constexpr int kSignalExitBase = 128;
constexpr std::array kForwardedSignals = {SIGHUP, SIGINT, SIGQUIT, SIGTERM};

std::atomic<pid_t> signal_target_pid = 0;
std::atomic<int> forwarded_signal_number = 0;

void ForwardSignal(int signal_number, siginfo_t* details, void* /*context*/) {
  // The terminal sends these to the command too, which decides whether they end it.
  if (details->si_code == SI_KERNEL && (signal_number == SIGINT || signal_number == SIGQUIT))
    return;
  const int saved_errno = errno;
  forwarded_signal_number = signal_number;
  kill(signal_target_pid, signal_number);
  errno = saved_errno;
}

// Returns "" if `pid` has exited.
std::string ReadStatusField(pid_t pid, std::string_view name) {
  const std::string status =
      ReadFile(GetRealFileSystem(), fmt::format("/proc/{}/status", pid), kMiB).value_or("");
  return std::string(GetProcessStatusField(status, name));
}

bool IsDescendant(pid_t pid) {
  for (int depth = 0; depth < kMaxProcessDepth && pid > 1; ++depth) {
    pid = static_cast<pid_t>(ParseUint64(ReadStatusField(pid, "PPid")).value_or(0));
    if (pid == getpid()) return true;
  }
  return false;
}

// Returns "" if `pid` has exited.
std::string ReadProcessName(pid_t pid) {
  const std::string line =
      ReadFile(GetRealFileSystem(), fmt::format("/proc/{}/comm", pid), kKiB).value_or("");
  return line.substr(0, line.find('\n'));
}

// These programs write only while they answer a client. Any other server may write on a timer.
bool IsKeyAgent(pid_t pid) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"dirmngr", "gpg-agent", "keyboxd", "scdaemon", "ssh-agent"});
  return std::ranges::count(kNames, ReadProcessName(pid)) > 0;
}

// Returns the wait status of `pid`.
StatusOr<int> ReapChildrenUntil(pid_t pid) {
  while (true) {
    int status = 0;
    const pid_t child = TEMP_FAILURE_RETRY(waitpid(-1, &status, 0));
    if (child < 0) return ErrnoError(errno, fmt::format("wait for process {}", pid));
    if (child == pid) return status;
  }
}

}  // namespace

StatusOr<int> WaitForExitCode(pid_t pid) {
  signal_target_pid = pid;
  struct sigaction action = {};
  action.sa_sigaction = ForwardSignal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  std::map<int, struct sigaction> previous_actions;
  for (const int signal_number : kForwardedSignals) {
    struct sigaction& previous = previous_actions[signal_number];
    sigaction(signal_number, nullptr, &previous);
    if (previous.sa_handler != SIG_IGN) sigaction(signal_number, &action, nullptr);
  }
  const StatusOr<int> status = ReapChildrenUntil(pid);
  for (const auto& [number, previous] : previous_actions) sigaction(number, &previous, nullptr);
  ZENITH_RETURN_IF_ERROR(status.status());
  if (forwarded_signal_number != 0) return kSignalExitBase + forwarded_signal_number;
  return WIFEXITED(*status) ? WEXITSTATUS(*status) : kSignalExitBase + WTERMSIG(*status);
}

bool HasRunningChildren() {
  while (true) {
    if (const pid_t child = waitpid(-1, nullptr, WNOHANG); child <= 0) return child == 0;
  }
}

std::optional<std::string> FindBackgroundProcess() {
  if (!HasRunningChildren()) return std::nullopt;
  bool has_key_agents = false;
  for (const std::string& name :
       GetRealFileSystem().ListDirectory("/proc").value_or(std::vector<std::string>())) {
    const auto pid = static_cast<pid_t>(ParseUint64(name).value_or(0));
    if (!IsDescendant(pid) || ReadStatusField(pid, "State").starts_with('Z')) continue;
    if (getsid(pid) == getsid(0) || !IsKeyAgent(pid)) {
      return fmt::format("the background process {} ({})", pid, Quote(ReadProcessName(pid)));
    }
    has_key_agents = true;
  }
  if (has_key_agents) return std::nullopt;
  return "a background process";
}

bool IsTerminalOwnedByDescendant() { return IsDescendant(tcgetpgrp(STDIN_FILENO)); }

bool IsTerminalRaw() {
  termios settings{};
  return tcgetpgrp(STDIN_FILENO) == getpgrp() && tcgetattr(STDIN_FILENO, &settings) == 0 &&
         (settings.c_lflag & ISIG) == 0;
}

bool IsStandardErrorDisconnected() {
  pollfd output{STDERR_FILENO, 0};
  return poll(&output, 1, 0) > 0 && (output.revents & (POLLERR | POLLHUP)) != 0;
}

Status RequestCommitWord() {
  constexpr std::string_view kPrompt =
      "\nType `commit` to publish the changes, or Enter to keep them unpublished: ";
  std::ignore = write(STDERR_FILENO, kPrompt.data(), kPrompt.size());
  pollfd input{STDIN_FILENO, POLLIN};
  std::array<char, 256> line;
  const ssize_t size = poll(&input, 1, kAnswerTimeoutMilliseconds) > 0
                           ? read(STDIN_FILENO, line.data(), line.size())
                           : 0;
  if (size > 0 &&
      absl::StripAsciiWhitespace({line.data(), static_cast<size_t>(size)}) == "commit") {
    return OkStatus();
  }
  return FailedPreconditionError("the answer was not `commit`; nothing was published");
}

Status HideSupplementaryGroups() {
  // SECCOMP_RET_ERRNO with errno 0 makes the call return 0.
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getgroups, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) ==
      0) {
    return OkStatus();
  }
  return ErrnoError(errno, "cannot hide the supplementary groups");
}

}  // namespace zenith
