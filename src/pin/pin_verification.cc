#include "pin/pin_verification.h"

#include <fcntl.h>

#include "pin/mount_calls.h"

namespace zenith {

DeviceRevisions GetDeviceRevisions(const MountTable& table, const Pins& pins) {
  DeviceRevisions revisions;
  for (const auto& [mount_point, revision] : pins) {
    const MountInfo* mount = FindTopMount(table, mount_point);
    if (mount != nullptr && mount->is_zenith()) revisions[mount->device_number] = revision;
  }
  return revisions;
}

bool IsReachableLiveMount(const MountTable& table, const MountInfo& mount) {
  return GetLivePath(table, mount) == mount.root && OpenMount(table, mount).is_valid();
}

std::optional<std::string> VerifyPins(const MountTable& table, const DeviceRevisions& revisions) {
  const FileDescriptor working_directory(open("/proc/self/cwd", O_PATH | O_CLOEXEC));
  const MountInfo* working_mount = FindMountOfDescriptor(table, working_directory.get());
  for (const MountInfo& mount : table) {
    const auto expected = revisions.find(mount.device_number);
    if (expected == revisions.end() || !GetLivePath(table, mount) ||
        GetMountedRevision(mount) == expected->second) {
      continue;
    }
    const std::string problem = " does not show revision " + FormatRevision(expected->second);
    if (&mount == working_mount) return "the working directory" + problem;
    // A mounted file keeps its bytes, like an open one.
    const FileDescriptor root = OpenMount(table, mount);
    if (root.is_valid() && IsDirectory(root)) return mount.mount_point + problem;
  }
  return std::nullopt;
}

bool IsUnmarkedRevisionMount(const MountTable& table, const MountInfo& mount, dev_t device_number,
                             uint64_t revision) {
  return mount.device_number == device_number && GetMountedRevision(mount) == revision &&
         !GetLivePath(table, mount) && GetMarker(table, mount) != kNumberedMountMarker;
}

std::optional<std::string> VerifyOuterPinIsReplaceable(const MountTable& table,
                                                       const MountInfo& outer) {
  const std::optional<uint64_t> revision = GetMountedRevision(outer);
  for (const MountInfo& mount : table) {
    if (revision && IsUnmarkedRevisionMount(table, mount, outer.device_number, *revision) &&
        OpenMount(table, mount).is_valid()) {
      return mount.mount_point + " would keep the caller's revision " + FormatRevision(*revision) +
             "; bind only " + outer.mount_point + " into the container, with the mounts inside it";
    }
  }
  return std::nullopt;
}

}  // namespace zenith
