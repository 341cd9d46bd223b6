#include "pin/mount_calls.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace zenith {
namespace {

// The headers of glibc 2.28 lack these. The numbers are the same on x86-64, Arm and POWER.
constexpr long kOpenTreeCall = 428;
constexpr long kMoveMountCall = 429;
constexpr long kOpenAt2Call = 437;
constexpr unsigned kOpenTreeCloneRecursive = 0x1 | 0x8000;
constexpr unsigned kMoveMountEmptyPaths = 0x4 | 0x40;
constexpr uint64_t kResolveNoSymlinks = 0x4;
constexpr uint64_t kResolveBeneath = 0x8;

}  // namespace

std::string DescribeErrno(const std::string& operation) {
  return operation + ": " + std::strerror(errno);
}

FileDescriptor OpenPath(int directory, const std::string& path) {
  const std::array<uint64_t, 3> open_how = {
      O_PATH | O_CLOEXEC, 0, kResolveNoSymlinks | (directory == AT_FDCWD ? 0 : kResolveBeneath)};
  return FileDescriptor(
      syscall(kOpenAt2Call, directory, path.c_str(), &open_how, sizeof(open_how)));
}

FileDescriptor OpenMount(const MountTable& table, const MountInfo& mount) {
  FileDescriptor root = OpenPath(AT_FDCWD, mount.mount_point);
  if (FindMountOfDescriptor(table, root.get()) != &mount) root.Reset();
  return root;
}

std::string GetDescriptorPath(const FileDescriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

bool CallMount(const FileDescriptor& target, unsigned long flags) {
  return mount(nullptr, GetDescriptorPath(target).c_str(), nullptr, flags, nullptr) == 0;
}

FileDescriptor CloneMount(const FileDescriptor& source) {
  return FileDescriptor(syscall(kOpenTreeCall, source.get(), "",
                                kOpenTreeCloneRecursive | AT_EMPTY_PATH | O_CLOEXEC));
}

bool AttachMount(const FileDescriptor& clone, const FileDescriptor& target) {
  return clone.is_valid() &&
         syscall(kMoveMountCall, clone.get(), "", target.get(), "", kMoveMountEmptyPaths) == 0;
}

bool IsDirectory(const FileDescriptor& file) {
  // A lookup of "." would check the permissions, and so wait for a file system daemon.
  struct statx attributes = {};
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &attributes) != 0) return true;
  if ((attributes.stx_mode & S_IFMT) != 0) return S_ISDIR(attributes.stx_mode);
  // Another user's FUSE mount reports no type. O_DIRECTORY is no first choice, since it automounts.
  const std::string path = GetDescriptorPath(file);
  return FileDescriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)).is_valid();
}

bool WriteProcessFile(const std::string& path, const std::string& content) {
  const FileDescriptor file(open(("/proc/" + path).c_str(), O_WRONLY | O_CLOEXEC));
  return file.is_valid() && write(file.get(), content.data(), content.size()) >= 0;
}

std::optional<std::string> EnterUserNamespace() {
  const std::string user_id = std::to_string(geteuid());
  const std::string group_id = std::to_string(getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0 && WriteProcessFile("self/setgroups", "deny") &&
      WriteProcessFile("self/uid_map", user_id + " " + user_id + " 1") &&
      WriteProcessFile("self/gid_map", group_id + " " + group_id + " 1")) {
    return std::nullopt;
  }
  return DescribeErrno(
      "create a user namespace (a pinned mount needs CAP_SYS_ADMIN, the package's set-user-ID "
      "launcher, or unprivileged user namespaces)");
}

}  // namespace zenith
