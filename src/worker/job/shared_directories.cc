#include "worker/job/shared_directories.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <cerrno>
#include <filesystem>
#include <set>

#include "pin/mount_calls.h"

namespace zenith {
namespace {

// Each needs a descriptor. Directories past this count stay private.
constexpr size_t kMaxSharedDirectoryCount = 768;

}  // namespace

Status ShareSiblingDirectories(const Pins& pins) {
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return ErrnoError(errno, "read /proc/self/mountinfo");
  std::set<std::filesystem::path> isolated_paths;
  for (const auto& [mount_point, revision] : pins) {
    for (std::filesystem::path path = mount_point; isolated_paths.insert(path).second;)
      path = path.parent_path();
  }
  std::map<std::string, FileDescriptor> clones;
  std::set<const MountInfo*> parents;
  for (const std::filesystem::path& directory : isolated_paths) {
    const MountInfo* parent = FindMountOfDescriptor(*table, OpenPath(AT_FDCWD, directory).get());
    if (parent == nullptr || parent->is_zenith() || parent->type == "autofs") continue;
    parents.insert(parent);
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end;
         entry != end && clones.size() < kMaxSharedDirectoryCount; entry.increment(error)) {
      if (isolated_paths.contains(entry->path())) continue;
      const FileDescriptor sibling = OpenPath(AT_FDCWD, entry->path());
      if (FindMountOfDescriptor(*table, sibling.get()) == parent && IsDirectory(sibling))
        clones[entry->path()] = CloneMount(sibling);
    }
  }
  for (const MountInfo* parent : parents) {
    if (!CallMount(OpenMount(*table, *parent), MS_PRIVATE))
      return ErrnoError(errno, "make " + parent->mount_point + " private");
  }
  // A directory that is removed meanwhile, or cannot be bound, merely stays private.
  for (const auto& [path, clone] : clones) AttachMount(clone, OpenPath(AT_FDCWD, path));
  // Otherwise relative paths would lead to the covered mounts, which are not pinned.
  std::error_code error;
  const std::filesystem::path working_directory = std::filesystem::current_path(error);
  if (!error) std::filesystem::current_path(working_directory, error);
  return error ? ErrnoError(error.value(), "enter the working directory again") : OkStatus();
}

}  // namespace zenith
