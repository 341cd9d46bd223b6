#include "cluster/node_process.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"

namespace zenith {
namespace {

StatusOr<pid_t> SpawnDetachedProcess(const std::string& program, std::vector<std::string> arguments,
                                     const FileDescriptor& output) {
  arguments.insert(arguments.begin(), program);
  return SpawnProcess(arguments, {.detached_output_descriptor = output.get()});
}

// Returns an empty string if the process has exited.
std::string GetStartStamp(pid_t pid) {
  const auto read_text = [](const std::string& path) {
    return ReadFile(GetRealFileSystem(), path, 64 * kKiB).value_or("");
  };
  const std::string stat = read_text(fmt::format("/proc/{}/stat", pid));
  constexpr size_t kStateField = 1;
  constexpr size_t kStartTimeField = 20;
  const auto fields = SplitProcessStat(stat);
  if (fields.size() <= kStartTimeField || fields[kStateField] == "Z") return "";
  return fmt::format("{}/{}", read_text("/proc/sys/kernel/random/boot_id").substr(0, 36),
                     fields[kStartTimeField]);
}

bool WaitUntilExited(const std::vector<ProcessIdentity>& processes, Duration timeout) {
  return PollUntil([&] { return std::ranges::none_of(processes, IsProcessRunning); }, timeout);
}

}  // namespace

StatusOr<ProcessIdentity> StartProcess(const std::string& program,
                                       const std::vector<std::string>& arguments,
                                       const std::string& log_path) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_valid()) return ErrnoError(errno, "cannot open " + Quote(log_path));
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid, SpawnDetachedProcess(program, arguments, log));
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
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid, SpawnDetachedProcess(program, arguments, output));
  if (WaitForSuccessfulExit(pid)) return OkStatus();
  const auto text =
      ReadFile(GetRealFileSystem(), fmt::format("/proc/self/fd/{}", output.get()), kMiB);
  return UnavailableError("{} failed: {}", program, text.value_or(""));
}

}  // namespace zenith
