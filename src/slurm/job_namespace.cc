#include "slurm/job_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "pin/caller_check.h"
#include "pin/mount_calls.h"
#include "pin/pin_verification.h"
#include "pin/revision_mount.h"
#include "slurm/mount_import.h"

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
// as one that an automounter has made since the namespace was created.
bool ShowsOnlyPins(const Pins& pins) {
  const std::optional<MountTable> table = ReadMountTable();
  return table && std::ranges::includes(ListMountedPins(*table), pins) &&
         !VerifyPins(*table, GetDeviceRevisions(*table, pins));
}

// setns moves the root and the working directory to the namespace's root, which would leave a
// chroot.
bool IsRootOfNamespace() {
  const FileDescriptor root = OpenFile("/", O_PATH);
  if (!root.is_valid() || setns(OpenOwnNamespace().get(), CLONE_NEWNS) != 0) return false;
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* mount = FindMountOfDescriptor(table, root.get());
  std::error_code error;
  const bool is_root = mount != nullptr &&
                       mount == FindMountOfDescriptor(table, OpenFile("/", O_PATH).get()) &&
                       std::filesystem::equivalent("/", GetDescriptorPath(root), error);
  if (fchdir(root.get()) != 0 || chroot(".") != 0) _exit(EXIT_FAILURE);
  return is_root;
}

std::optional<std::string> CreateNamespace(const Pins& pins) {
  if (unshare(CLONE_NEWNS) != 0) return DescribeErrno("create a mount namespace");
  return MountRevisions(pins, {.covers_all_mounts = true});
}

void ReleaseNamespace(const std::string& path) {
  while (umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) continue;
  unlink(path.c_str());
}

// Binds the caller's namespace to `path` in the namespace `node`, which keeps it alive. If that
// fails, each task has its own. Returns false if the caller is not back in its namespace.
bool SaveNamespace(const FileDescriptor& node, const std::string& path) {
  const FileDescriptor job = OpenOwnNamespace();
  if (!job.is_valid() || setns(node.get(), CLONE_NEWNS) != 0) return true;
  ReleaseNamespace(path);
  // The kernel binds a namespace only on a mount that does not propagate.
  if (OpenFile(path, O_CREAT).is_valid() &&
      mount(path.c_str(), path.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
      mount(nullptr, path.c_str(), nullptr, MS_PRIVATE, nullptr) == 0) {
    mount(GetDescriptorPath(job).c_str(), path.c_str(), nullptr, MS_BIND, nullptr);
  }
  return setns(job.get(), CLONE_NEWNS) == 0;
}

// slurmd runs the plugin's epilog, which releases a saved namespace, only if it has loaded the
// plugin at its start.
bool HasSlurmdLoadedPlugin() {
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    std::string line;
    if (!std::getline(std::ifstream(process->path() / "comm"), line) || line != "slurmd") continue;
    for (std::ifstream mappings(process->path() / "maps"); std::getline(mappings, line);) {
      if (line.find("/zenith-slurm.so") != std::string::npos) return true;
    }
  }
  return false;
}

std::optional<std::string> JoinOrCreateNamespace(uint32_t job_id, const MountTable& table,
                                                 const Pins& pins, bool has_job_pins) {
  const ScopedPinningName thread_name;
  if (auto error = EnableCallerChecks(pins, /*covers_all_mounts=*/true, /*shares_mounts=*/false))
    return error;
  const std::string directory = GetJobDirectory(job_id);
  if (access(directory.c_str(), F_OK) != 0 && !HasSlurmdLoadedPlugin())
    return CreateNamespace(pins);
  mkdir(kNamespaceDirectory, 0700);
  mkdir(directory.c_str(), 0700);
  const FileDescriptor lock = OpenFile(directory, O_DIRECTORY);
  const FileDescriptor node = OpenOwnNamespace();
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0 || !IsRootOfNamespace())
    return CreateNamespace(pins);

  const std::string path = directory + "/" + ComputeNamespaceName(table, pins);
  const std::string inherited_mounts_path = path + ".mounts";
  if (setns(OpenFile(path).get(), CLONE_NEWNS) == 0) {
    const Pins readable = GetReadablePins(pins);
    if (ImportNodeMounts(node, table, inherited_mounts_path) &&
        (ShowsOnlyPins(readable) || !CreateNamespace(readable))) {
      return std::nullopt;
    }
    // For example, an automounter has removed a mount point while no step ran.
    if (setns(node.get(), CLONE_NEWNS) != 0)
      return DescribeErrno("leave the job's mount namespace");
  }
  if (auto error = CreateNamespace(pins)) return error;
  // Another revision may lack the directory of a mount that the job's later steps need.
  if (has_job_pins && StoreInheritedMounts(table, inherited_mounts_path) &&
      !SaveNamespace(node, path)) {
    return DescribeErrno("enter the job's mount namespace");
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> EnterJobNamespace(uint32_t job_id, Pins pins, bool has_job_pins) {
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  ReplaceAbsentMounts(*table, pins);
  std::error_code ignored_error;
  const std::string working_directory = std::filesystem::current_path(ignored_error);
  if (chdir("/") != 0) return DescribeErrno("change the working directory to /");
  if (auto error = JoinOrCreateNamespace(job_id, *table, pins, has_job_pins)) return error;
  std::filesystem::current_path(working_directory, ignored_error);
  return std::nullopt;
}

void ReleaseJobNamespaces(uint32_t job_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator file(GetJobDirectory(job_id), error), end; file != end;
       file.increment(error)) {
    ReleaseNamespace(file->path());
  }
  rmdir(GetJobDirectory(job_id).c_str());
}

}  // namespace zenith
