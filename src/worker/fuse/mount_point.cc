#include "worker/fuse/mount_point.h"

#define FUSE_USE_VERSION 34
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <array>
#include <cerrno>
#include <filesystem>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include "base/file_system.h"
#include "base/logging.h"
#include "base/process.h"
#include "base/text.h"
#include "worker/fuse/abandoned_mount.h"
#include "worker/fuse/mount_point_lock.h"
#include "worker/fuse/mount_table.h"

namespace zenith {
namespace {

constexpr unsigned long kFixedFlags = MS_RDONLY | MS_NOSUID | MS_NODEV;
// Each attempt removes one dead mount of a stack.
constexpr int kMaxPrepareAttemptCount = 64;
constexpr int kConnectionEndTimeoutMs = 1000;

std::string EscapeOptionValue(const std::string& value) {
  return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {",", "\\,"}});
}

Status SetMountFlags(const std::string& mount_point, unsigned long flags) {
  if (mount(nullptr, mount_point.c_str(), nullptr, MS_REMOUNT | MS_BIND | kFixedFlags | flags,
            nullptr) != 0)
    return ErrnoError(errno, "change the flags of the mount " + Quote(mount_point));
  return OkStatus();
}

Status RunFusermountUnmount(const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(const pid_t pid,
                          SpawnProcess({"fusermount3", "-u", "-z", "--", mount_point}));
  if (!WaitForSuccessfulExit(pid)) {
    return PermissionDeniedError("fusermount3 could not unmount {}", Quote(mount_point));
  }
  return OkStatus();
}

// Unlike realpath, this needs no attributes of the directory, which a dead mount cannot supply.
StatusOr<std::string> GetCanonicalPath(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return ErrnoError(errno, fmt::format("mount point {}", Quote(path)));
  std::error_code error;
  std::string canonical =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()), error);
  if (error) return ErrnoError(error.value(), "read /proc/self/fd");
  return canonical;
}

Status CheckMounted(const std::string& mount_point, dev_t device_number) {
  ZENITH_ASSIGN_OR_RETURN(const dev_t current_device, GetDeviceNumber(mount_point));
  if (current_device != device_number) return NotFoundError("{} is unmounted", Quote(mount_point));
  return OkStatus();
}

Status MakeAlreadyMountedError(const std::string& mount_point) {
  return AlreadyExistsError(
      "{} is already mounted, and keeps its options; change them with `zenith reload --set`, or "
      "unmount first",
      Quote(mount_point));
}

// Returns false if `mount_point` has no Zenith mount, and an error if it has a working one.
StatusOr<bool> UnmountDeadMount(const std::string& mount_point) {
  const StatusOr<MountInfo> mount = FindMount(mount_point);
  if (!mount.ok() || !IsMountAbandoned(mount_point)) {
    struct statfs statistics = {};
    if (statfs(mount_point.c_str(), &statistics) == 0) {
      if (statistics.f_type != FUSE_SUPER_MAGIC || !mount.ok()) return false;
      return MakeAlreadyMountedError(mount_point);
    }
    if (const int error_number = errno;
        !mount.ok() || (error_number != ENOTCONN && error_number != ECONNABORTED)) {
      return ErrnoError(error_number, fmt::format("mount point {}", Quote(mount_point)));
    }
  }
  LogWarning("unmounting {}, whose processes are gone", Quote(mount_point));
  ZENITH_RETURN_IF_ERROR(UnmountFileSystem(mount_point, mount->device_number));
  return true;
}

}  // namespace

StatusOr<PreparedMountPoint> PrepareMountPoint(const std::string& path) {
  for (int attempt_count = 0; attempt_count < kMaxPrepareAttemptCount; ++attempt_count) {
    ZENITH_ASSIGN_OR_RETURN(std::string mount_point, GetCanonicalPath(path));
    ZENITH_ASSIGN_OR_RETURN(FileDescriptor lock, LockMountPoint(mount_point));
    // The path of a mount that another command has just detached reads as "/".
    if (GetCanonicalPath(path).value_or("") != mount_point) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool has_unmounted, UnmountDeadMount(mount_point));
    if (!has_unmounted) return PreparedMountPoint{std::move(mount_point), std::move(lock)};
  }
  return UnavailableError("cannot remove the dead mounts on {}; unmount them", Quote(path));
}

Status UnmountIfStacked(const std::string& mount_point) {
  const std::optional<MountTable> table = ReadMountTable();
  const MountInfo* top = table ? FindTopMount(*table, mount_point) : nullptr;
  const MountInfo* parent = top != nullptr ? FindMountById(*table, top->parent_id) : nullptr;
  if (parent == nullptr || !top->is_zenith() || !parent->is_zenith() ||
      parent->mount_point != mount_point)
    return OkStatus();
  // Without MNT_FORCE, because both mounts may have one connection.
  if (umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0)
    RunFusermountUnmount(mount_point).IgnoreError();
  return MakeAlreadyMountedError(mount_point);
}

StatusOr<FileDescriptor> MountFileSystem(const std::string& mount_point,
                                         const KernelMountOptions& options) {
  std::string text = fmt::format("-oro,nosuid,nodev,default_permissions,subtype=zenith,fsname={}",
                                 EscapeOptionValue(options.source));
  if (options.allow_other_users || geteuid() == 0) text += ",allow_other";
  if ((options.flags & MS_NOEXEC) != 0) text += ",noexec";
  if (!options.selinux_context.empty())
    text += fmt::format(",context=\"{}\"", EscapeOptionValue(options.selinux_context));
  std::string program_name = "zenith";
  std::array<char*, 2> argument_values = {program_name.data(), text.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  const fuse_lowlevel_ops no_operations = {};
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> session(
      fuse_session_new(&arguments, &no_operations, sizeof(no_operations), nullptr),
      fuse_session_destroy);
  fuse_opt_free_args(&arguments);
#ifdef __SANITIZE_ADDRESS__
  // libfuse frees its copy of `mount_point` only when it unmounts, and this mount outlives
  // `session`.
  const __lsan::ScopedDisabler ignore_leaks;
#endif
  // libfuse has written the cause to standard error.
  if (session == nullptr || fuse_session_mount(session.get(), mount_point.c_str()) != 0) {
    return PermissionDeniedError(
        "cannot mount {} for the reason above; an ordinary user needs access to /dev/fuse, and "
        "either a user namespace or fusermount3 and a mount point of their own",
        Quote(mount_point));
  }
  FileDescriptor device(fcntl(fuse_session_fd(session.get()), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  if (!device.is_valid()) return ErrnoError(errno, "duplicate the /dev/fuse descriptor");
  if ((options.flags & ~MS_NOEXEC) == 0) return device;  // libfuse knows no other flag.
  const Status status = SetMountFlags(mount_point, options.flags);
  if (status.ok()) return device;
  ZENITH_ASSIGN_OR_RETURN(const dev_t device_number, GetDeviceNumber(mount_point));
  UnmountFileSystem(mount_point, device_number).IgnoreError();
  return status;
}

Status ReattachFileSystem(const FileDescriptor& device, const std::string& mount_point,
                          const KernelMountOptions& options) {
  // Except under autofs, give an unused connection time to end: after a manual unmount and mount,
  // the user expects a new daemon.
  struct statfs statistics = {};
  const bool is_automount =
      statfs(mount_point.c_str(), &statistics) == 0 && statistics.f_type == AUTOFS_SUPER_MAGIC;
  pollfd end_event = {device.get(), 0, 0};
  if (poll(&end_event, 1, is_automount ? 0 : kConnectionEndTimeoutMs) != 0)
    return UnavailableError("its file system has ended");
  const std::string text = fmt::format("fd={},rootmode=40000,user_id={},group_id={}", device.get(),
                                       geteuid(), getegid());
  if (mount(options.source.c_str(), mount_point.c_str(), "fuse.zenith", kFixedFlags | options.flags,
            text.c_str()) != 0)
    return ErrnoError(errno, "mount " + Quote(mount_point));
  return OkStatus();
}

Status ChangeMountFlags(const std::string& mount_point, unsigned long flags, bool is_set) {
  constexpr int kStatfsNoSymfollow = 0x2000;  // ST_NOSYMFOLLOW, which glibc does not define.
  struct statfs statistics = {};
  if (statfs(mount_point.c_str(), &statistics) != 0) return ErrnoError(errno, Quote(mount_point));
  const unsigned long old_flags =
      (statistics.f_flags & MS_NOEXEC) |
      ((statistics.f_flags & kStatfsNoSymfollow) != 0 ? MS_NOSYMFOLLOW : 0);
  const unsigned long new_flags = is_set ? old_flags | flags : old_flags & ~flags;
  return new_flags == old_flags ? OkStatus() : SetMountFlags(mount_point, new_flags);
}

Status UpdateMountFlags(const std::string& mount_point, dev_t device_number,
                        unsigned long old_flags, unsigned long new_flags, bool is_trial) {
  const unsigned long changed_flags = old_flags ^ new_flags;
  if (changed_flags == 0) return OkStatus();
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* mount = FindTopMount(table, mount_point);
  if (mount == nullptr || mount->device_number != device_number) return OkStatus();
  unsigned long current_flags = 0;
  for (const auto& [name, flag] : kMountFlags) {
    if (mount->mount_options.find(name) != std::string::npos) current_flags |= flag;
  }
  const unsigned long flags = (current_flags & ~changed_flags) | (new_flags & changed_flags);
  if (flags == current_flags) return OkStatus();
  return SetMountFlags(mount_point, is_trial ? current_flags : flags);
}

StatusOr<dev_t> GetDeviceNumber(const std::string& path) {
  struct statx attributes = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &attributes) != 0) {
    return ErrnoError(errno, Quote(path));
  }
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

Status SetKernelReadAhead(dev_t device_number, uint64_t read_ahead_bytes) {
  const std::string path =
      fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device_number), minor(device_number));
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                          GetRealFileSystem().OpenFile(path, OpenMode::kReadWrite));
  return file->WriteAt(0, std::to_string(read_ahead_bytes / kKiB));
}

StatusOr<FileDescriptor> CloneMount(const std::string& mount_point, dev_t device_number) {
  ZENITH_RETURN_IF_ERROR(CheckMounted(mount_point, device_number));
  FileDescriptor clone(open_tree(AT_FDCWD, mount_point.c_str(),
                                 OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_NO_AUTOMOUNT));
  if (!clone.is_valid()) return ErrnoError(errno, "cannot clone the mount " + Quote(mount_point));
  return clone;
}

Status DropUnusedInodes(const std::string& mount_point, dev_t device_number) {
  ZENITH_RETURN_IF_ERROR(CheckMounted(mount_point, device_number));
  // Every reconfiguration prunes the unused dentries, even one that changes no option. Unlike an
  // invalidation, it leaves working directories and nested mounts alone.
  const FileDescriptor context(fspick(AT_FDCWD, mount_point.c_str(), FSPICK_CLOEXEC));
  if (!context.is_valid()) return ErrnoError(errno, "cannot reconfigure " + Quote(mount_point));
  return RunInChildProcess(context.get(), [&] {
    return fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) == 0 ? 0 : errno;
  });
}

Status UnmountFileSystem(const std::string& mount_point, dev_t device_number) {
  const StatusOr<dev_t> current_device = GetDeviceNumber(mount_point);
  if (!current_device.ok() || *current_device != device_number) return OkStatus();
  // MNT_FORCE aborts the connection, which releases the processes that wait for replies.
  for (const int flags : {MNT_DETACH | MNT_FORCE, int{MNT_DETACH}}) {
    if (umount2(mount_point.c_str(), flags | UMOUNT_NOFOLLOW) == 0) return OkStatus();
    if (errno != EPERM) return ErrnoError(errno, fmt::format("unmount {}", Quote(mount_point)));
  }
  return RunFusermountUnmount(mount_point);
}

}  // namespace zenith
