#include "worker/vfs/covered_files.h"

#include <unistd.h>

#include <algorithm>

#include "pin/mount_info.h"
#include "worker/fuse/thread_inspection.h"

namespace zenith {
namespace {

constexpr std::string_view kProblemSuffix =
    ", which the kernel would detach; unmount that, and mount it again after the switch";

// Returns the path of the tree that is the mount point of `mount`, or nullopt if there is none.
std::optional<std::string> GetCoveredPath(const MountTable& table, const MountInfo& mount,
                                          dev_t device_number) {
  const MountInfo* parent = FindMountById(table, mount.parent_id);
  if (parent == nullptr || parent->device_number != device_number) return std::nullopt;
  const std::optional<std::string> name = GetRelativePath(mount.mount_point, parent->mount_point);
  if (!name) return std::nullopt;
  if (*name != ".") return JoinPath(parent->root.substr(1), *name);
  // A stack of bind mounts of the tree holds none of the site's files.
  if (parent->root == "/" || mount.device_number == device_number) return std::nullopt;
  return parent->root.substr(1);
}

// Fetches nothing, because the live revision's catalogs may have expired.
bool IsLiveDirectory(const MountContext& context, const std::string& path) {
  const Revision live = context.table().GetLiveRevision();
  const StatusOr<EntryPtr> entry =
      context.GetTreeView(context.client().GetLocalReader(), live, /*is_live=*/true)
          .FindEntry(path);
  if (entry.ok()) return IsDirectory(entry->get());
  return context.table().FindNode(ComputeDirectoryKey(path, live, /*is_live=*/true)) != 0;
}

}  // namespace

Status CheckCoveredFiles(const MountContext& context, dev_t device_number, const Revision& next) {
  const TreeView tree =
      context.GetTreeView(context.client().GetBlockingReader(), next, /*is_live=*/true);
  const TreeView live_tree = context.GetTreeView(
      context.client().GetBlockingReader(), context.table().GetLiveRevision(), /*is_live=*/true);
  const MountTable table = ParseMountTable(ReadProcessFile(getpid(), "mountinfo"));
  for (const MountInfo& mount : table) {
    const std::optional<std::string> path = GetCoveredPath(table, mount, device_number);
    if (!path || IsReservedPath(*path)) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, tree.FindEntry(*path));
    if (IsDirectory(entry.get()) && IsLiveDirectory(context, *path)) continue;
    const StatusOr<EntryPtr> old_entry = live_tree.FindEntry(*path);
    if (old_entry.ok() &&
        (*old_entry == nullptr ||
         (entry != nullptr && !entry->is_directory() && !(*old_entry)->is_directory() &&
          ComputeFileKey(*path, *entry) == ComputeFileKey(*path, **old_entry)))) {
      continue;
    }
    return FailedPreconditionError("it {} the path of the mount {}{}",
                                   old_entry.ok() ? "changes or removes" : "may change",
                                   Quote(mount.mount_point), kProblemSuffix);
  }
  return OkStatus();
}

bool HasMountAtOrBelow(uint32_t pid, dev_t device_number, const std::string& path) {
  const MountTable table = ParseMountTable(ReadProcessFile(pid, "mountinfo"));
  return std::ranges::any_of(table, [&](const MountInfo& mount) {
    std::string covered = "/" + GetCoveredPath(table, mount, device_number).value_or("") + "/";
    if (const std::string prefix = fmt::format("{}/", kRevisionsRoot); covered.starts_with(prefix))
      covered.erase(0, covered.find('/', prefix.size()));
    return covered.starts_with("/" + path + "/");
  });
}

bool IsCoveredFileProblem(std::string_view problem) { return problem.ends_with(kProblemSuffix); }

}  // namespace zenith
