#include "worker/job/mounted_path.h"

#include <filesystem>

#include "worker/client_status.h"
#include "worker/fuse/mount_table.h"
#include "worker/job/control_client.h"

namespace zenith {

StatusOr<MountedPath> LocateInMount(const std::string& path) {
  std::error_code error;
  const std::string canonical_path = std::filesystem::canonical(path, error);
  if (error) return ErrnoError(error.value(), Quote(path));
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
  result.revision = status.value("revision", uint64_t{0});
  ZENITH_ASSIGN_OR_RETURN(result.options, GetOptionsFromStatus(status));
  result.variants.is_enabled = status.contains("variants");
  result.variants.variables = status.value("variants", result.variants.variables);
  return result;
}

}  // namespace zenith
