#include "worker/job/job_with_mount.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>

#include "base/process.h"
#include "pin/launcher_protocol.h"
#include "pin/mount_calls.h"
#include "worker/job/control_client.h"
#include "worker/job/pinned_mount.h"
#include "worker/job/private_directory.h"
#include "worker/job/process_tree.h"
#include "worker/job/timed_call.h"

namespace zenith {
namespace {

// For the mount to write its cache and report its traces, and for killed processes to exit.
constexpr Duration kExitTimeout = std::chrono::seconds(10);
constexpr Duration kStatusTimeout = std::chrono::seconds(10);
constexpr int kFailureWaitStatus = W_EXITCODE(EXIT_FAILURE, 0);
constexpr std::string_view kExportAdvice = "on such a machine, run the job from `zenith export`";

struct Job {
  std::optional<uint64_t> revision;
  std::vector<std::string> command_line;
  // The caller's, which the job inherits.
  sigset_t blocked_signals = {};
  sighandler_t child_signal_handler = SIG_DFL;
};

void PrintError(const Status& status) {
  fmt::print(stderr, "zenith exec: {}\n", EscapeControlCharacters(GetMessage(status)));
}

StatusOr<std::string> PrepareNamespace(const std::string& path) {
  if (const Status status = EnterMountNamespace("/"); !status.ok()) {
    return FailedPreconditionError("this machine refuses user namespaces: {}; {}", status,
                                   kExportAdvice);
  }
  if (!FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_valid()) {
    return FailedPreconditionError("this machine refuses FUSE: {}; {}",
                                   DescribeErrno("open /dev/fuse"), kExportAdvice);
  }
  StatusOr<std::string> directory = MakePrivateDirectory(path);
  return directory.ok() ? directory : AddContext(directory.status(), "--at");
}

// The supervisor executes this program for a reload or a takeover. Unless its user is root, it
// would then lose the capability that it has in the user namespace.
void KeepMountCapabilityAcrossExec() {
  __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets = {};
  if (geteuid() == 0 || syscall(SYS_capget, &header, sets.data()) != 0) return;
  sets[0].inheritable |= 1U << CAP_SYS_ADMIN;
  syscall(SYS_capset, &header, sets.data());
  prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_SYS_ADMIN, 0L, 0L);
}

[[noreturn]] void RunMountProcess(const MountOptions& mount) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  // A scheduler's warning signal may reach every process of the job.
  BlockSignals({SIGQUIT, SIGXCPU});
  KeepMountCapabilityAcrossExec();
  const Status status = RunMountDaemon(mount);
  if (!status.ok()) PrintError(status);
  _exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

// Compares the statuses of two mounts. Across a rotation they trust different root keys, so a
// common replica suffices too.
bool HaveSameRepository(nlohmann::json first, nlohmann::json second) {
  if (first["repository"] != second["repository"]) return false;
  for (nlohmann::json& replica : first["replicas"]) {
    for (nlohmann::json& other : second["replicas"]) {
      if (replica["url"] == other["url"]) return true;
    }
  }
  return first["root_key"] == second["root_key"];
}

// Returns false with a warning if the host's mount at `bind_path` does not answer.
bool IsSameRepository(const std::string& mount_point, const std::string& bind_path) {
  const StatusOr<std::string> result =
      CallWithTimeout(kStatusTimeout, [&](const WaitReporter& report) -> StatusOr<std::string> {
        report(mount_point);
        ZENITH_ASSIGN_OR_RETURN(const nlohmann::json own_status, FetchMountStatus(mount_point));
        report(bind_path);
        ZENITH_ASSIGN_OR_RETURN(const nlohmann::json host_status, FetchMountStatus(bind_path));
        return std::string(HaveSameRepository(own_status, host_status) ? "same" : "different");
      });
  if (result.ok()) return *result == "same";
  PrintError(AddContext(result.status(), "warning: the bind mounts of the host's mount at " +
                                             Quote(mount_point) + " are not pinned"));
  return false;
}

// Returns the errno of exec if only that fails.
StatusOr<int> ExecuteJob(const Job& job, const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(
      const uint64_t revision,
      SelectRevision(mount_point, {.number = job.revision, .owns_mount = true}));
  if (unshare(CLONE_NEWNS) != 0) return ErrnoError(errno, "create a mount namespace");
  const PinOptions options = {
      .is_same_repository = std::bind_front(IsSameRepository, mount_point),
      .hide_locked_mount = [](const std::string& path) -> std::optional<std::string> {
        const Status status = HideMount(path);
        return status.ok() ? std::nullopt : std::optional(std::string(GetMessage(status)));
      }};
  if (const auto error = MountRevisions({{mount_point, revision}}, options))
    return FailedPreconditionError("{}", *error);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the process has one thread.
  setenv("ZENITH_REVISION", std::to_string(revision).c_str(), 1);
  const std::vector<char*> arguments = MakeArgumentVector(job.command_line);
  execvp(arguments[0], arguments.data());
  return errno;
}

// Starts before the mount, so that it stays in the caller's session, and so that a signal during
// the mounting has its usual effect. `start_pipe` delivers a byte once the mount is usable.
[[noreturn]] void RunJobProcess(const Job& job, const std::string& mount_point, int start_pipe) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGCHLD, job.child_signal_handler);
  pthread_sigmask(SIG_SETMASK, &job.blocked_signals, nullptr);
  if (char byte = 0; TEMP_FAILURE_RETRY(read(start_pipe, &byte, 1)) != 1) _exit(EXIT_FAILURE);
  const StatusOr<int> error_number = ExecuteJob(job, mount_point);
  PrintError(error_number.ok() ? ErrnoError(*error_number, Quote(job.command_line[0]))
                               : error_number.status());
  _exit(error_number.ok() ? GetExecFailureExitCode(*error_number) : EXIT_FAILURE);
}

// Mounts in a child, and then writes a byte to `start_pipe`.
[[noreturn]] void RunStarterProcess(const MountOptions& mount, int start_pipe) {
  const pid_t pid = fork();
  if (pid == 0) RunMountProcess(mount);
  if (pid < 0) PrintError(ErrnoError(errno, "start the mount"));
  _exit(pid > 0 && WaitForSuccessfulExit(pid) && write(start_pipe, "", 1) == 1 ? 0 : EXIT_FAILURE);
}

bool IsInOtherMountNamespace(pid_t pid) {
  std::error_code error;
  return !std::filesystem::equivalent(fmt::format("/proc/{}/ns/mnt", pid), "/proc/self/ns/mnt",
                                      error);
}

// Returns the wait status of the job.
StatusOr<int> RunKeeper(MountOptions mount, const Job& job, pid_t caller_pid) {
  std::string& mount_point = mount.launch.mount_point;
  ZENITH_ASSIGN_OR_RETURN(mount_point, PrepareNamespace(mount_point));
  ZENITH_ASSIGN_OR_RETURN(const dev_t empty_device, GetDeviceNumber(mount_point));
  mount.launch.keeper_pid = getpid();
  prctl(PR_SET_NAME, "zenith-keeper");
  prctl(PR_SET_CHILD_SUBREAPER, 1L);
  prctl(PR_SET_PDEATHSIG, SIGCHLD);
  std::array<int, 2> pipe_ends = {};
  const pid_t job_pid = pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (job_pid < 0) return ErrnoError(errno, "start the job");
  if (job_pid == 0) {
    close(pipe_ends[1]);
    RunJobProcess(job, mount_point, pipe_ends[0]);
  }
  setsid();  // To survive a SIGKILL to the caller's process group.
  const pid_t starter_pid = fork();
  if (starter_pid == 0) RunStarterProcess(mount, pipe_ends[1]);
  if (starter_pid < 0) PrintError(ErrnoError(errno, "start the mount"));
  close_range(STDERR_FILENO + 1, ~0U, 0);

  // Whoever else signals the keeper, as a scheduler does with all processes, also signals the job.
  const auto is_from_caller = [&](const siginfo_t& signal) { return signal.si_pid == caller_pid; };
  const std::optional<int> wait_status =
      ForwardSignalsUntilExit(job_pid, is_from_caller, caller_pid);
  const bool is_mounting = starter_pid > 0 && waitpid(starter_pid, nullptr, WNOHANG) == 0;
  KillChildren([&](pid_t pid) { return pid == job_pid || IsInOtherMountNamespace(pid); },
               kExitTimeout);
  if (const dev_t device = GetDeviceNumber(mount_point).value_or(empty_device);
      device != empty_device) {
    UnmountFileSystem(mount_point, device).IgnoreError();
  }
  if (!is_mounting) WaitForChildren(kExitTimeout);
  KillChildren([](pid_t) { return true; }, kExitTimeout);
  return wait_status.value_or(kFailureWaitStatus);
}

}  // namespace

Status RunJobWithMount(MountOptions mount, std::optional<uint64_t> revision,
                       const std::vector<std::string>& command_line) {
  ReserveStandardDescriptors();
  Job job = {revision, command_line};
  const sigset_t signals = MakeForwardedSignalSet();
  pthread_sigmask(SIG_BLOCK, &signals, &job.blocked_signals);
  job.child_signal_handler = std::signal(SIGCHLD, SIG_DFL);
  // A shell may have started children, such as a `tee` of the output, before it executed this.
  const std::vector<pid_t> earlier_pids = ListChildren();
  prctl(PR_SET_CHILD_SUBREAPER, 1L);
  const pid_t caller_pid = getpid();
  const pid_t keeper_pid = fork();
  if (keeper_pid < 0) return ErrnoError(errno, "fork");
  if (keeper_pid == 0) {
    const StatusOr<int> wait_status = RunKeeper(std::move(mount), job, caller_pid);
    if (!wait_status.ok()) PrintError(wait_status.status());
    ExitWithWaitStatus(wait_status.value_or(kFailureWaitStatus));
  }
  const std::optional<int> wait_status =
      ForwardSignalsUntilExit(keeper_pid, std::not_fn(IsFromTerminal));
  KillChildren([&](pid_t pid) { return std::ranges::count(earlier_pids, pid) == 0; }, kExitTimeout);
  ExitWithWaitStatus(wait_status.value_or(kFailureWaitStatus));
}

}  // namespace zenith
