#include "worker/job/mounted_path.h"

#include <cerrno>
#include <deque>
#include <filesystem>

#include "worker/client_status.h"
#include "worker/fuse/mount_table.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

constexpr int kMaxLinkCount = 40;

// Like realpath(3). If the root of a mount refuses a name, the walk goes on in its tree directory.
StatusOr<std::string> ResolvePath(const std::string& path) {
  namespace filesystem = std::filesystem;
  std::error_code error;
  filesystem::path resolved = filesystem::canonical(path, error);
  if (!error) return resolved;
  if (error.value() != EIO) return ErrnoError(error.value(), Quote(path));
  const filesystem::path absolute_path = filesystem::absolute(path, error);
  std::deque<filesystem::path> names(absolute_path.begin(), absolute_path.end());
  std::string mount_point;  // The last one without a live tree.
  std::string tree_directory;
  for (int link_count = 0; !names.empty();) {
    const filesystem::path parent = resolved;
    resolved = (parent / names.front() / "").lexically_normal().parent_path();
    names.pop_front();
    const auto read_link = [&] {
      const auto relative_path = GetRelativePath(resolved.native(), mount_point);
      if (mount_point.empty() || !relative_path) return filesystem::read_symlink(resolved, error);
      return filesystem::read_symlink(tree_directory + "/" + *relative_path, error);
    };
    filesystem::path target = read_link();
    if (error.value() == EIO) {
      const StatusOr<nlohmann::json> status = FetchMountStatus(parent);
      if (!status.ok() || GetTreeDirectory(parent, *status) == parent)
        return ErrnoError(EIO, Quote(path));
      mount_point = parent;
      tree_directory = GetTreeDirectory(parent, *status);
      target = read_link();
    }
    if (error.value() == EINVAL) continue;  // No symlink.
    if (error) return ErrnoError(error.value(), Quote(path));
    if (++link_count > kMaxLinkCount) return ErrnoError(ELOOP, Quote(path));
    names.insert(names.begin(), target.begin(), target.end());
    resolved = parent;
  }
  return resolved;
}

}  // namespace

std::string GetTreeDirectory(const std::string& mount_point, const nlohmann::json& status) {
  if (status.value("live_tree", true) || status.value("pinned", false)) return mount_point;
  return fmt::format("{}{}/{}", mount_point, kRevisionsRoot, status.value("revision", uint64_t{0}));
}

StatusOr<MountedPath> LocateInMount(const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(const std::string canonical_path, ResolvePath(path));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<MountInfo> mounts, ListMounts());
  const MountInfo* innermost = nullptr;
  for (const MountInfo& mount : mounts) {
    if ((canonical_path + "/").starts_with(mount.mount_point + "/") &&
        (innermost == nullptr || mount.mount_point.size() >= innermost->mount_point.size())) {
      innermost = &mount;
    }
  }
  if (innermost == nullptr) return NotFoundError("{} is not in a Zenith mount", Quote(path));
  ZENITH_ASSIGN_OR_RETURN(const TreePath mounted_root, ParseTreePath(innermost->root));
  const bool is_pinned = mounted_root.size() == 3 && mounted_root.front() == kReservedRootName;
  if (!mounted_root.empty() && !is_pinned) {
    return InvalidArgumentError(
        "{} shows only a subdirectory of the repository; use the whole mount",
        Quote(innermost->mount_point));
  }

  MountedPath result{.mount_point = innermost->mount_point};
  ZENITH_ASSIGN_OR_RETURN(result.path,
                          ParseTreePath(canonical_path.substr(result.mount_point.size())));
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status, FetchMountStatus(result.mount_point));
  result.tree_directory = GetTreeDirectory(result.mount_point, status);
  result.revision = status.value("revision", uint64_t{0});
  ZENITH_ASSIGN_OR_RETURN(result.options, GetOptionsFromStatus(status));
  result.variants.is_enabled = status.contains("variants");
  result.variants.variables = status.value("variants", result.variants.variables);
  return result;
}

}  // namespace zenith
