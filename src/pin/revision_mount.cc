#include "pin/revision_mount.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <set>

#include "base/file_descriptor.h"
#include "pin/mount_info.h"

namespace zenith {
namespace {

// The headers of glibc 2.28 lack these. The numbers are the same on x86-64, Arm and POWER.
constexpr long kOpenTreeCall = 428;
constexpr long kMoveMountCall = 429;
constexpr long kOpenAt2Call = 437;
constexpr unsigned kOpenTreeCloneRecursive = 0x1 | 0x8000;
constexpr unsigned kMoveMountEmptyPaths = 0x4 | 0x40;
constexpr uint64_t kResolveNoSymlinks = 0x4;
constexpr unsigned long kNoSymfollowFlag = 0x100;
constexpr long kFuseSuperMagic = 0x65735546;

constexpr unsigned long kFixedFlags = MS_RDONLY | MS_NOSUID | MS_NODEV;
constexpr const char* kRevisionsPath = ".zenith/revisions";

std::string DescribeErrno(const std::string& operation) {
  return operation + ": " + std::strerror(errno);
}

FileDescriptor OpenPath(int directory, const std::string& path) {
  const std::array<uint64_t, 3> open_how = {O_PATH | O_CLOEXEC, 0, kResolveNoSymlinks};
  return FileDescriptor(
      syscall(kOpenAt2Call, directory, path.c_str(), &open_how, sizeof(open_how)));
}

// Returns no descriptor if `mount` is covered, or the user cannot reach it.
FileDescriptor OpenMount(const MountTable& table, const MountInfo& mount) {
  FileDescriptor root = OpenPath(AT_FDCWD, mount.mount_point);
  if (FindMountOfDescriptor(table, root.get()) != &mount) root.Reset();
  return root;
}

std::string GetDescriptorPath(const FileDescriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

bool CallMount(const FileDescriptor& target, unsigned long flags, const char* type = nullptr) {
  return mount(type, GetDescriptorPath(target).c_str(), type, flags, nullptr) == 0;
}

unsigned long GetMountFlags(const MountInfo& mount) {
  const auto has_option = [&](const char* name) {
    return mount.mount_options.find(name) != std::string::npos;
  };
  return kFixedFlags | (has_option("noexec") ? MS_NOEXEC : 0) |
         (has_option("nosymfollow") ? kNoSymfollowFlag : 0);
}

// Returns the root of the new mount, which has the flags (ro, nosuid, nodev) of `source`.
FileDescriptor BindMount(const FileDescriptor& source, const FileDescriptor& target) {
  FileDescriptor root(syscall(kOpenTreeCall, source.get(), "",
                              kOpenTreeCloneRecursive | AT_EMPTY_PATH | O_CLOEXEC));
  if (root.is_valid() &&
      syscall(kMoveMountCall, root.get(), "", target.get(), "", kMoveMountEmptyPaths) != 0) {
    root.Reset();
  }
  return root;
}

bool IsDirectory(const FileDescriptor& file) {
  return OpenPath(file.get(), ".").is_valid() || errno != ENOTDIR;
}

// For a path that a revision lacks, has replaced with a link, or hides from this user.
bool IsUnreachableError() {
  return errno == ENOENT || errno == ENOTDIR || errno == ELOOP || errno == EACCES;
}

// Removing a mount point on the host detaches its mounts in every namespace. A later mount there
// must then not propagate to the job, which would read another revision. An autofs directory has to
// keep receiving mounts.
bool IsolateParentMount(const MountTable& table, const MountInfo& mount) {
  const MountInfo* parent = FindMountById(table, FindBottomMount(table, mount).parent_id);
  if (parent == nullptr || parent->type == "autofs") return true;
  const FileDescriptor root = OpenMount(table, *parent);
  return !root.is_valid() || CallMount(root, MS_PRIVATE);
}

// The kernel mounts nothing on a removed entry. So this detaches `mount` in this namespace only,
// and returns the mount point below it, which the caller must cover. Returns no descriptor on
// failure, with EBUSY if `mount` has mounts inside it, which the job would lose.
FileDescriptor DetachMount(const MountTable& table, const MountInfo& mount) {
  if (std::ranges::find(table, mount.id, &MountInfo::parent_id) != table.end()) {
    errno = EBUSY;
    return {};
  }
  const MountInfo* parent = FindMountById(table, mount.parent_id);
  if (parent == nullptr || !CallMount(OpenMount(table, *parent), MS_SLAVE)) return {};
  const size_t name_index = mount.mount_point.rfind('/') + 1;
  const std::string name = mount.mount_point.substr(name_index);
  const FileDescriptor directory = OpenPath(AT_FDCWD, mount.mount_point.substr(0, name_index));
  const FileDescriptor root = OpenPath(directory.get(), name);
  if (FindMountOfDescriptor(table, root.get()) != &mount ||
      umount2(GetDescriptorPath(root).c_str(), MNT_DETACH) != 0) {
    return {};
  }
  return OpenPath(directory.get(), name);
}

// Returns the path that `mount` shows, relative to the root of its revision.
std::string GetPathInRevision(const MountInfo& mount) {
  const std::optional<std::string> path =
      GetRelativePath(mount.root, std::string("/") + kRevisionsPath);
  if (!path) return "." + mount.root;
  return "." + path->substr(std::min(path->find('/'), path->size()));
}

// Covers `mount` with its counterpart in the revision whose root is `tree`, or with an empty
// directory if there is none or `tree` is invalid. Sets errno on failure.
bool CoverMount(const MountTable& table, const MountInfo& mount, const FileDescriptor& tree) {
  FileDescriptor old_root = OpenMount(table, mount);
  if (!old_root.is_valid()) return true;
  if (!CallMount(old_root, MS_SLAVE | MS_REC) || !IsolateParentMount(table, mount)) return false;
  // A mounted file needs no cover: like an open one, it keeps its bytes.
  if (mount.is_root_removed) {
    if (!IsDirectory(old_root)) return true;
    old_root = DetachMount(table, mount);
    if (!old_root.is_valid()) return false;
  }
  if (!tree.is_valid()) return CallMount(old_root, kFixedFlags, "tmpfs") || errno == ENOTDIR;
  const bool is_directory = IsDirectory(old_root);
  FileDescriptor source = OpenPath(tree.get(), GetPathInRevision(FindBottomMount(table, mount)));
  if (!source.is_valid() && !IsUnreachableError()) return false;
  if (!source.is_valid() || IsDirectory(source) != is_directory) {
    if (!is_directory) return true;
    source = OpenPath(tree.get(), kRevisionsPath);  // It is empty in the tree of a revision.
  }
  const FileDescriptor new_root = BindMount(source, old_root);
  if (!new_root.is_valid()) return false;
  // A user namespace may add noexec, but gets EPERM if it tries to clear it.
  if (!CallMount(new_root, MS_REMOUNT | MS_BIND | GetMountFlags(mount)) && errno != EPERM)
    return false;
  // `old_root` is then the directory that `mount` covered. No part of it may become visible.
  if (mount.is_root_removed) return true;

  std::set<std::string> inner_paths = {kRevisionsPath};
  for (const MountInfo& child : table) {
    const std::optional<std::string> path = GetRelativePath(child.mount_point, mount.mount_point);
    if (child.parent_id == mount.id && path) inner_paths.insert(*path);
  }
  for (const std::string& path : inner_paths) {
    const FileDescriptor target = OpenPath(new_root.get(), path);
    const FileDescriptor inner =
        target.is_valid() ? OpenPath(old_root.get(), path) : FileDescriptor();
    if (inner.is_valid() ? !BindMount(inner, target).is_valid() : !IsUnreachableError())
      return false;
  }
  return true;
}

std::optional<std::string> MountRevision(const std::string& mount_point, uint64_t revision,
                                         const std::string& working_directory) {
  const std::string number = FormatRevision(revision);
  const std::string operation = "mount revision " + number + " on ";
  const FileDescriptor root = OpenPath(AT_FDCWD, mount_point);
  if (!root.is_valid()) return DescribeErrno(operation + mount_point);
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  const MountInfo* named = FindMountOfDescriptor(*table, root.get());
  if (named != nullptr && named->type == "autofs" && revision == kNoRevision) {
    if (CallMount(root, MS_PRIVATE)) return std::nullopt;
    return DescribeErrno("make " + mount_point + " private");
  }
  if (named == nullptr || !named->is_zenith()) return mount_point + " is not a Zenith mount";
  if (named->mount_point != mount_point) return mount_point + " must be a mount point";
  // Before the first bind mount, which would otherwise share mount events with the host.
  if (!CallMount(root, MS_SLAVE | MS_REC)) return DescribeErrno(operation + mount_point);

  FileDescriptor tree;
  if (revision != kNoRevision) {
    const std::string tree_path = std::string(kRevisionsPath) + "/" + number;
    tree = OpenPath(root.get(), tree_path);
    if (!tree.is_valid()) return DescribeErrno("open " + mount_point + "/" + tree_path);
    const MountInfo* source = FindMountOfDescriptor(*table, tree.get());
    if (source == nullptr || source->device_number != named->device_number)
      return "another file system covers " + mount_point + "/" + tree_path;
  }

  for (const MountInfo& mount : *table) {
    if (mount.device_number != named->device_number) continue;
    if (&mount != named && !IsLiveTreeMount(*table, mount)) continue;
    if (!CoverMount(*table, mount, tree)) {
      return DescribeErrno(operation + mount.mount_point) +
             (mount.is_root_removed ? "; a switch has removed its directory, so unmount it" : "");
    }
    if (GetRelativePath(working_directory, mount.mount_point) &&
        chdir(working_directory.c_str()) != 0) {
      return DescribeErrno("working directory " + working_directory + " in revision " + number);
    }
  }
  return std::nullopt;
}

}  // namespace

bool PassToJob(int descriptor) {
  constexpr int kMinDescriptor = 10;  // Shell scripts redirect the lower ones.
  return descriptor >= 0 && fcntl(descriptor, F_DUPFD, kMinDescriptor) >= 0;
}

std::optional<std::string> MountRevisions(const Pins& pins) {
  std::array<char, PATH_MAX> buffer;
  const std::string working_directory = getcwd(buffer.data(), buffer.size()) ? buffer.data() : "";
  // Without a path it would stay in the live tree, where later revisions can still change it.
  struct statfs file_system = {};
  if (working_directory.empty() && statfs("/proc/self/cwd", &file_system) == 0 &&
      file_system.f_type == kFuseSuperMagic) {
    return "the working directory was removed or unmounted, or its path is too long";
  }
  for (const auto& [mount_point, revision] : pins) {
    if (auto error = MountRevision(mount_point, revision, working_directory)) return error;
  }
  // If the namespace ended when the job leaves it, /proc/self/exe would lose the mount point from
  // its path. A relocated Apptainer depends on that path.
  if (!PassToJob(FileDescriptor(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC)).get()))
    return DescribeErrno("keep the mount namespace open");
  return std::nullopt;
}

}  // namespace zenith
