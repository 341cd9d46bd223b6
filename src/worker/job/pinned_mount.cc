#include "worker/job/pinned_mount.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/process.h"
#include "base/text.h"
#include "pin/caller_check.h"
#include "pin/child_signal.h"
#include "pin/launcher_protocol.h"
#include "pin/mount_calls.h"
#include "worker/job/compatible_revision.h"
#include "worker/job/control_client.h"
#include "worker/job/job_report.h"
#include "worker/job/mount_hold.h"
#include "worker/job/shared_directories.h"

namespace zenith {
namespace {

constexpr unsigned long kQueryPersonality = 0xffffffff;

// Returns an ID map that keeps every ID of the caller's map `name`, such as "uid_map".
std::string MakeIdentityMap(const std::string& name) {
  std::string map;
  std::ifstream file("/proc/self/" + name);
  for (uint64_t first = 0, outer_first = 0, count = 0; file >> first >> outer_first >> count;)
    map += fmt::format("{0} {0} {1}\n", first, count);
  return map;
}

// Root without CAP_SYS_ADMIN, such as a scheduler in a container, must stay able to change to the
// job's user. Only a process outside the new namespace can map other IDs into it.
Status EnterUserNamespaceWithAllIds() {
  const pid_t pid = getpid();
  const ScopedWaitableChildren waitable_children;
  std::array<int, 2> pipe_ends = {};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return ErrnoError(errno, "create a pipe");
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  ZENITH_ASSIGN_OR_RETURN(
      const pid_t child_pid, StartChildProcess({reader.get()}, [&] {
        char byte = 0;
        TEMP_FAILURE_RETRY(read(reader.get(), &byte, 1));  // Returns when `writer` is closed.
        for (const char* name : {"uid_map", "gid_map"}) {
          if (!WriteProcessFile(fmt::format("{}/{}", pid, name), MakeIdentityMap(name)))
            return errno;
        }
        return 0;
      }));
  const int error_number = unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0 ? 0 : errno;
  writer.Reset();
  if (WaitForSuccessfulExit(child_pid) && error_number == 0) return OkStatus();
  return ErrnoError(
      error_number != 0 ? error_number : EPERM,
      "root lacks CAP_SYS_ADMIN, and cannot create a user namespace with all user IDs");
}

Status EnterUserAndMountNamespace() {
  if (geteuid() == 0 && prctl(PR_CAPBSET_READ, CAP_SETUID) == 1 &&
      prctl(PR_CAPBSET_READ, CAP_SETGID) == 1) {
    return EnterUserNamespaceWithAllIds();
  }
  const std::optional<std::string> error = EnterUserNamespace();
  return error ? FailedPreconditionError("{}", *error) : OkStatus();
}

// Returns the launcher of this installation, if executing it would grant CAP_SYS_ADMIN.
std::optional<std::string> FindLauncher() {
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  std::string path = program.parent_path().parent_path() / "libexec/zenith/zenith-launcher";
  struct stat attributes = {};
  struct statvfs file_system = {};
  const bool is_usable =
      !error && access(path.c_str(), X_OK) == 0 && stat(path.c_str(), &attributes) == 0 &&
      attributes.st_uid == 0 && (attributes.st_mode & S_ISUID) != 0 &&
      statvfs(path.c_str(), &file_system) == 0 && (file_system.f_flag & ST_NOSUID) == 0 &&
      prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 0 && prctl(PR_CAPBSET_READ, CAP_SYS_ADMIN) == 1;
  if (!is_usable) return std::nullopt;
  return path;
}

// See launcher_protocol.h. Returns only on failure.
Status ExecuteLauncher(const std::string& path, const Pins& pins, const PinOptions& options,
                       const std::vector<std::string>& command_line) {
  rlimit stack_limit = {};
  getrlimit(RLIMIT_STACK, &stack_limit);
  int parent_death_signal = 0;
  prctl(PR_GET_PDEATHSIG, &parent_death_signal);
  std::vector<std::string> arguments = {path, std::to_string(stack_limit.rlim_cur),
                                        std::to_string(personality(kQueryPersonality)),
                                        std::to_string(parent_death_signal)};
  if (options.covers_all_mounts) arguments.emplace_back("--all");
  for (const auto& [mount_point, revision] : pins)
    arguments.insert(arguments.end(), {mount_point, std::to_string(revision)});
  arguments.emplace_back("--");
  arguments.insert(arguments.end(), command_line.begin(), command_line.end());
  std::vector<std::string> environment;
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.push_back(kEnvironmentPrefix + std::string(*variable));
  execve(path.c_str(), MakeArgumentVector(arguments).data(),
         MakeArgumentVector(environment).data());
  return ErrnoError(errno, "execute " + Quote(path));
}

}  // namespace

StatusOr<uint64_t> SelectRevision(const std::string& mount_point,
                                  const RevisionSelector& selector) {
  const ScopedPinningName thread_name;  // A pilot job may have received the mount unpinned.
  nlohmann::json request = {{"command", "pin"}};
  if (selector.number) request["revision"] = *selector.number;
  if (!selector.tag.empty()) request["tag"] = selector.tag;
  if (selector.is_running_job) request["running_job"] = true;
  if (selector.owns_mount) request["owns_mount"] = true;
  if (const std::string id = FindSchedulerJobId(); !id.empty())
    request["job_id"] = id.substr(0, 64);
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json reply, SendControlRequest(mount_point, request));
  if (const std::string warning = reply.value("warning", ""); !warning.empty())
    fmt::print(stderr, "zenith {}: warning: {}\n", selector.owns_mount ? "exec" : "run", warning);
  const uint64_t revision = reply.value("revision", uint64_t{0});
  if (selector.number || !selector.tag.empty()) return revision;
  return SelectCompatibleRevision(mount_point, revision);
}

Status EnterMountNamespace(const std::string& mount_point) {
  if (unshare(CLONE_NEWNS) != 0) ZENITH_RETURN_IF_ERROR(EnterUserAndMountNamespace());
  if (mount(nullptr, mount_point.c_str(), nullptr, MS_SLAVE, nullptr) == 0) return OkStatus();
  return ErrnoError(errno, fmt::format("{} must be a mount point", Quote(mount_point)));
}

StatusOr<int> ExecutePinned(const Pins& pins, const std::vector<std::string>& command_line,
                            PinOptions options,
                            const std::vector<std::string>& shared_directories) {
  if (!pins.empty() || options.covers_all_mounts) {
    const ScopedPinningName thread_name;
    ZENITH_RETURN_IF_ERROR(HoldMounts(pins));
    if (!options.waives_caller_check || !TryWaiveCallerChecks()) {
      if (const std::optional<std::string> error =
              EnableCallerChecks(pins, options.covers_all_mounts, !shared_directories.empty())) {
        return FailedPreconditionError("{}, because {}", kUnfitNodeMessage, *error);
      }
    }
    if (unshare(CLONE_NEWNS) != 0) {
      if (const std::optional<std::string> launcher = FindLauncher())
        return ExecuteLauncher(*launcher, pins, options, command_line);
      if (const Status status = EnterUserAndMountNamespace(); !status.ok()) {
        if (!pins.empty()) return status;
        return FailedPreconditionError(
            "{}, because a job without a mount namespace would read the live tree of a later "
            "mount: {}; create {} to make the schedulers start jobs unpinned",
            kUnfitNodeMessage, GetMessage(status), kOptOutPath);
      }
    } else if (!shared_directories.empty()) {
      ZENITH_RETURN_IF_ERROR(IsolateMountsOutside(shared_directories));
      options.shares_mounts = true;
    }
    if (const std::optional<std::string> error = MountRevisions(pins, options))
      return FailedPreconditionError("{}", *error);
  }
  const std::vector<char*> arguments = MakeArgumentVector(command_line);
  execvp(arguments[0], arguments.data());
  return errno;
}

}  // namespace zenith
