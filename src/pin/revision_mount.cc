#include "pin/revision_mount.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <functional>
#include <map>
#include <set>

#include "pin/caller_check.h"
#include "pin/inner_mount_check.h"
#include "pin/mount_calls.h"
#include "pin/mount_isolation.h"
#include "pin/pin_verification.h"

namespace zenith {
namespace {

constexpr unsigned long kNoSymfollowFlag = 0x100;
constexpr long kFuseSuperMagic = 0x65735546;

constexpr unsigned long kFixedFlags = MS_RDONLY | MS_NOSUID | MS_NODEV;
constexpr const char* kRevisionsPath = ".zenith/revisions";
constexpr const char* kUnreadableSource = "zenith-unavailable";

bool MountEmptyDirectory(const FileDescriptor& target, const std::string& source) {
  return mount(source.c_str(), GetDescriptorPath(target).c_str(), "tmpfs", kFixedFlags, nullptr) ==
         0;
}

// Every access to the new mount fails with ENOTCONN, because its FUSE device is closed. ENOENT
// would tell a job that the repository lacks the file. A process that may not use /dev/fuse gets an
// empty directory with mode 0, which is weaker: search paths skip EACCES, and root ignores the
// mode.
bool MountUnreadableDirectory(const FileDescriptor& target) {
  const FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  const std::string options = "allow_other,rootmode=40000,fd=" + std::to_string(device.get()) +
                              ",user_id=" + std::to_string(geteuid()) +
                              ",group_id=" + std::to_string(getegid());
  const std::string path = GetDescriptorPath(target);
  return mount(kUnreadableSource, path.c_str(), "fuse", kFixedFlags, options.c_str()) == 0 ||
         mount(kUnreadableSource, path.c_str(), "tmpfs", kFixedFlags, "mode=0") == 0;
}

unsigned long GetMountFlags(const MountInfo& mount) {
  const auto has_option = [&](const char* name) {
    return mount.mount_options.find(name) != std::string::npos;
  };
  return kFixedFlags | (has_option("noexec") ? MS_NOEXEC : 0) |
         (has_option("nosymfollow") ? kNoSymfollowFlag : 0);
}

// For a path that a revision lacks, has replaced with a link, or hides from this user.
bool IsUnreachableError() {
  return errno == ENOENT || errno == ENOTDIR || errno == ELOOP || errno == EACCES;
}

// Stops mount events on `mount` from propagating to the host. If no path leads to it, as with a
// direct autofs mount, that is done to all mounts below the nearest ancestor that has a path.
bool MakeSlave(const MountTable& table, const MountInfo* mount) {
  for (size_t depth = 0; mount != nullptr && depth < table.size(); ++depth) {
    const FileDescriptor root = OpenMount(table, *mount);
    if (root.is_valid()) return CallMount(root, MS_SLAVE | (depth > 0 ? MS_REC : 0));
    mount = FindMountById(table, mount->parent_id);
  }
  return false;
}

// Returns true if `top`, or a mount of its file system below it, shows less than the whole tree.
bool HasSubdirectoryLayer(const MountTable& table, const MountInfo& top) {
  const MountInfo* layer = &top;
  while (layer->root == "/" && layer != &FindBottomMount(table, top))
    layer = FindMountById(table, layer->parent_id);
  return layer->root != "/" && !GetMountedRevision(*layer);
}

// Detaches `top` and the mounts of its file system below it, in this namespace only. Returns the
// mount point, which the caller must cover, or no descriptor on failure.
FileDescriptor DetachMounts(const MountTable& table, const MountInfo& top) {
  if (!MakeSlave(table, FindMountById(table, top.parent_id))) return {};
  const size_t name_index = top.mount_point.rfind('/') + 1;
  const std::string name = top.mount_point.substr(name_index);
  const FileDescriptor directory = OpenPath(AT_FDCWD, top.mount_point.substr(0, name_index));
  for (const MountInfo* mount = &top;; mount = FindMountById(table, mount->parent_id)) {
    const FileDescriptor root = OpenPath(directory.get(), name);
    if (FindMountOfDescriptor(table, root.get()) != mount ||
        umount2(GetDescriptorPath(root).c_str(), MNT_DETACH) != 0) {
      return {};
    }
    if (mount == &FindBottomMount(table, top)) return OpenPath(directory.get(), name);
  }
}

std::string GetReplacedMountMarker(const std::string& live_path) {
  return std::string(kReplacedMountPrefix) + live_path;
}

struct InnerMount {
  FileDescriptor clone;
  std::string marker;  // The source of a tmpfs that goes below the clone, or empty.
};
using InnerMounts = std::map<std::string, InnerMount>;  // By relative path.

// Copies the mounts inside `mount` that `new_root` has a mount point for.
std::optional<InnerMounts> CloneInnerMounts(const MountTable& table, const MountInfo& mount,
                                            const FileDescriptor& old_root,
                                            const FileDescriptor& new_root) {
  std::vector<std::string> paths;
  if (GetLivePath(table, mount).value_or("/") == "/") paths.emplace_back(kRevisionsPath);
  for (const MountInfo& child : table) {
    const std::optional<std::string> path = GetRelativePath(child.mount_point, mount.mount_point);
    if (child.parent_id == mount.id && path) paths.push_back(*path);
  }
  InnerMounts clones;
  for (const std::string& path : paths) {
    const FileDescriptor inner = OpenPath(new_root.get(), path).is_valid()
                                     ? OpenPath(old_root.get(), path)
                                     : FileDescriptor();
    if (!inner.is_valid() && IsUnreachableError()) continue;
    InnerMount& copy = clones[path];
    copy.clone = CloneMount(inner);
    if (!copy.clone.is_valid()) return std::nullopt;
    const MountInfo* top = FindMountOfDescriptor(table, inner.get());
    if (path == kRevisionsPath) {
      if (IsAutomounted(table, mount))
        copy.marker = std::string(kJobMarkerPrefix) + std::to_string(getpid());
    } else if (top != nullptr && GetRelativePath(top->root, kRevisionsRoot) && IsDirectory(inner)) {
      if (const std::optional<std::string> pinned_path = GetLivePath(table, *top))
        copy.marker = GetReplacedMountMarker(*pinned_path);
    }
  }
  return clones;
}

// Covers `mount` with its counterpart in the revision whose root is `tree`, with an empty
// directory if there is none, or with an unreadable one if `tree` is invalid. Sets errno on
// failure.
bool CoverMount(const MountTable& table, const MountInfo& mount, const FileDescriptor& tree) {
  FileDescriptor target = OpenMount(table, mount);
  if (!target.is_valid()) return true;
  // Removing a mount point on the host detaches its mounts in every namespace. A later mount there
  // must then not propagate to the job, which would read another revision.
  if (!CallMount(target, MS_SLAVE | MS_REC) ||
      !IsolateMount(table, FindMountById(table, FindBottomMount(table, mount).parent_id))) {
    return false;
  }
  const std::string live_path = GetLivePath(table, mount).value_or("/");
  const bool is_directory = live_path == "/" || IsDirectory(target);
  FileDescriptor source;
  std::optional<InnerMounts> inner_mounts = InnerMounts();
  if (tree.is_valid()) {
    source = OpenPath(tree.get(), "." + live_path);
    if (!source.is_valid() && !IsUnreachableError()) return false;
    if (!source.is_valid() || IsDirectory(source) != is_directory) {
      // This directory is empty in the tree of a revision.
      source = is_directory ? OpenPath(tree.get(), kRevisionsPath) : FileDescriptor();
    }
  }
  // A mounted file needs no cover: like an open one, it keeps its bytes.
  if (!is_directory && (!source.is_valid() || mount.is_root_removed)) return true;
  if (source.is_valid() && !(inner_mounts = CloneInnerMounts(table, mount, target, source)))
    return false;

  // The kernel detaches what is mounted on a directory that a switch removes. So the mount of a
  // live subdirectory is replaced, not covered. A user namespace gets EINVAL.
  if (is_directory && mount.root == live_path && HasSubdirectoryLayer(table, mount)) {
    target = DetachMounts(table, mount);
    if (!target.is_valid() || !MountEmptyDirectory(target, GetReplacedMountMarker(live_path)))
      return false;
  }
  if (!tree.is_valid()) return MountUnreadableDirectory(target);
  const FileDescriptor new_root = CloneMount(source);
  if (!AttachMount(new_root, target)) return false;
  // A user namespace may add noexec, but gets EPERM if it tries to clear it.
  if (!CallMount(new_root, MS_REMOUNT | MS_BIND | GetMountFlags(mount)) && errno != EPERM)
    return false;
  return std::ranges::all_of(*inner_mounts, [&](const auto& inner) {
    const auto& [path, copy] = inner;
    const FileDescriptor mount_point = OpenPath(new_root.get(), path);
    return (copy.marker.empty() || MountEmptyDirectory(mount_point, copy.marker)) &&
           AttachMount(copy.clone, mount_point);
  });
}

// See kNumberedMountMarker.
bool MarkNumberedMount(const FileDescriptor& root) {
  if (!CallMount(root, MS_SLAVE | MS_REC)) return false;
  const FileDescriptor clone = CloneMount(root);
  return clone.is_valid() &&
         (!IsDirectory(root) || MountEmptyDirectory(root, std::string(kNumberedMountMarker))) &&
         AttachMount(clone, root);
}

using MountPredicate = std::function<bool(const MountTable&, const MountInfo&)>;
using MountChange = std::function<std::optional<std::string>(const MountTable&, const MountInfo&)>;

// Calls `change` for each selected mount that a path leads to, outer ones first, and returns its
// first error. It replaces mounts and the kernel reuses their IDs, so each call gets a new table.
std::optional<std::string> ChangeMounts(MountTable& table, const MountPredicate& is_selected,
                                        const MountChange& change) {
  std::set<std::string> paths;
  for (const MountInfo& mount : table) {
    if (is_selected(table, mount)) paths.insert(mount.mount_point);
  }
  for (const std::string& path : paths) {
    const MountInfo* mount = FindMountOfDescriptor(table, OpenPath(AT_FDCWD, path).get());
    if (mount == nullptr || mount->mount_point != path || !is_selected(table, *mount)) continue;
    if (std::optional<std::string> error = change(table, *mount)) return error;
    std::optional<MountTable> new_table = ReadMountTable();
    if (!new_table) return DescribeErrno("read /proc/self/mountinfo");
    table = std::move(*new_table);
  }
  return std::nullopt;
}

std::optional<std::string> MountRevision(const std::string& mount_point, uint64_t revision,
                                         const std::string& working_directory) {
  const std::string number = FormatRevision(revision);
  const std::string operation = "mount revision " + number + " on ";
  std::optional<MountTable> table = ReadMountTable();
  if (table && revision == kNotMounted) {
    if (!IsolateMount(*table, FindEnclosingMount(*table, mount_point)))
      return DescribeErrno("isolate " + mount_point);
    // Read the table again: a Zenith mount may have arrived before that, and must be covered.
    table = ReadMountTable();
    const MountInfo* arrived = table ? FindTopMount(*table, mount_point) : nullptr;
    if (table && (arrived == nullptr || !arrived->is_zenith())) return std::nullopt;
  }
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  const FileDescriptor root = OpenPath(AT_FDCWD, mount_point);
  if (!root.is_valid()) return DescribeErrno(operation + mount_point);
  const MountInfo* named = FindMountOfDescriptor(*table, root.get());
  if (named != nullptr && named->type == "autofs" && revision == kNoRevision) {
    // The automounter never answers a direct trigger whose entry it has already mounted.
    const bool is_direct = !named->HasFileSystemOption("indirect");
    if (CallMount(root, MS_PRIVATE) && (!is_direct || MountEmptyDirectory(root, "tmpfs")))
      return std::nullopt;
    return DescribeErrno("make " + mount_point + " private");
  }
  if (named == nullptr || !named->is_zenith()) return mount_point + " is not a Zenith mount";
  if (named->mount_point != mount_point) return mount_point + " must be a mount point";
  // Before the first bind mount, which would otherwise share mount events with the host.
  if (!CallMount(root, MS_SLAVE | MS_REC)) return DescribeErrno(operation + mount_point);

  FileDescriptor tree;
  if (IsRevision(revision)) {
    const std::string tree_path = std::string(kRevisionsPath) + "/" + number;
    // The lookup of a revision always succeeds, so "." tests whether it exists.
    tree = OpenPath(root.get(), tree_path + "/.");
    if (!tree.is_valid()) return DescribeErrno("open " + mount_point + "/" + tree_path);
    const MountInfo* source = FindMountOfDescriptor(*table, tree.get());
    if (source == nullptr || source->device_number != named->device_number)
      return "another file system covers " + mount_point + "/" + tree_path;
    if (auto error = FindInnerMountConflict(*table, named->device_number, tree, revision))
      return error;
  }

  if (GetMountedRevision(*named) != revision) {
    if (auto error = VerifyOuterPinIsReplaceable(*table, *named)) return error;
    if (auto error = VerifyInnerMountsAreReachable(*table, *named, tree)) return error;
  }

  const dev_t device_number = named->device_number;
  const auto needs_cover = [&](const MountTable& mounts, const MountInfo& mount) {
    return mount.device_number == device_number &&
           (mount.mount_point == mount_point || GetLivePath(mounts, mount));
  };
  const MountChange cover = [&](const MountTable& mounts,
                                const MountInfo& mount) -> std::optional<std::string> {
    if (!CoverMount(mounts, mount, tree)) {
      const bool is_locked = errno == EINVAL && HasSubdirectoryLayer(mounts, mount);
      return DescribeErrno(operation + mount.mount_point) +
             (is_locked ? "; a user namespace cannot replace this bind mount, so unmount it, or "
                          "use the set-user-ID launcher"
                        : "");
    }
    if (GetRelativePath(working_directory, mount.mount_point) &&
        chdir(working_directory.c_str()) != 0) {
      return DescribeErrno("working directory " + working_directory + " in revision " + number);
    }
    return std::nullopt;
  };
  if (std::optional<std::string> error = ChangeMounts(*table, needs_cover, cover)) return error;
  return ChangeMounts(
      *table,
      [&](const MountTable& mounts, const MountInfo& mount) {
        return IsUnmarkedRevisionMount(mounts, mount, device_number, revision);
      },
      [](const MountTable& mounts, const MountInfo& mount) -> std::optional<std::string> {
        if (MarkNumberedMount(OpenMount(mounts, mount))) return std::nullopt;
        return DescribeErrno("mark the mount at " + mount.mount_point);
      });
}

// If the mount at `mount_point` covers another mount of its repository, turns that one's bind
// mounts into placeholders on its own file system, which MountRevision then pins.
std::optional<std::string> AdoptCoveredBindMounts(const std::string& mount_point, uint64_t revision,
                                                  const PinOptions& options) {
  std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  const MountInfo* top = FindTopMount(*table, mount_point);
  if (top == nullptr) return mount_point + " must be a mount point";
  const MountInfo* covered = &FindBottomMount(*table, *top);
  do {
    const MountInfo* parent = FindMountById(*table, covered->parent_id);
    if (parent == nullptr || parent == covered || parent->mount_point != mount_point)
      return std::nullopt;
    covered = parent;
  } while (!covered->is_zenith());
  if (GetLivePath(*table, *covered) != "/") return std::nullopt;

  const dev_t device_number = covered->device_number;
  const FileDescriptor root = OpenPath(AT_FDCWD, mount_point);
  const auto is_bind_mount = [&](const MountTable& mounts, const MountInfo& mount) {
    return mount.device_number == device_number && GetLivePath(mounts, mount);
  };
  std::optional<bool> is_same_repository;
  const MountChange adopt = [&](const MountTable& mounts,
                                const MountInfo& mount) -> std::optional<std::string> {
    FileDescriptor target = OpenMount(mounts, mount);
    const std::string live_path = GetLivePath(mounts, mount).value_or("/");
    if (live_path != "/" && !IsDirectory(target)) return std::nullopt;
    if (!is_same_repository) is_same_repository = options.is_same_repository(mount.mount_point);
    if (!*is_same_repository) return std::nullopt;
    // As in CoverMount, a switch of the covered mount could detach a mere cover.
    if (mount.root == live_path && HasSubdirectoryLayer(mounts, mount) &&
        !(target = DetachMounts(mounts, mount)).is_valid()) {
      if (const auto error = options.hide_locked_mount(mount.mount_point)) {
        return "cannot replace " + mount.mount_point + ", a bind mount of " + mount_point + ": " +
               *error +
               "; unmount it, select another path, or start this command with `zenith run`";
      }
      target = OpenPath(AT_FDCWD, mount.mount_point);
    }
    const std::string source_path =
        live_path == "/" ? "." : std::string(kRevisionsPath) + "/" + FormatRevision(revision);
    if (MountEmptyDirectory(target, GetReplacedMountMarker(live_path)) &&
        AttachMount(CloneMount(OpenPath(root.get(), source_path)), target)) {
      return std::nullopt;
    }
    return DescribeErrno("replace the bind mount " + mount.mount_point);
  };
  return ChangeMounts(*table, is_bind_mount, adopt);
}

std::optional<std::string> MountAndVerifyRevisions(Pins pins, const PinOptions& options,
                                                   const std::string& working_directory) {
  if (!options.shares_mounts && !IsolateAllMounts())
    return DescribeErrno("stop the propagation of mounts");
  std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  DeviceRevisions revisions = GetDeviceRevisions(*table, pins);
  for (const MountInfo& mount : *table) {
    if (options.covers_all_mounts && mount.HasFileSystemOption("user_id=0") &&
        IsReachableLiveMount(*table, mount) &&
        revisions.emplace(mount.device_number, kNoRevision).second) {
      pins[mount.mount_point] = kNoRevision;
    }
  }
  for (const auto& [mount_point, revision] : pins) {
    std::optional<std::string> error;
    if (options.is_same_repository) error = AdoptCoveredBindMounts(mount_point, revision, options);
    if (!error) error = MountRevision(mount_point, revision, working_directory);
    if (error) return error;
  }
  if (!(table = ReadMountTable())) return DescribeErrno("read /proc/self/mountinfo");
  return VerifyPins(*table, revisions);
}

}  // namespace

bool PassToJob(int descriptor) {
  constexpr int kMinDescriptor = 10;  // Shell scripts redirect the lower ones.
  return descriptor >= 0 && fcntl(descriptor, F_DUPFD, kMinDescriptor) >= 0;
}

std::optional<std::string> MountRevisions(Pins pins, const PinOptions& options) {
  std::array<char, PATH_MAX> buffer;
  const std::string working_directory = getcwd(buffer.data(), buffer.size()) ? buffer.data() : "";
  // A working directory without a path cannot be re-entered in the pinned tree, so it would stay in
  // the live tree.
  struct statfs file_system = {};
  if (working_directory.empty() && statfs("/proc/self/cwd", &file_system) == 0 &&
      file_system.f_type == kFuseSuperMagic) {
    return "the working directory was removed or unmounted, or its path is too long";
  }
  const ScopedPinningName thread_name;
  if (auto error = MountAndVerifyRevisions(std::move(pins), options, working_directory))
    return error;
  // If the namespace ended when the job leaves it, /proc/self/exe would lose the mount point from
  // its path. A relocated Apptainer depends on that path.
  if (!PassToJob(FileDescriptor(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC)).get()))
    return DescribeErrno("keep the mount namespace open");
  return std::nullopt;
}

}  // namespace zenith
