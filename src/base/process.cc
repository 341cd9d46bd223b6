#include "base/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>

#include "base/file_descriptor.h"
#include "base/text.h"

namespace zenith {
namespace {

// Returns an errno, and only on failure. Keeps `error_descriptor` open until the exec.
int ExecuteInChild(const std::vector<char*>& arguments, const SpawnOptions& options,
                   int error_descriptor) {
  if (!options.working_directory.empty() && chdir(options.working_directory.c_str()) != 0)
    return errno;
  if (const int output = options.detached_output_descriptor; output >= 0) {
    if (setsid() < 0 || dup2(output, STDOUT_FILENO) < 0 || dup2(output, STDERR_FILENO) < 0 ||
        dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0) {
      return errno;
    }
    close_range(STDERR_FILENO + 1, error_descriptor - 1, 0);
    close_range(error_descriptor + 1, ~0U, 0);
  }
  if (options.output_descriptor >= 0 && dup2(options.output_descriptor, STDOUT_FILENO) < 0) {
    return errno;
  }
  execvp(arguments.front(), arguments.data());
  return errno;
}

}  // namespace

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
  const std::vector<char*> arguments = MakeArgumentVector(command_line);
  const auto make_error = [&](int error_number) {
    return ErrnoError(error_number, "cannot start " + Quote(command_line.front()));
  };
  // The posix_spawn of glibc 2.28 can neither change the directory nor close all descriptors.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_error(errno);
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(
      fcntl(FileDescriptor(pipe_ends[1]).get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  const pid_t pid = writer.is_valid() ? fork() : -1;
  if (pid < 0) return make_error(errno);
  int error_number = 0;
  if (pid == 0) {
    error_number = ExecuteInChild(arguments, options, writer.get());
    std::ignore = write(writer.get(), &error_number, sizeof(error_number));
    _exit(EXIT_FAILURE);
  }
  writer.Reset();
  if (TEMP_FAILURE_RETRY(read(reader.get(), &error_number, sizeof(error_number))) <= 0) return pid;
  WaitForProcess(pid).IgnoreError();
  return make_error(error_number);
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

StatusOr<pid_t> StartChildProcess(std::vector<int> descriptors, absl::FunctionRef<int()> function) {
  std::ranges::sort(descriptors);
  const pid_t parent_pid = getpid();
  const pid_t child_pid = fork();
  if (child_pid < 0) return ErrnoError(errno, "cannot fork");
  if (child_pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent_pid) _exit(ESRCH);
    // The sockets and locks of a killed parent must not outlive it.
    int first_closed = 0;
    for (const int descriptor : descriptors) {
      if (descriptor > first_closed) close_range(first_closed, descriptor - 1, 0);
      first_closed = descriptor + 1;
    }
    close_range(first_closed, ~0U, 0);
    _exit(function());
  }
  return child_pid;
}

Status RunInChildProcess(int descriptor, absl::FunctionRef<int()> function) {
  ZENITH_ASSIGN_OR_RETURN(const pid_t child_pid, StartChildProcess({descriptor}, function));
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

std::string_view GetProcessStatusField(std::string_view status, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:\t", name);
  const size_t position = status.find(prefix);
  if (position == std::string_view::npos) return {};
  status.remove_prefix(position + prefix.size());
  return status.substr(0, status.find('\n'));
}

std::string GetHostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace zenith
