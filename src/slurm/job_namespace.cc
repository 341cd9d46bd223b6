#include "slurm/job_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <tuple>

#include "pin/mount_calls.h"
#include "pin/mount_isolation.h"
#include "pin/pin_verification.h"
#include "pin/revision_mount.h"

namespace zenith {
namespace {

// Only root can enter it. Each job has a subdirectory, with a file for each of its namespaces.
constexpr const char* kNamespaceDirectory = "/run/zenith-slurm-namespaces/";

std::string GetJobDirectory(uint32_t job_id) {
  return kNamespaceDirectory + std::to_string(job_id);
}

FileDescriptor OpenFile(const std::string& path, int flags = 0) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | flags, 0600));
}

FileDescriptor OpenOwnNamespace() { return OpenFile("/proc/self/ns/mnt"); }

// Returns true if no path leads to any mount of the Zenith file system at `mount_point`.
bool IsHidden(const MountTable& table, const std::string& mount_point) {
  const MountInfo* top = FindTopMount(table, mount_point);
  return top != nullptr && top->is_zenith() &&
         std::ranges::none_of(table, [&](const MountInfo& mount) {
           return mount.device_number == top->device_number && OpenMount(table, mount).is_valid();
         });
}

// Changes the pins of mounts that `table` lacks to kNotMounted, and removes those of hidden ones.
// `zenith pins` has run outside the namespace of job_container/tmpfs, which covers /tmp, and
// may not have received later mounts.
void ReplaceAbsentMounts(const MountTable& table, Pins& pins) {
  std::erase_if(pins, [&](const auto& pin) { return IsHidden(table, pin.first); });
  for (auto& [mount_point, revision] : pins) {
    const MountInfo* mount = FindTopMount(table, mount_point);
    if (mount != nullptr && mount->is_zenith()) continue;
    revision = mount != nullptr && mount->type == "autofs" ? kNoRevision : kNotMounted;
  }
}

// Returns a name that depends on the mounts of `pins` and on which of them the job can read, but
// not on their revisions.
std::string ComputeNamespaceName(const MountTable& table, Pins pins) {
  for (auto& [mount_point, number] : pins) {
    if (IsRevision(number)) number = FindTopMount(table, mount_point)->device_number;
  }
  return std::to_string(std::hash<std::string>()(FormatPins(pins)));
}

// Returns true if the caller's namespace has each of `pins`, and no mount of their live trees, such
// as a bind mount that has arrived since the namespace was created.
bool ShowsOnlyPins(const Pins& pins) {
  const std::optional<MountTable> table = ReadMountTable();
  return table && std::ranges::includes(ListMountedPins(*table), pins) &&
         !VerifyPins(*table, GetDeviceRevisions(*table, pins));
}

// setns moves the root and the working directory to the namespace's root, which would leave a
// chroot.
bool IsRootOfNamespace() {
  const FileDescriptor root = OpenFile("/", O_PATH);
  const FileDescriptor working_directory = OpenFile("/proc/self/cwd", O_PATH);
  if (!root.is_valid() || setns(OpenOwnNamespace().get(), CLONE_NEWNS) != 0) return false;
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* mount = FindMountOfDescriptor(table, root.get());
  std::error_code error;
  const bool is_root = mount != nullptr &&
                       mount == FindMountOfDescriptor(table, OpenFile("/", O_PATH).get()) &&
                       std::filesystem::equivalent("/", GetDescriptorPath(root), error);
  if (fchdir(root.get()) != 0 || chroot(".") != 0) _exit(EXIT_FAILURE);
  // Root may lack the permission, as on NFS. Slurm enters the directory again as the job's user.
  std::ignore = fchdir(working_directory.get());
  return is_root;
}

std::optional<std::string> CreateNamespace(const Pins& pins) {
  if (unshare(CLONE_NEWNS) != 0) return DescribeErrno("create a mount namespace");
  return MountRevisions(pins, {.covers_all_mounts = true});
}

// Binds the caller's namespace to `path` in the namespace `node`, which keeps it alive. If that
// fails, each task has its own. Returns false if the caller is not back in its namespace.
bool SaveNamespace(const FileDescriptor& node, const std::string& path) {
  const FileDescriptor job = OpenOwnNamespace();
  if (!job.is_valid() || setns(node.get(), CLONE_NEWNS) != 0) return true;
  // The kernel binds a namespace only on a mount that does not propagate.
  if (OpenFile(path, O_CREAT).is_valid() &&
      mount(path.c_str(), path.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
      mount(nullptr, path.c_str(), nullptr, MS_PRIVATE, nullptr) == 0) {
    mount(GetDescriptorPath(job).c_str(), path.c_str(), nullptr, MS_BIND, nullptr);
  }
  return setns(job.get(), CLONE_NEWNS) == 0;
}

// Returns the mount of `table` that has the file system and mount point of `mount`, or null.
const MountInfo* FindCounterpart(const MountTable& table, const MountInfo* mount) {
  const auto found = std::ranges::find_if(table, [&](const MountInfo& other) {
    return mount != nullptr && other.device_number == mount->device_number &&
           other.mount_point == mount->mount_point;
  });
  return found != table.end() ? &*found : nullptr;
}

// Returns false if a copy of `mount` with the mounts inside it could show a live tree, or keep a
// namespace alive.
bool CanImportMount(const MountTable& table, const MountInfo& mount) {
  return std::ranges::none_of(table, [&](const MountInfo& inner) {
    return (inner.is_zenith() || inner.type == "autofs" || inner.type == "nsfs") &&
           GetRelativePath(inner.mount_point, mount.mount_point);
  });
}

// The job's namespace, which the caller has joined, receives only an automounter's mounts. This
// copies the others that it lacks from the namespace `node`. Returns false if the caller is not
// back in its namespace.
bool ImportMounts(const FileDescriptor& node, const MountTable& node_table) {
  const FileDescriptor job = OpenOwnNamespace();
  const MountTable job_table = ReadMountTable().value_or(MountTable());
  for (const MountInfo& mount : node_table) {
    if (FindCounterpart(job_table, &mount) != nullptr || !CanImportMount(node_table, mount))
      continue;
    const MountInfo* parent =
        FindCounterpart(job_table, FindMountById(node_table, mount.parent_id));
    if (parent == nullptr || parent->is_shared || parent->is_zenith()) continue;
    const FileDescriptor target = OpenPath(AT_FDCWD, mount.mount_point);
    if (FindMountOfDescriptor(job_table, target.get()) != parent) continue;
    if (!job.is_valid() || setns(node.get(), CLONE_NEWNS) != 0) return true;
    const FileDescriptor clone = CloneMount(OpenMount(node_table, mount));
    if (setns(job.get(), CLONE_NEWNS) != 0) return false;
    AttachMount(clone, target);
  }
  return true;
}

}  // namespace

std::optional<std::string> EnterJobNamespace(uint32_t job_id, Pins pins) {
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  ReplaceAbsentMounts(*table, pins);

  const std::string directory = GetJobDirectory(job_id);
  mkdir(kNamespaceDirectory, 0700);
  mkdir(directory.c_str(), 0700);
  std::error_code path_error;
  const std::string working_directory = std::filesystem::current_path(path_error);
  const FileDescriptor lock = OpenFile(directory, O_DIRECTORY);
  const FileDescriptor node = OpenOwnNamespace();
  if (path_error || TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0 || !IsRootOfNamespace())
    return CreateNamespace(pins);

  const std::string path = directory + "/" + ComputeNamespaceName(*table, pins);
  if (setns(OpenFile(path).get(), CLONE_NEWNS) != 0) {
    if (auto error = CreateNamespace(pins)) return error;
    if (!SaveNamespace(node, path)) return DescribeErrno("enter the job's mount namespace");
  } else {
    if (!ImportMounts(node, *table)) return DescribeErrno("enter the job's mount namespace");
    if (!IsolateAllMounts()) return DescribeErrno("stop the propagation of mounts");
    if (const Pins readable = GetReadablePins(pins); !ShowsOnlyPins(readable)) {
      if (auto error = CreateNamespace(readable)) return error;
    }
  }
  std::filesystem::current_path(working_directory, path_error);  // Otherwise it is the root.
  return std::nullopt;
}

void ReleaseJobNamespaces(uint32_t job_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator file(GetJobDirectory(job_id), error), end; file != end;
       file.increment(error)) {
    while (umount2(file->path().c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) continue;
    unlink(file->path().c_str());
  }
  rmdir(GetJobDirectory(job_id).c_str());
}

}  // namespace zenith
