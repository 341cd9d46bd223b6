#include "cluster/node_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

StatusOr<pid_t> SpawnProcess(const std::string& program, const std::vector<std::string>& arguments,
                             const FileDescriptor& output) {
  std::vector<char*> argv = {const_cast<char*>(program.c_str())};
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, argv[0], &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return ErrnoError(error, "cannot start " + Quote(program));
  return pid;
}

// Returns an empty string if the process has exited.
std::string GetStartStamp(pid_t pid) {
  const auto read_text = [](const std::string& path) {
    return ReadFile(GetRealFileSystem(), path, 64 * kKiB).value_or("");
  };
  const std::string stat = read_text(fmt::format("/proc/{}/stat", pid));
  // The fields after the command name, which may itself hold spaces; see proc(5).
  constexpr size_t kStateField = 1;
  constexpr size_t kStartTimeField = 20;
  const auto fields = SplitText(std::string_view(stat).substr(stat.rfind(')') + 1), ' ');
  if (fields.size() <= kStartTimeField || fields[kStateField] == "Z") return "";
  return fmt::format("{}/{}", read_text("/proc/sys/kernel/random/boot_id").substr(0, 36),
                     fields[kStartTimeField]);
}

bool WaitUntilExited(const std::vector<ProcessIdentity>& processes, Duration timeout) {
  const MonotonicTime deadline = GetMonotonicTime() + timeout;
  while (std::ranges::any_of(processes, IsProcessRunning)) {
    if (GetMonotonicTime() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace

StatusOr<ProcessIdentity> StartProcess(const std::string& program,
                                       const std::vector<std::string>& arguments,
                                       const std::string& log_path) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_valid()) return ErrnoError(errno, "cannot open " + Quote(log_path));
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid, SpawnProcess(program, arguments, log));
  return ProcessIdentity{pid, GetStartStamp(pid)};
}

bool IsProcessRunning(const ProcessIdentity& process) {
  return !process.start_stamp.empty() && GetStartStamp(process.pid) == process.start_stamp;
}

Status StopProcesses(const std::vector<ProcessIdentity>& processes, Duration timeout) {
  for (const ProcessIdentity& process : processes) {
    if (!IsProcessRunning(process)) continue;
    kill(-process.pid, SIGCONT);
    if (kill(process.pid, SIGTERM) != 0 && errno != ESRCH) {
      return ErrnoError(errno, fmt::format("cannot stop process {}", process.pid));
    }
  }
  if (WaitUntilExited(processes, timeout)) return OkStatus();
  for (const ProcessIdentity& process : processes) {
    if (IsProcessRunning(process)) kill(-process.pid, SIGKILL);
  }
  if (WaitUntilExited(processes, timeout)) return OkStatus();
  return DeadlineExceededError("a process is still running after SIGKILL");
}

Status RunProcess(const std::string& program, const std::vector<std::string>& arguments) {
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid, SpawnProcess(program, arguments, output));
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) == pid && wait_status == 0)
    return OkStatus();
  const auto text =
      ReadFile(GetRealFileSystem(), fmt::format("/proc/self/fd/{}", output.get()), kMiB);
  return UnavailableError("{} failed: {}", program, text.value_or(""));
}

}  // namespace zenith
