#include "pin/pin_verification.h"

#include <algorithm>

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
  const MountInfo* working_mount = FindWorkingDirectoryMount(table);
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
  if (mount.device_number != device_number || GetMountedRevision(mount) != revision ||
      GetLivePath(table, mount)) {
    return false;
  }
  const FileDescriptor root = OpenMount(table, mount);
  if (!root.is_valid()) return false;
  return IsDirectory(root) ? GetMarker(table, mount) != kNumberedMountMarker
                           : &FindBottomMount(table, mount) == &mount;
}

std::optional<std::string> VerifyOuterPinIsReplaceable(const MountTable& table,
                                                       const MountInfo& outer) {
  const std::optional<uint64_t> revision = GetMountedRevision(outer);
  for (const MountInfo& mount : table) {
    if (!revision || mount.device_number != outer.device_number) continue;
    // The copy of a file inside a new pin can have no marker.
    const MountInfo* parent = FindMountById(table, FindBottomMount(table, mount).parent_id);
    if (parent != nullptr && parent->is_zenith() && GetLivePath(table, mount) &&
        GetMountedRevision(mount) == revision && !IsDirectory(OpenMount(table, mount))) {
      return "the mounted file " + mount.mount_point + " would keep the caller's revision";
    }
    if (IsUnmarkedRevisionMount(table, mount, outer.device_number, *revision)) {
      return mount.mount_point + " would keep the caller's revision " + FormatRevision(*revision) +
             "; bind only " + outer.mount_point + " into the container, with the mounts inside it";
    }
  }
  return std::nullopt;
}

std::optional<std::string> VerifyInnerMountsAreReachable(const MountTable& table,
                                                         const MountInfo& outer,
                                                         const FileDescriptor& tree) {
  const MountInfo& live = FindBottomMount(table, outer);
  for (const MountInfo& inner : table) {
    if (&live == &outer || inner.parent_id != live.id || inner.mount_point == live.mount_point)
      continue;
    const auto is_copy = [&](const MountInfo& other) {
      return other.parent_id == outer.id && other.mount_point == inner.mount_point;
    };
    const std::string path = GetRelativePath(inner.mount_point, live.mount_point).value_or("");
    if (std::ranges::none_of(table, is_copy) && OpenPath(tree.get(), path).is_valid()) {
      return "the caller's revision hides the mount at " + inner.mount_point +
             "; start this job from outside the pinned one";
    }
  }
  return std::nullopt;
}

}  // namespace zenith
