#include "pin/inner_mount_check.h"

#include <fcntl.h>

#include <cerrno>
#include <vector>

#include "pin/mount_calls.h"

namespace zenith {
namespace {

struct InnerMountPoint {
  std::string mount_point;
  std::string parent_root;    // The directory of the tree that the parent mount shows.
  std::string relative_path;  // From `parent_root` to the mount point.
};

std::vector<InnerMountPoint> ListInnerMountPoints(const MountTable& table, dev_t device_number) {
  std::vector<InnerMountPoint> mount_points;
  for (const MountInfo& mount : table) {
    const MountInfo* parent = FindMountById(table, mount.parent_id);
    if (parent == nullptr || parent->device_number != device_number) continue;
    const std::optional<std::string> parent_root = GetLivePath(table, *parent);
    const std::string path = GetRelativePath(mount.mount_point, parent->mount_point).value_or(".");
    if (!parent_root || path == "." || GetRelativePath(*parent_root + path, kRevisionsRoot))
      continue;
    const MountInfo* top =
        FindMountOfDescriptor(table, OpenPath(AT_FDCWD, parent->mount_point).get());
    if (top != nullptr && top->device_number == device_number)
      mount_points.push_back({mount.mount_point, *parent_root, path});
  }
  return mount_points;
}

std::optional<std::string> DescribeConflict(const InnerMountPoint& inner,
                                            const FileDescriptor& tree) {
  const FileDescriptor parent = OpenPath(tree.get(), "." + inner.parent_root);
  // The job gets an empty directory instead of the parent mount.
  if (!parent.is_valid() && errno == ELOOP) return std::nullopt;
  const FileDescriptor target =
      parent.is_valid() ? OpenPath(parent.get(), inner.relative_path) : FileDescriptor();
  if (!target.is_valid()) {
    if (errno == ENOENT || errno == ENOTDIR || errno == EACCES) return std::nullopt;
    return errno == ELOOP ? "it has a symbolic link on that path"
                          : DescribeErrno("the lookup of that path failed");
  }
  const FileDescriptor source = OpenPath(AT_FDCWD, inner.mount_point);
  if (!source.is_valid() || IsDirectory(source) == IsDirectory(target)) return std::nullopt;
  return IsDirectory(target) ? "it has a directory at that path" : "it has a file at that path";
}

}  // namespace

std::optional<std::string> FindInnerMountConflict(const MountTable& table, dev_t device_number,
                                                  const FileDescriptor& tree, uint64_t revision) {
  for (const InnerMountPoint& inner : ListInnerMountPoints(table, device_number)) {
    if (const std::optional<std::string> cause = DescribeConflict(inner, tree)) {
      return "revision " + std::to_string(revision) + " conflicts with the mount at " +
             EscapeMountField(inner.mount_point) + " (" + *cause +
             "); unmount that to use this revision, or name another with --revision";
    }
  }
  return std::nullopt;
}

bool HasInnerMounts(const MountTable& table, dev_t device_number) {
  return !ListInnerMountPoints(table, device_number).empty();
}

}  // namespace zenith
