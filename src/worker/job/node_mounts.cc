#include "worker/job/node_mounts.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "pin/mount_info.h"
#include "worker/job/automount_maps.h"
#include "worker/job/control_client.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

constexpr uint64_t kDefaultFirstUserId = 1000;

// Returns UID_MIN of /etc/login.defs, below which the accounts are the system's.
uint64_t ReadFirstOrdinaryUserId() {
  std::ifstream file("/etc/login.defs");
  uint64_t first_user_id = kDefaultFirstUserId;
  for (std::string line; std::getline(file, line);) {
    std::string name, value;
    std::istringstream(line) >> name >> value;
    if (name == "UID_MIN") first_user_id = ParseUint64(value).value_or(first_user_id);
  }
  return std::max<uint64_t>(first_user_id, 1);
}

bool IsOwnOrSystemMount(const MountInfo& mount) {
  constexpr std::string_view kOwnerPrefix = "user_id=";
  std::optional<uint64_t> owner;
  bool allows_others = false;
  for (const std::string_view option : SplitText(mount.file_system_options, ',')) {
    if (option.starts_with(kOwnerPrefix)) owner = ParseUint64(option.substr(kOwnerPrefix.size()));
    allows_others |= option == "allow_other";
  }
  return owner == geteuid() || (allows_others && owner < ReadFirstOrdinaryUserId());
}

FileDescriptor OpenPath(const std::string& path, int flags = 0) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC | flags));
}

// Only with O_DIRECTORY does the kernel trigger an automount.
void TriggerAutomount(const std::string& path) { OpenPath(path, O_DIRECTORY); }

// Returns true if `path` is an autofs mount that nothing covers.
bool IsAutofsMount(const MountTable& table, const std::string& path) {
  const MountInfo* mount = FindTopMount(table, path);
  return mount != nullptr && mount->type == "autofs" &&
         FindMountOfDescriptor(table, OpenPath(path).get()) == mount;
}

void PrintWarning(const std::string& mount_point, std::string_view cause) {
  fmt::print(stderr, "zenith: warning: {} is unavailable for new jobs: {}\n", Quote(mount_point),
             cause);
}

// Each of `entry_paths` leads into a live tree, and has been triggered. One that is not mounted
// could arrive later, and the kernel cannot stop the mounts of one name. So this adds kNoRevision
// for its autofs directory to `pins`, after it has mounted the other entries that the map names.
void IsolateMixedDirectories(const Automounts& automounts, const std::set<std::string>& entry_paths,
                             const MountTable& table, Pins& pins) {
  for (const std::string& path : entry_paths) {
    const std::string directory = std::filesystem::path(path).parent_path();
    const auto named_paths = automounts.mixed_directories.find(directory);
    if (named_paths == automounts.mixed_directories.end() || FindTopMount(table, path) != nullptr ||
        !IsAutofsMount(table, directory) || !pins.emplace(directory, kNoRevision).second) {
      continue;
    }
    for (const std::string& named_path : named_paths->second) {
      if (!entry_paths.contains(named_path)) TriggerAutomount(named_path);
    }
    fmt::print(stderr,
               "zenith: warning: the autofs entry {} could not be mounted, so new jobs receive no "
               "later mounts in {}\n",
               Quote(path), Quote(directory));
  }
}

}  // namespace

StatusOr<Pins> SelectNodeRevisions() {
  const Automounts automounts = ListAutomounts(ReadMountTable().value_or(MountTable()));
  std::set<std::string> autofs_paths = automounts.mount_points;
  for (const std::string& path : automounts.mount_points) TriggerAutomount(path);
  for (const auto& [path, source] : automounts.bind_sources) {
    TriggerAutomount(path);
    autofs_paths.insert(path);
  }
  for (const auto& [path, entries] : automounts.exclusive_directories) autofs_paths.insert(path);
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return ErrnoError(errno, "read /proc/self/mountinfo");

  Pins pins;
  std::set<std::string> mounted_paths;
  std::set<dev_t> device_numbers;
  for (const MountInfo& mount : *table) {
    if (!mount.is_zenith()) continue;
    const std::string& path = mount.mount_point;
    mounted_paths.insert(path);
    if (FindBottomMount(*table, mount).root != "/" || !IsOwnOrSystemMount(mount) ||
        FindMountOfDescriptor(*table, OpenPath(path).get()) != &mount ||
        !device_numbers.insert(mount.device_number).second) {
      continue;
    }
    // This has no timeout: a slow daemon cannot be told from a stopped one, and a shell skips a
    // directory of PATH that is unreadable, so a job without the mount could run other programs.
    const StatusOr<uint64_t> revision = SelectRevision(path, {});
    if (!revision.ok()) PrintWarning(path, GetMessage(revision.status()));
    pins[path] = revision.value_or(kNoRevision);
  }
  for (const std::string& path : automounts.fstab_mount_points) {
    if (mounted_paths.contains(path)) continue;
    PrintWarning(path, "its entry in /etc/fstab is not mounted");
    pins[path] = kNotMounted;
  }
  for (const std::string& path : automounts.mount_points) {
    if (!mounted_paths.contains(path) && !pins.contains(path))
      PrintWarning(path, "its entry could not be mounted");
  }
  for (const std::string& path : autofs_paths) {
    if (IsAutofsMount(*table, path)) pins[path] = kNoRevision;
  }
  IsolateMixedDirectories(automounts, autofs_paths, *table, pins);
  return pins;
}

Pins MakeSinglePin(const std::string& mount_point, uint64_t revision) {
  Pins pins = {{mount_point, revision}};
  const Automounts automounts = ListAutomounts(ReadMountTable().value_or(MountTable()));
  std::set<std::string> pinned_paths = {mount_point};
  for (const auto& [path, source] : automounts.bind_sources) {
    if (!GetRelativePath(source, mount_point)) continue;
    TriggerAutomount(path);
    pinned_paths.insert(path);
  }
  const MountTable table = ReadMountTable().value_or(MountTable());
  for (const std::string& path : pinned_paths) {
    if (IsAutofsMount(table, path)) pins[path] = kNoRevision;  // Its source is not published yet.
  }
  for (const auto& [directory, mount_points] : automounts.exclusive_directories) {
    if (std::ranges::includes(pinned_paths, mount_points)) pins[directory] = kNoRevision;
  }
  IsolateMixedDirectories(automounts, pinned_paths, table, pins);
  return pins;
}

void ExpectRevision(const std::string& mount_point, uint64_t revision) {
  if (!IsRevision(revision))
    return PrintWarning(mount_point, "the job's first node could not read it");
  // After an error, the mounting of the revision reports the cause.
  const StatusOr<nlohmann::json> reply =
      SendControlRequest(mount_point, {{"command", "expect"}, {"number", revision}});
  const uint64_t adopted_number =
      reply.ok() ? reply->value("adopted_revision", revision) : revision;
  if (adopted_number >= revision) return;
  fmt::print(stderr,
             "zenith: warning: the newest revision of {} on this node is {}, so reads wait for the "
             "job's revision {}\n",
             Quote(mount_point), adopted_number, revision);
}

Pins MatchPins(const Pins& expected) {
  const MountTable table = ReadMountTable().value_or(MountTable());
  Pins own_pins = ListMountedPins(table);
  std::erase_if(own_pins, [&](const auto& pin) {
    return !GetLivePath(table, *FindTopMount(table, pin.first));
  });
  // The nodes need to have only one mount point of a file system in common.
  std::map<dev_t, uint64_t> expected_revisions;
  for (const auto& [mount_point, revision] : expected) {
    if (own_pins.contains(mount_point))
      expected_revisions.emplace(FindTopMount(table, mount_point)->device_number, revision);
  }
  Pins pins;
  std::set<dev_t> device_numbers;
  for (const auto& [mount_point, own_revision] : own_pins) {
    const dev_t device_number = FindTopMount(table, mount_point)->device_number;
    const uint64_t revision = expected_revisions.emplace(device_number, kNoRevision).first->second;
    if (revision == own_revision || !device_numbers.insert(device_number).second) continue;
    pins[mount_point] = IsRevision(revision) ? revision : kNoRevision;
    ExpectRevision(mount_point, revision);
  }
  return pins;
}

}  // namespace zenith
