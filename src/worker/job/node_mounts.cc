#include "worker/job/node_mounts.h"

#include <fcntl.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "pin/mount_info.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

constexpr uint64_t kFirstOrdinaryUserId = 1000;

// Returns the fields of each entry of an fstab or autofs map file, or nothing if it is unreadable.
std::vector<std::vector<std::string>> ReadEntries(const std::string& path) {
  std::vector<std::vector<std::string>> entries(1);
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const bool is_continued = line.ends_with('\\');
    std::istringstream fields(line.substr(0, line.size() - is_continued));
    for (std::string field; fields >> field && !field.starts_with('#');)
      entries.back().push_back(field);
    if (!is_continued) entries.emplace_back();
  }
  return entries;
}

bool IsZenithMapOption(const std::string& field) {
  return field.starts_with('-') && (field + ",").find("fstype=zenith,") != std::string::npos;
}

std::set<std::string> ListAutomountPoints(const MountTable& table) {
  std::set<std::string> paths;
  for (const MountInfo& mount : table) {
    if (mount.type != "autofs") continue;
    for (const std::vector<std::string>& entry : ReadEntries("/etc/fstab")) {
      if (entry.size() > 2 && entry[2] == "zenith") paths.insert(UnescapeMountField(entry[1]));
    }
    // automount(8) gives the path of the map as the source. The keys of a direct map are absolute.
    if (!mount.source.starts_with('/')) continue;
    for (const std::vector<std::string>& entry : ReadEntries(mount.source)) {
      if (std::ranges::any_of(entry, IsZenithMapOption) && entry[0] != "*")
        paths.insert(std::filesystem::path(mount.mount_point) / entry[0]);
    }
  }
  return paths;
}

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
  const auto open_directory = [](const std::string& path) {
    return FileDescriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  };
  for (const std::string& path : ListAutomountPoints(ReadMountTable().value_or(MountTable())))
    open_directory(path);
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return ErrnoError(errno, "read /proc/self/mountinfo");

  Pins pins;
  std::set<dev_t> device_numbers;
  for (const MountInfo& mount : *table) {
    if (!mount.is_zenith() || FindBottomMount(*table, mount).root != "/" ||
        !IsOwnOrSystemMount(mount)) {
      continue;
    }
    const bool is_visible =
        FindMountOfDescriptor(*table, open_directory(mount.mount_point).get()) == &mount;
    if (!is_visible || !device_numbers.insert(mount.device_number).second) continue;
    ZENITH_ASSIGN_OR_RETURN(pins[mount.mount_point], SelectRevision(mount.mount_point, {}));
  }
  return pins;
}

}  // namespace zenith
