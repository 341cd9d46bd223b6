#include "worker/job/node_mounts.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <set>
#include <sstream>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/text.h"
#include "pin/mount_calls.h"
#include "pin/mount_info.h"
#include "pin/pin_verification.h"
#include "worker/job/automount_maps.h"
#include "worker/job/control_client.h"
#include "worker/job/live_overlay.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

constexpr uint64_t kDefaultFirstUserId = 1000;
constexpr Duration kBacklogTimeout = std::chrono::minutes(10);
constexpr Duration kBacklogRetryInterval = std::chrono::milliseconds(200);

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
    const MountInfo* enclosing = FindEnclosingMount(table, path);
    if (enclosing == nullptr) continue;
    const std::string& directory = enclosing->mount_point;
    const auto named_paths = automounts.mixed_directories.find(directory);
    if (named_paths == automounts.mixed_directories.end() || !IsAutofsMount(table, directory) ||
        !pins.emplace(directory, kNoRevision).second) {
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

bool IsReachableWholeMount(const MountTable& table, const MountInfo& mount) {
  return GetLivePath(table, mount) == "/" && IsOwnOrSystemMount(mount) &&
         FindMountOfDescriptor(table, OpenPath(mount.mount_point).get()) == &mount;
}

// Returns the live bind mounts whose file system has no mount of its whole tree, and so no path to
// its revisions. Unmounting leaves them behind.
std::vector<const MountInfo*> ListOrphanedBindMounts(const MountTable& table) {
  std::vector<const MountInfo*> orphans;
  for (const MountInfo& mount : table) {
    const auto is_whole_mount = [&](const MountInfo& other) {
      return other.device_number == mount.device_number && IsReachableWholeMount(table, other);
    };
    if (mount.root != "/" && IsOwnOrSystemMount(mount) && IsReachableLiveMount(table, mount) &&
        IsDirectory(OpenPath(mount.mount_point)) && std::ranges::none_of(table, is_whole_mount)) {
      orphans.push_back(&mount);
    }
  }
  return orphans;
}

Status MakeUnavailableError(const std::string& mount_point, std::string_view cause) {
  return FailedPreconditionError("{}, because {} is unavailable: {}", kUnfitNodeMessage,
                                 Quote(mount_point), cause);
}

Status MakeOrphanError(const MountInfo& mount) {
  return MakeUnavailableError(mount.mount_point,
                              "it binds a part of a mount that is gone; unmount and bind it again");
}

Status CheckOverlays(const MountTable& table, const Pins& pins, const std::string& mount_point) {
  for (const MountInfo& mount : table) {
    if (const Status status = CheckForLiveLayers(table, mount, pins, mount_point); !status.ok())
      return MakeUnavailableError(mount.mount_point, GetMessage(status));
  }
  return OkStatus();
}

// Waits without a timeout for a daemon that does not answer: a slow one cannot be told from a
// stopped one.
StatusOr<uint64_t> SelectJobRevision(const std::string& mount_point,
                                     const RevisionSelector& selector) {
  StatusOr<uint64_t> revision;
  const auto is_answered = [&] {
    revision = SelectRevision(mount_point, selector);
    return revision.status().code() != StatusCode::kResourceExhausted;
  };
  PollUntil(is_answered, kBacklogTimeout, kBacklogRetryInterval);
  if (revision.ok()) return revision;
  return MakeUnavailableError(mount_point, GetMessage(revision.status()));
}

// Returns "" if the mount does not answer.
std::string FetchRepositoryName(const std::string& path) {
  const StatusOr<nlohmann::json> status = FetchMountStatus(path);
  return status.ok() ? status->value("repository", "") : "";
}

}  // namespace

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

StatusOr<MountTable> LoadMountTable() {
  std::optional<MountTable> table = ReadMountTable();
  if (!table) return ErrnoError(errno, "read /proc/self/mountinfo");
  return *std::move(table);
}

StatusOr<Pins> SelectWithTimeout(
    Duration timeout, const std::function<StatusOr<Pins>(const WaitReporter&)>& select_pins) {
  const StatusOr<std::string> text =
      CallWithTimeout(timeout, [&](const WaitReporter& report_wait) -> StatusOr<std::string> {
        ZENITH_ASSIGN_OR_RETURN(const Pins pins, select_pins(report_wait));
        return FormatPins(pins);
      });
  if (text.ok()) return ParsePins(*text);
  if (text.status().code() != StatusCode::kDeadlineExceeded) return text.status();
  return FailedPreconditionError("{}, because {}", kUnfitNodeMessage, GetMessage(text.status()));
}

StatusOr<Pins> SelectNodeRevisions(const WaitReporter& report_wait, bool is_running_job,
                                   const Pins& job_pins) {
  ZENITH_ASSIGN_OR_RETURN(MountTable table, LoadMountTable());
  report_wait("an entry of /etc/fstab or of an autofs map, or the source that it binds,");
  const Automounts automounts = ListAutomounts(table);
  std::set<std::string> autofs_paths = automounts.mount_points;
  for (const std::string& path : automounts.mount_points) TriggerAutomount(path);
  for (const auto& [path, source] : automounts.bind_sources) {
    TriggerAutomount(path);
    autofs_paths.insert(path);
  }
  for (const auto& [path, entries] : automounts.exclusive_directories) autofs_paths.insert(path);
  ZENITH_ASSIGN_OR_RETURN(table, LoadMountTable());
  if (const std::vector<const MountInfo*> orphans = ListOrphanedBindMounts(table); !orphans.empty())
    return MakeOrphanError(*orphans.front());

  Pins pins;
  const DeviceRevisions job_revisions = GetDeviceRevisions(table, GetReadablePins(job_pins));
  std::set<std::string> mounted_paths;
  std::set<dev_t> device_numbers;
  for (const MountInfo& mount : table) {
    if (!mount.is_zenith()) continue;
    mounted_paths.insert(mount.mount_point);
    report_wait(Quote(mount.mount_point));
    if (IsReachableWholeMount(table, mount) && device_numbers.insert(mount.device_number).second) {
      StatusOr<uint64_t> revision =
          SelectJobRevision(mount.mount_point, {.is_running_job = is_running_job});
      // A mount that a revocation has voided still serves a genuine revision.
      if (const auto own = job_revisions.find(mount.device_number);
          !revision.ok() && own != job_revisions.end())
        revision = SelectJobRevision(mount.mount_point, {.number = own->second});
      ZENITH_ASSIGN_OR_RETURN(pins[mount.mount_point], revision);
    }
  }
  for (const std::string& path : automounts.mount_points) {
    if (mounted_paths.contains(path)) continue;
    const MountInfo* enclosing = FindEnclosingMount(table, path);
    if (automounts.optional_mount_points.contains(path)) {
      PrintWarning(path, "its entry in /etc/fstab is not mounted");
      pins[path] = kNotMounted;
    } else if (automounts.fstab_mount_points.contains(path)) {
      return MakeUnavailableError(path, "its entry in /etc/fstab is not mounted");
    } else if (enclosing != nullptr && enclosing->type == "autofs") {
      return MakeUnavailableError(path, "its autofs entry could not be mounted");
    }
  }
  report_wait("an autofs or overlay mount");
  for (const std::string& path : autofs_paths) {
    if (IsAutofsMount(table, path)) pins[path] = kNoRevision;
  }
  ZENITH_RETURN_IF_ERROR(CheckOverlays(table, pins, /*mount_point=*/""));
  IsolateMixedDirectories(automounts, autofs_paths, table, pins);
  return pins;
}

StatusOr<Pins> MakeSinglePin(const std::string& mount_point, uint64_t revision) {
  Pins pins = {{mount_point, revision}};
  ZENITH_ASSIGN_OR_RETURN(MountTable table, LoadMountTable());
  for (const MountInfo* orphan : ListOrphanedBindMounts(table)) {
    if (FetchRepositoryName(orphan->mount_point) == FetchRepositoryName(mount_point))
      return MakeOrphanError(*orphan);
  }
  const Automounts automounts = ListAutomounts(table);
  std::set<std::string> pinned_paths = {mount_point};
  for (const auto& [path, source] : automounts.bind_sources) {
    if (!GetRelativePath(source, mount_point)) continue;
    TriggerAutomount(path);
    pinned_paths.insert(path);
  }
  ZENITH_ASSIGN_OR_RETURN(table, LoadMountTable());
  for (const std::string& path : pinned_paths) {
    if (IsAutofsMount(table, path)) pins[path] = kNoRevision;  // Its source is not published yet.
  }
  for (const auto& [directory, mount_points] : automounts.exclusive_directories) {
    if (std::ranges::includes(pinned_paths, mount_points)) pins[directory] = kNoRevision;
  }
  ZENITH_RETURN_IF_ERROR(CheckOverlays(table, pins, mount_point));
  IsolateMixedDirectories(automounts, pinned_paths, table, pins);
  return pins;
}

Status CheckMountCanBePinned(const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(const MountTable table, LoadMountTable());
  if (access(kOptOutPath, F_OK) == 0 || !IsUnlistedAutomount(table, mount_point)) return OkStatus();
  return FailedPreconditionError(
      "jobs cannot be pinned on the automount {}, because neither /etc/fstab nor an autofs map "
      "file "
      "names it; move its entry there, or create {} if this machine runs no batch jobs",
      Quote(mount_point), kOptOutPath);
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

StatusOr<Pins> MatchPins(const Pins& expected) {
  ZENITH_ASSIGN_OR_RETURN(const MountTable table, LoadMountTable());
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
