#include "worker/job/live_overlay.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/text.h"
#include "pin/mount_calls.h"
#include "pin/overlay_probe.h"
#include "pin/pin_verification.h"
#include "worker/job/control_client.h"
#include "worker/job/timed_call.h"

namespace zenith {
namespace {

Status MakeLiveLayerError() {
  return FailedPreconditionError(
      "it is an overlay of the live directory of a Zenith mount; use one below {}",
      kRevisionsRoot.substr(1));
}

Status MakeUnknownLayerError(std::string_view cause, std::string_view remedy) {
  return FailedPreconditionError(
      "it is an overlay that may have a layer in the live tree of a Zenith mount ({}); {}", cause,
      remedy);
}

std::vector<std::string> ListLowerDirectories(std::string_view options) {
  std::vector<std::string> paths;
  for (const std::string_view option : SplitText(options, ',')) {
    if (!option.starts_with("lowerdir")) continue;
    for (const std::string_view path : SplitText(option.substr(option.find('=') + 1), ':'))
      paths.push_back(std::filesystem::path(UnescapeMountField(path)).lexically_normal());
  }
  return paths;
}

// Returns true if only root can enter one of the directories above `path`.
bool HasRootOnlyAncestor(const std::filesystem::path& path) {
  std::filesystem::path ancestor;
  for (const std::filesystem::path& name : path.parent_path()) {
    ancestor /= name;
    struct stat attributes = {};
    if (stat(ancestor.c_str(), &attributes) != 0) return false;
    const mode_t search_bits = attributes.st_gid == 0 ? S_IXOTH : S_IXOTH | S_IXGRP;
    if (attributes.st_uid == 0 && (attributes.st_mode & search_bits) == 0) return true;
  }
  return false;
}

bool HasLiveDirectory(const MountTable& table, const std::vector<std::string>& paths,
                      const DeviceRevisions& revisions) {
  return std::ranges::any_of(paths, [&](const std::string& path) {
    const MountInfo* lower = FindEnclosingMount(table, path);
    return lower != nullptr && revisions.contains(lower->device_number) &&
           GetLivePath(table, *lower) == lower->root &&
           !GetRelativePath(path, lower->mount_point + std::string(kRevisionsRoot));
  });
}

Status ProbeLowerDirectories(const MountInfo& overlay, const std::string& mount_point) {
  std::string path = fmt::format("{}/{}", overlay.mount_point, kOverlayProbeName);
  if (!mount_point.empty()) {
    const StatusOr<nlohmann::json> status = FetchMountStatus(mount_point);
    if (status.ok()) path += std::to_string(status->value("worker_pid", 0));
  }
  // The lookup also reaches unrelated layers, such as a hung NFS mount.
  constexpr Duration kProbeTimeout = std::chrono::seconds(10);
  const StatusOr<std::string> result =
      CallWithTimeout(kProbeTimeout, [&](const WaitReporter& report_wait) -> StatusOr<std::string> {
        report_wait("the overlay " + Quote(overlay.mount_point));
        struct stat attributes = {};
        // A mounted file has no layers to search, and neither has a directory that denies search.
        if (faccessat(AT_FDCWD, (overlay.mount_point + "/").c_str(), X_OK, AT_EACCESS) != 0 &&
            (errno == ENOTDIR || errno == EACCES)) {
          return "";
        }
        if (lstat(path.c_str(), &attributes) == 0 || errno == ENOENT) return "";
        if (errno == kOverlayProbeError) return "live";
        return ErrnoError(errno, "a lookup in its layers failed");
      });
  if (!result.ok())
    return MakeUnknownLayerError(GetMessage(result.status()), "repair its layers, or unmount it");
  return result->empty() ? OkStatus() : MakeLiveLayerError();
}

// Returns "" if the process has ended.
std::string ReadProcessEntry(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  return content.str();
}

// The directory against which a relative `argument` was resolved is unknown.
bool NamesMountPoint(const std::filesystem::path& argument, const std::string& mount_point) {
  std::string path = (argument / "").lexically_normal().parent_path();
  while (path.starts_with("../")) path.erase(0, 3);
  if (!path.starts_with('/')) return !path.empty() && mount_point.ends_with("/" + path);
  std::error_code error;
  return path == mount_point || std::filesystem::canonical(path, error) == mount_point;
}

// Returns true if `arguments` name a fuse-overlayfs mount, but none of the device of `overlay`.
bool NamesOnlyOtherOverlays(const std::vector<std::string_view>& arguments, const MountTable& table,
                            const MountInfo& overlay) {
  bool names_other_overlay = false;
  for (const MountInfo& mount : table) {
    if (mount.type != overlay.type) continue;
    for (const std::string_view argument : arguments) {
      if (!NamesMountPoint(argument, mount.mount_point)) continue;
      if (mount.device_number == overlay.device_number) return false;
      names_other_overlay = true;
    }
  }
  return names_other_overlay;
}

// Returns the layers of the fuse-overlayfs process that has the directory `process` in /proc and
// the mounts `table`, or nothing if it serves another mount than `overlay`. Fails if neither its
// arguments nor its descriptors identify a layer.
StatusOr<std::vector<std::string>> ListProcessLayers(const std::filesystem::path& process,
                                                     const MountTable& table,
                                                     const MountInfo& overlay) {
  std::vector<std::string> paths;
  std::error_code error;
  const std::string command_line = ReadProcessEntry(process / "cmdline");
  const std::vector<std::string_view> arguments = SplitText(command_line, '\0');
  if (NamesOnlyOtherOverlays(arguments, table, overlay)) return paths;
  std::optional<std::string> unresolved_path;
  for (std::string_view argument : arguments) {
    if (argument.starts_with("-o")) argument.remove_prefix(2);
    for (const std::string& path : ListLowerDirectories(argument)) {
      if (path.starts_with('/')) paths.push_back(std::filesystem::weakly_canonical(path, error));
      if (!path.starts_with('/') || error) unresolved_path = path;
    }
  }
  // It keeps its layers open, but only its owner can list them.
  bool has_read_descriptors = false;
  for (std::filesystem::directory_iterator file(process / "fd", error), end; file != end;
       file.increment(error)) {
    paths.push_back(std::filesystem::read_symlink(file->path(), error));
    has_read_descriptors |= !error;
  }
  if (!unresolved_path || has_read_descriptors) return paths;
  return MakeUnknownLayerError(
      fmt::format("user {} cannot resolve its layer {}", geteuid(), Quote(*unresolved_path)),
      "mount it with absolute paths that this user can resolve");
}

// fuse-overlayfs has no layers in the mount table, and answers the probe from its own cache.
// Another user's mount or process must not be able to fail a job's start.
Status CheckFuseOverlay(const MountInfo& overlay, const DeviceRevisions& revisions) {
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    // The owner of the directory would be root also for a set-user-ID program.
    const std::string status = ReadProcessEntry(process->path() / "status");
    const auto is_owner = [&](uid_t user_id) {
      return overlay.HasFileSystemOption(fmt::format("user_id={}", user_id)) &&
             status.find(fmt::format("\nUid:\t{}\t", user_id)) != std::string::npos;
    };
    if (!status.starts_with("Name:\tfuse-overlayfs\n") || (!is_owner(0) && !is_owner(geteuid())))
      continue;
    const MountTable table = ParseMountTable(ReadProcessEntry(process->path() / "mountinfo"));
    ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> layers,
                            ListProcessLayers(process->path(), table, overlay));
    if (HasLiveDirectory(table, layers, revisions)) return MakeLiveLayerError();
  }
  return OkStatus();
}

}  // namespace

Status CheckForLiveLayers(const MountTable& table, const MountInfo& mount, const Pins& pins,
                          const std::string& mount_point) {
  const bool is_fuse_overlay = mount.type == "fuse.fuse-overlayfs";
  if (mount.type != "overlay" && !is_fuse_overlay) return OkStatus();
  if (HasRootOnlyAncestor(mount.mount_point) || !OpenMount(table, mount).is_valid()) {
    return OkStatus();
  }
  const DeviceRevisions revisions = GetDeviceRevisions(table, pins);
  // Unlike the probe, the names also work with a daemon of version 0.3.0.
  if (HasLiveDirectory(table, ListLowerDirectories(mount.file_system_options), revisions))
    return MakeLiveLayerError();
  // The image of the caller's container was selected before the job.
  if (mount.mount_point == "/") return OkStatus();
  return is_fuse_overlay ? CheckFuseOverlay(mount, revisions)
                         : ProbeLowerDirectories(mount, mount_point);
}

}  // namespace zenith
