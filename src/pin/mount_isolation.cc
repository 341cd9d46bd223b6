#include "pin/mount_isolation.h"

#include <sys/mount.h>

#include <map>
#include <set>

#include "pin/mount_calls.h"

namespace zenith {

bool IsolateMount(const MountTable& table, const MountInfo* mount) {
  if (mount == nullptr || mount->type == "autofs") return true;
  const FileDescriptor root = OpenMount(table, *mount);
  return !root.is_valid() || CallMount(root, MS_PRIVATE);
}

bool IsolateAllMounts() {
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return false;
  std::map<int, int> parent_ids;
  for (const MountInfo& mount : *table) parent_ids[mount.id] = mount.parent_id;
  std::set<int> receiver_ids;
  std::set<int> ancestor_ids;  // Of the receivers, including themselves.
  for (const MountInfo& mount : *table) {
    if (mount.type != "autofs") continue;
    receiver_ids.insert(mount.id);
    // The automounter replaces the triggers inside a multi-mount entry when they expire.
    if (mount.HasFileSystemOption("offset")) receiver_ids.insert(mount.parent_id);
    for (int id = mount.id; ancestor_ids.insert(id).second;) id = parent_ids[id];
  }
  std::set<int> isolated_tree_ids;
  for (const MountInfo& mount : *table) {
    if (receiver_ids.contains(mount.id)) continue;
    if (ancestor_ids.contains(mount.id)) {
      if (!IsolateMount(*table, &mount)) return false;
      continue;
    }
    if (!isolated_tree_ids.contains(mount.parent_id)) {
      const FileDescriptor root = OpenMount(*table, mount);
      if (!root.is_valid()) continue;
      if (!CallMount(root, MS_PRIVATE | MS_REC)) return false;
    }
    isolated_tree_ids.insert(mount.id);
  }
  return true;
}

}  // namespace zenith
