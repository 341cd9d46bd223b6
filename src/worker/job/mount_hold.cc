#include "worker/job/mount_hold.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "worker/fuse/abandoned_mount.h"
#include "worker/inode/tree_view.h"

namespace zenith {
namespace {

constexpr long kPidfdOpenCall = 434;  // The headers of glibc 2.28 lack it.

// Opens a regular file, because a directory's descriptor would let a job escape its container.
FileDescriptor OpenFileInMount(const std::string& mount_point) {
  return FileDescriptor(open(JoinPath(mount_point, kRevisionFilePath).c_str(), O_PATH | O_CLOEXEC));
}

Status KeepOpen(const FileDescriptor& file, const std::string& description) {
  if (PassToJob(file.get())) return OkStatus();
  return ErrnoError(errno, "keep " + description + " open");
}

void WaitUntilReadable(int descriptor) {
  pollfd event = {descriptor, POLLIN, 0};
  TEMP_FAILURE_RETRY(poll(&event, 1, -1));
}

void StartAbortThreads(const MountTable& table, const Pins& pins) {
  for (const MountInfo& mount : table) {
    if (geteuid() == 0 && mount.is_zenith() && GetReadablePins(pins).contains(mount.mount_point))
      std::thread(AbortMountWhenAbandoned, mount.mount_point, mount.device_number).detach();
  }
}

// Returns a pidfd of a process that has the marker of the job `job_pid`, or no descriptor.
FileDescriptor FindJobProcess(pid_t job_pid) {
  const std::string marker = fmt::format(" - tmpfs {}{} ", kJobMarkerPrefix, job_pid);
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const std::optional<uint64_t> pid = ParseUint64(entry->path().filename().string());
    FileDescriptor process(pid ? syscall(kPidfdOpenCall, *pid, 0) : -1);
    if (!process.is_valid()) continue;
    std::ifstream mounts(entry->path() / "mountinfo");
    for (std::string line; std::getline(mounts, line);) {
      if (line.find(marker) != std::string::npos) return process;
    }
  }
  return {};
}

// The job has the other end of `pipe_reader`, and closes it along with its other descriptors.
void RunHolder(const Pins& pins, pid_t job_pid, const std::string& job_mounts_path,
               int pipe_reader) {
  prctl(PR_SET_NAME, "zenith-hold");
  dup2(pipe_reader, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, 0);
  const FileDescriptor job(syscall(kPidfdOpenCall, job_pid, 0));
  if (!job.is_valid()) return;
  RaiseFileDescriptorLimit();
  std::vector<FileDescriptor> files;
  const MountTable table = ReadMountTable().value_or(MountTable());
  for (const std::string& path : ListExpiringMounts(table, pins))
    files.emplace_back(open(path.c_str(), O_PATH));
  StartAbortThreads(table, pins);
  WaitUntilReadable(STDIN_FILENO);
  const auto hold_pinned_mounts = [&] {
    for (const auto& [mount_point, revision] : GetReadablePins(pins))
      files.push_back(OpenFileInMount(mount_point));
  };
  // An exiting process has left its mount namespace by the time that its pipes are released.
  const bool is_job_running = FileDescriptor(open(job_mounts_path.c_str(), O_RDONLY)).is_valid();
  if (is_job_running) {
    hold_pinned_mounts();
    WaitUntilReadable(job.get());
  }
  // An automounter would remove the mount point under the job's background processes.
  const auto is_automounted = [&](const MountInfo& mount) {
    return mount.is_zenith() && pins.contains(mount.mount_point) && IsAutomounted(table, mount);
  };
  if (std::ranges::none_of(table, is_automounted)) return;
  FileDescriptor process = FindJobProcess(job_pid);
  if (process.is_valid() && !is_job_running) hold_pinned_mounts();
  for (; process.is_valid(); process = FindJobProcess(job_pid)) WaitUntilReadable(process.get());
}

// The holder is no child of the job, which may wait for all its children.
Status StartHolder(const Pins& pins) {
  const pid_t job_pid = getpid();
  int is_subreaper = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  if (job_pid == 1 || is_subreaper != 0) return OkStatus();

  std::array<int, 2> pipe_ends = {};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return ErrnoError(errno, "create a pipe");
  const FileDescriptor reader(pipe_ends[0]);
  const FileDescriptor writer(pipe_ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return ErrnoError(errno, "start the process that holds the mounts");
  if (pid == 0) {
    setsid();
    if (chdir("/") == 0 && fork() == 0)
      RunHolder(pins, job_pid, fmt::format("/proc/{}/mountinfo", job_pid), reader.get());
    _exit(EXIT_SUCCESS);
  }
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return KeepOpen(writer, "a pipe");
}

}  // namespace

void WatchMounts(const Pins& pins) {
  prctl(PR_SET_NAME, "zenith-watch");
  close_range(STDERR_FILENO + 1, ~0U, 0);
  StartAbortThreads(ReadMountTable().value_or(MountTable()), pins);
  WaitUntilReadable(STDIN_FILENO);
  _exit(EXIT_SUCCESS);
}

Status HoldMounts(const Pins& pins) {
  if (pins.empty()) return OkStatus();
  ZENITH_RETURN_IF_ERROR(StartHolder(pins));
  for (const auto& [mount_point, revision] : GetReadablePins(pins)) {
    const FileDescriptor file = OpenFileInMount(mount_point);
    if (!file.is_valid() && errno == ENOENT)
      return InvalidArgumentError("{} must be a mount point", Quote(mount_point));
    ZENITH_RETURN_IF_ERROR(KeepOpen(file, Quote(mount_point)));
  }
  return OkStatus();
}

}  // namespace zenith
