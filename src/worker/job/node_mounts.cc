#include "worker/job/node_mounts.h"

#include <fcntl.h>

#include <cerrno>
#include <set>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "pin/mount_info.h"
#include "worker/job/automount_maps.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

constexpr uint64_t kFirstOrdinaryUserId = 1000;

bool IsOwnOrSystemMount(const MountInfo& mount) {
  constexpr std::string_view kOwnerPrefix = "user_id=";
  std::optional<uint64_t> owner;
  bool allows_others = false;
  for (const std::string_view option : SplitText(mount.file_system_options, ',')) {
    if (option.starts_with(kOwnerPrefix)) owner = ParseUint64(option.substr(kOwnerPrefix.size()));
    allows_others |= option == "allow_other";
  }
  return owner == geteuid() || (allows_others && owner < kFirstOrdinaryUserId);
}

}  // namespace

StatusOr<Pins> SelectNodeRevisions() {
  // Only with O_DIRECTORY does the kernel trigger an automount.
  const auto open_path = [](const std::string& path, int flags = 0) {
    return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC | flags));
  };
  const Automounts automounts = ListAutomounts(ReadMountTable().value_or(MountTable()));
  for (const std::string& path : automounts.mount_points) open_path(path, O_DIRECTORY);
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return ErrnoError(errno, "read /proc/self/mountinfo");

  Pins pins;
  std::set<dev_t> device_numbers;
  for (const MountInfo& mount : *table) {
    const std::string& path = mount.mount_point;
    const auto is_visible = [&] {
      return FindMountOfDescriptor(*table, open_path(path).get()) == &mount;
    };
    if (mount.type == "autofs" &&
        (automounts.exclusive_directories.contains(path) ||
         automounts.mount_points.contains(path)) &&
        is_visible()) {
      pins[path] = kNoRevision;
    }
    if (!mount.is_zenith() || FindBottomMount(*table, mount).root != "/" ||
        !IsOwnOrSystemMount(mount) || !is_visible() ||
        !device_numbers.insert(mount.device_number).second) {
      continue;
    }
    const StatusOr<uint64_t> revision = SelectRevision(path, {});
    if (!revision.ok()) {
      fmt::print(stderr, "zenith: warning: {} is empty for new jobs: {}\n", Quote(path),
                 revision.status());
    }
    pins[path] = revision.value_or(kNoRevision);
  }
  return pins;
}

Pins MakeSinglePin(const std::string& mount_point, uint64_t revision) {
  Pins pins = {{mount_point, revision}};
  const Automounts automounts = ListAutomounts(ReadMountTable().value_or(MountTable()));
  for (const auto& [directory, mount_points] : automounts.exclusive_directories) {
    if (mount_points == std::set{mount_point}) pins[directory] = kNoRevision;
  }
  return pins;
}

}  // namespace zenith
