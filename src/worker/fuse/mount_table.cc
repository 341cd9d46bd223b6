#include "worker/fuse/mount_table.h"

#include <algorithm>
#include <cerrno>

#include "base/text.h"

namespace zenith {

StatusOr<MountTable> ListMounts() {
  std::optional<MountTable> table = ReadMountTable();
  if (!table) return ErrnoError(errno, "read /proc/self/mountinfo");
  std::erase_if(*table, [](const MountInfo& mount) {
    return !mount.is_zenith() || mount.root == "/.zenith/revisions";
  });
  return *std::move(table);
}

StatusOr<MountInfo> FindMount(const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<MountInfo> mounts, ListMounts());
  const auto found =
      std::ranges::find(mounts.rbegin(), mounts.rend(), mount_point, &MountInfo::mount_point);
  if (found == mounts.rend())
    return NotFoundError("{} is not a Zenith mount point", Quote(mount_point));
  return *found;
}

}  // namespace zenith
