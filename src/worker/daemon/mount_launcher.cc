#include "worker/daemon/mount_launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "base/confined_file_system.h"
#include "base/hash.h"
#include "base/logging.h"
#include "base/process.h"
#include "worker/daemon/reattachment.h"
#include "worker/daemon/self_access.h"
#include "worker/fuse/abandoned_mount.h"
#include "worker/fuse/mount_point.h"
#include "worker/fuse/request_timeout.h"
#include "worker/fuse/thread_inspection.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxLogBytes = 16 * kMiB;
constexpr mode_t kLogPermissions = 0640;
// What the background process sends to its parent in place of an error message. A warning may
// follow.
constexpr std::string_view kReadyMessage = "\n";

// A daemon that has started may have left a warning for the job of an external mount.
std::string GetStartWarning(const SharedState& state) {
  return {state.start_error.data(), strnlen(state.start_error.data(), state.start_error.size())};
}

void PrintWarning(int descriptor, std::string_view warning) {
  const std::string line = fmt::format("zenith mount: warning: {}\n", warning);
  if (!warning.empty()) std::ignore = write(descriptor, line.data(), line.size());
}

Status SuperviseMount(const LaunchOptions& options, const Handover& handover, SharedState& state,
                      const DaemonMain& daemon_main, std::function<void()> on_ready) {
  // NOLINTBEGIN(concurrency-mt-unsafe): the process has one thread.
  if (const char* path = std::getenv("SSL_CERT_FILE"); path != nullptr && *path != '\0') {
    std::error_code error;
    setenv("SSL_CERT_FILE", (std::filesystem::current_path(error) / path).c_str(), 1);
  }
  // NOLINTEND(concurrency-mt-unsafe)
  if (chdir("/") != 0) return ErrnoError(errno, "change the working directory to /");
  // The daemons and their brokers inherit the lock.
  const FileDescriptor lock = LockMountAsServed(handover.device_number);
  return Supervisor(handover, &state, daemon_main, std::move(on_ready), options.serves_one_job)
      .Run();
}

Status PreventSelfAccess(const LaunchOptions& options, const std::string& mount_point) {
  RemoveMountFromEnvironment(mount_point);
  ZENITH_RETURN_IF_ERROR(CheckOutsideMount(options.cache_directory, mount_point));
  if (!options.store_directory.empty())
    ZENITH_RETURN_IF_ERROR(CheckOutsideMount(options.store_directory, mount_point));
  return CheckOutsideMount(options.log_path, mount_point);
}

void ApplyKernelReadAhead(const LaunchOptions& options, dev_t device_number) {
  const Status status = SetKernelReadAhead(device_number, options.kernel_read_ahead_bytes);
  if (!status.ok()) LogDebug("the kernel's default read-ahead stays: {}", status);
}

Status ReattachMount(const LaunchOptions& options, const std::string& mount_point,
                     const FileDescriptor& log_file) {
  const std::string name = GetReattachmentName(options, mount_point, log_file.get());
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor device,
                          RequestDevice(options.cache_directory, name));
  Status status = ReattachFileSystem(device, mount_point, options.kernel);
  // After a failure the daemon is probably exiting. RequestDevice blocks until it has exited.
  if (!status.ok()) RequestDevice(options.cache_directory, name).IgnoreError();
  return status;
}

Status ResumeMount(const LaunchOptions& options, Handover handover, const DaemonMain& daemon_main) {
  ZENITH_RETURN_IF_ERROR(PreventSelfAccess(options, handover.mount_point));
  ZENITH_ASSIGN_OR_RETURN(const SharedStateFile state_file,
                          SharedStateFile::Open(FileDescriptor(handover.state_descriptor)));
  if (!std::exchange(handover.keeps_inputs, false) && options.check_reload)
    ZENITH_RETURN_IF_ERROR(options.check_reload(handover, state_file.state()));
  if (handover.device_number == 0) handover.device_number = state_file.state().device_number;
  Status flags_status =
      UpdateMountFlags(handover.mount_point, handover.device_number, handover.inputs.mount_flags,
                       options.kernel.flags, handover.is_trial);
  if (handover.is_trial) return flags_status;
  if (!flags_status.ok()) LogWarning("{}", flags_status);
  handover.previous_inputs = std::exchange(handover.inputs, options.inputs);
  // Releases before 0.3.0 neither requested a timeout nor recorded it.
  if (uint64_t& seconds = state_file.state().journal.request_timeout_seconds; seconds == 0)
    seconds = ReadRequestTimeoutSeconds(/*is_max_requested=*/false);
  ApplyKernelReadAhead(options, handover.device_number);
  Supervisor::BlockSignals();
  return SuperviseMount(options, handover, state_file.state(), daemon_main, nullptr);
}

StatusOr<FileDescriptor> OpenLogFile(const std::string& path) {
  const auto file_system = MakeConfinedFileSystem(GetParentPath(path));
  ZENITH_RETURN_IF_ERROR(file_system->CreateDirectories(GetParentPath(path)));
  return file_system->OpenDescriptor(path, O_WRONLY | O_CREAT | O_APPEND, kLogPermissions);
}

Status CopyLogFile(const std::string& from, const std::string& to, size_t byte_count) {
  const auto file_system = MakeConfinedFileSystem(GetParentPath(from));
  ZENITH_ASSIGN_OR_RETURN(const auto source, file_system->OpenDescriptor(from, O_RDONLY, 0));
  file_system->RemoveFile(to).IgnoreError();
  ZENITH_ASSIGN_OR_RETURN(const auto target, file_system->OpenDescriptor(
                                                 to, O_WRONLY | O_CREAT | O_EXCL, kLogPermissions));
  const ssize_t result = sendfile(target.get(), source.get(), nullptr, byte_count);
  return result < 0 ? PathError("write", to) : OkStatus();
}

void DetachFromTerminal(FileDescriptor log_file) {
  setsid();
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  dup2(null_device.get(), STDIN_FILENO);
  dup2(null_device.get(), STDOUT_FILENO);
  dup2(log_file.get(), STDERR_FILENO);
}

// Runs in the parent. The daemons inherit the pipe, so this reads one message and not to the end.
// SIGINT and SIGTERM, which must be blocked, cancel the mount: it would otherwise appear later.
Status WaitForBackgroundMount(int pipe_descriptor, pid_t supervisor_pid) {
  const sigset_t signals = MakeSignalSet({SIGINT, SIGTERM});
  const FileDescriptor signal_descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
  std::array<pollfd, 2> events = {
      {{pipe_descriptor, POLLIN, 0}, {signal_descriptor.get(), POLLIN, 0}}};
  if (TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1)) > 0 && events[0].revents == 0) {
    for (const pid_t target : {-supervisor_pid, supervisor_pid}) kill(target, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(supervisor_pid, nullptr, 0));
    return CancelledError("interrupted before the mount was usable; nothing is mounted");
  }
  std::array<char, PIPE_BUF> buffer{};
  const ssize_t size = TEMP_FAILURE_RETRY(read(pipe_descriptor, buffer.data(), buffer.size()));
  if (size <= 0) return AbortedError("the mount's processes ended before the mount was usable");
  const std::string_view message(buffer.data(), size);
  if (!message.starts_with(kReadyMessage)) return UnavailableError("{}", message);
  PrintWarning(STDERR_FILENO, message.substr(kReadyMessage.size()));
  return OkStatus();
}

Status UnmountOnError(Status status, const Handover& handover) {
  if (!status.ok()) UnmountFileSystem(handover.mount_point, handover.device_number).IgnoreError();
  return status;
}

// After a failed start the parent unmounts, because an automounter blocks the new session.
Status SuperviseInBackground(const LaunchOptions& options, const Handover& handover,
                             SharedState& state, const DaemonMain& daemon_main,
                             FileDescriptor log_file) {
  std::array<int, 2> pipe_ends{};
  const pid_t pid = pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (pid < 0) return UnmountOnError(ErrnoError(errno, "start the background process"), handover);
  FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  if (pid > 0) {
    writer.Reset();
    UnblockSignals({SIGHUP});
    return UnmountOnError(WaitForBackgroundMount(reader.get(), pid), handover);
  }
  reader.Reset();
  DetachFromTerminal(std::move(log_file));
  const auto send_message = [&writer](std::string_view message) {
    const FileDescriptor descriptor = std::exchange(writer, {});
    return write(descriptor.get(), message.data(), std::min<size_t>(message.size(), PIPE_BUF)) > 0;
  };
  Status status = SuperviseMount(options, handover, state, daemon_main, [&] {
    send_message(std::string(kReadyMessage) + GetStartWarning(state));
  });
  if (!writer.is_valid()) return status;
  status.Update(CancelledError("terminated before the mount was usable"));
  const bool is_parent_alive = send_message(GetMessage(status));
  return is_parent_alive ? status : UnmountOnError(status, handover);
}

// Standard output and standard error are the job's, so only the result is reported there.
Status ServeExternalMount(const LaunchOptions& options, Handover handover, int descriptor,
                          const DaemonMain& daemon_main) {
  constexpr dev_t kFuseDevice = 10 << 8 | 229;
  struct stat attributes = {};
  if (fstat(descriptor, &attributes) != 0 || attributes.st_rdev != kFuseDevice)
    return InvalidArgumentError("{} is not an open /dev/fuse", options.mount_point);
  constexpr int kDeviceDescriptor = STDERR_FILENO + 1;
  dup2(descriptor, kDeviceDescriptor);
  fcntl(kDeviceDescriptor, F_SETFD, FD_CLOEXEC);
  close_range(kDeviceDescriptor + 1, ~0U, 0);
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor log_file, OpenLogFile(options.log_path));
  ZENITH_ASSIGN_OR_RETURN(const SharedStateFile state_file, SharedStateFile::Create());
  handover.mount_point = options.mount_point;
  handover.device_descriptor = kDeviceDescriptor;
  handover.state_descriptor = state_file.descriptor();
  SharedState& state = state_file.state();
  state.journal.request_timeout_seconds = ReadRequestTimeoutSeconds(/*is_max_requested=*/true);
  Supervisor::BlockSignals();
  BlockSignals({SIGQUIT});  // A terminal sends it to the job's whole process group.
  if (!options.stay_in_foreground)
    return SuperviseInBackground(options, handover, state, daemon_main, std::move(log_file));
  const FileDescriptor standard_error(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  dup2(log_file.get(), STDERR_FILENO);
  bool is_ready = false;
  Status status = SuperviseMount(options, handover, state, daemon_main, [&] {
    is_ready = true;
    PrintWarning(standard_error.get(), GetStartWarning(state));
  });
  // A short job can end before the supervisor has learned of the start.
  if (status.ok() && !is_ready) PrintWarning(standard_error.get(), GetStartWarning(state));
  dup2(standard_error.get(), STDERR_FILENO);
  return status;
}

}  // namespace

std::optional<int> ParseDevicePath(std::string_view mount_point) {
  constexpr std::string_view kPrefix = "/dev/fd/";
  if (!mount_point.starts_with(kPrefix)) return std::nullopt;
  const std::optional<uint64_t> number = ParseUint64(mount_point.substr(kPrefix.size()));
  struct stat attributes = {};
  // The descriptor of a directory is an ordinary mount point.
  if (!number || *number > INT_MAX ||
      (fstat(static_cast<int>(*number), &attributes) == 0 && S_ISDIR(attributes.st_mode))) {
    return std::nullopt;
  }
  return static_cast<int>(*number);
}

Status LaunchMount(const LaunchOptions& options, const DaemonMain& daemon_main) {
  if (const std::optional<Handover> inherited = TakeHandover())
    return ResumeMount(options, *inherited, daemon_main);

  Handover handover = {.inputs = options.inputs, .keeper_pid = options.keeper_pid};
  std::error_code error;
  handover.program_path = std::filesystem::read_symlink("/proc/self/exe", error);
  handover.start_directory = std::filesystem::current_path(error);
  if (const std::optional<int> descriptor = ParseDevicePath(options.mount_point))
    return ServeExternalMount(options, std::move(handover), *descriptor, daemon_main);
  // Close inherited descriptors: the caller may wait for end of file on a pipe among them.
  if (!options.stay_in_foreground) close_range(STDERR_FILENO + 1, ~0U, 0);
  ZENITH_ASSIGN_OR_RETURN(PreparedMountPoint mount_point, PrepareMountPoint(options.mount_point));
  handover.mount_point = mount_point.canonical_path;
  if (options.check_mount_point)
    ZENITH_RETURN_IF_ERROR(options.check_mount_point(handover.mount_point));
  ZENITH_RETURN_IF_ERROR(PreventSelfAccess(options, handover.mount_point));
  if (!options.serves_one_job) WarnAboutAnonymousCallers();
  FileDescriptor log_file;
  if (!options.stay_in_foreground) {
    ZENITH_ASSIGN_OR_RETURN(log_file, OpenLogFile(options.log_path));
  }
  if (!options.stay_in_foreground && !options.serves_one_job) {
    const Status status = ReattachMount(options, handover.mount_point, log_file);
    if (status.ok()) return UnmountIfStacked(handover.mount_point);
    LogDebug("starting a new daemon: {}", status);
  }
  ZENITH_ASSIGN_OR_RETURN(const SharedStateFile state_file, SharedStateFile::Create());
  Supervisor::BlockSignals();
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor device,
                          MountFileSystem(handover.mount_point, options.kernel));
  handover.device_descriptor = device.get();
  handover.state_descriptor = state_file.descriptor();
  SharedState& state = state_file.state();
  ZENITH_ASSIGN_OR_RETURN(handover.device_number, GetDeviceNumber(handover.mount_point));
  ZENITH_RETURN_IF_ERROR(UnmountIfStacked(handover.mount_point));
  mount_point.lock.Reset();
  state.device_number = handover.device_number;
  state.journal.request_timeout_seconds = ReadRequestTimeoutSeconds(/*is_max_requested=*/true);
  ApplyKernelReadAhead(options, handover.device_number);
  if (!options.stay_in_foreground)
    return SuperviseInBackground(options, handover, state, daemon_main, std::move(log_file));
  bool is_ready = false;
  Status status = SuperviseMount(options, handover, state, daemon_main, [&] {
    is_ready = true;
    fmt::print("mounted on {}\n", handover.mount_point);
    std::fflush(stdout);
  });
  if (!is_ready) status.Update(UnmountFileSystem(handover.mount_point, handover.device_number));
  return status;
}

std::string GetReattachmentName(const LaunchOptions& options, const std::string& mount_point,
                                int log_descriptor) {
  if (options.stay_in_foreground || options.serves_one_job) return "";
  std::string identity = fmt::format("{} {} {}", geteuid(), Quote(mount_point), options.settings);
  // The log file is part of `identity`, because a new one means that the cache directory was
  // removed.
  const std::string log_path = fmt::format("/proc/self/fd/{}", log_descriptor);
  for (const char* path : {"/proc/self/exe", "/proc/self/ns/mnt", log_path.c_str()}) {
    struct stat attributes = {};
    stat(path, &attributes);
    identity += fmt::format(" {}:{}", attributes.st_dev, attributes.st_ino);
  }
  return ComputeHash(identity).ToHex();
}

void RotateLogFile(const std::string& log_path) {
  struct stat attributes = {};
  if (fstat(STDERR_FILENO, &attributes) != 0 ||
      static_cast<uint64_t>(attributes.st_size) < kMaxLogBytes)
    return;
  std::error_code error;
  if (!std::filesystem::equivalent("/proc/self/fd/2", log_path, error)) return;
  // A rename would not move the supervisor's standard error to the new file.
  CopyLogFile(log_path, log_path + ".old", attributes.st_size).IgnoreError();
  std::ignore = ftruncate(STDERR_FILENO, 0);
}

}  // namespace zenith
