#include "base/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>

#include "base/text.h"

namespace zenith {

std::vector<char*> MakeArgumentVector(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

StatusOr<pid_t> SpawnProcess(const std::vector<std::string>& command_line,
                             const SpawnOptions& options) {
  ZENITH_CHECK(!command_line.empty());
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  if (!options.working_directory.empty()) {
    posix_spawn_file_actions_addchdir_np(&actions, options.working_directory.c_str());
  }
  if (const int output = options.detached_output_descriptor; output >= 0) {
    posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
    posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  }
  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, command_line.front().c_str(), &actions, &attributes,
                                        MakeArgumentVector(command_line).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0)
    return ErrnoError(error_number, "cannot start " + Quote(command_line.front()));
  return pid;
}

StatusOr<int> WaitForProcess(pid_t pid) {
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) == pid) return wait_status;
  const int error_number = errno;
  return ErrnoError(error_number, fmt::format("cannot wait for process {}", pid));
}

bool WaitForSuccessfulExit(pid_t pid) {
  const StatusOr<int> wait_status = WaitForProcess(pid);
  return wait_status.ok() && *wait_status == 0;
}

StatusOr<pid_t> StartChildProcess(int descriptor, absl::FunctionRef<int()> function) {
  const pid_t parent_pid = getpid();
  const pid_t child_pid = fork();
  if (child_pid < 0) return ErrnoError(errno, "cannot fork");
  if (child_pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent_pid) _exit(ESRCH);
    // The sockets and locks of a killed parent must not outlive it.
    if (descriptor > 0) close_range(0, descriptor - 1, 0);
    close_range(descriptor + 1, ~0U, 0);
    _exit(function());
  }
  return child_pid;
}

Status RunInChildProcess(int descriptor, absl::FunctionRef<int()> function) {
  ZENITH_ASSIGN_OR_RETURN(const pid_t child_pid, StartChildProcess(descriptor, function));
  ZENITH_ASSIGN_OR_RETURN(const int wait_status, WaitForProcess(child_pid));
  if (WIFSIGNALED(wait_status)) {
    return AbortedError("process {} received signal {}", child_pid, WTERMSIG(wait_status));
  }
  return wait_status == 0 ? OkStatus() : ErrnoError(WEXITSTATUS(wait_status), "child process");
}

sigset_t MakeSignalSet(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

void BlockSignals(std::initializer_list<int> signal_numbers) {
  const sigset_t signals = MakeSignalSet(signal_numbers);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void UnblockSignals(std::initializer_list<int> signal_numbers) {
  const sigset_t signals = MakeSignalSet(signal_numbers);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

std::vector<std::string_view> SplitProcessStat(std::string_view text) {
  return SplitText(text.substr(text.rfind(')') + 1), ' ');
}

}  // namespace zenith
