// Parses the calling process's mount table. Thread-safe.
//
// The files of this directory run with privileges, in zenith-launcher and in Slurm's daemon. They
// therefore use only the standard library, and report errors without Status.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace zenith {

// The directory of a Zenith file system that holds the tree of each revision.
inline constexpr std::string_view kRevisionsRoot = "/.zenith/revisions";
// The name of a thread while it mounts revisions. If no source answers, the mount daemon gives such
// a thread the directories that it needs without their content.
inline constexpr const char* kPinningThreadName = "zenith-pinning";
// A job's pin on a bind mount replaces that mount. It lies on a tmpfs whose source is this prefix
// and the replaced mount's `root`.
inline constexpr std::string_view kReplacedMountPrefix = "zenith-bind:";
// In a job, a mount of the job's revision that the administrator has made by number lies on a tmpfs
// with this source. Such a file lies on a second mount of itself instead.
inline constexpr std::string_view kNumberedMountMarker = "zenith-revision";
// In the pin of an autofs entry, `.zenith/revisions` lies on a tmpfs whose source is this prefix
// and the ID of the process that has made the pin. Every process of that job has it in its mount
// table.
inline constexpr std::string_view kJobMarkerPrefix = "zenith-job:";

// A line of /proc/self/mountinfo.
struct MountInfo {
  int id = 0;
  int parent_id = 0;
  dev_t device_number = 0;
  // The directory of the file system that is mounted: "/" unless it is a bind mount.
  std::string root;
  std::string mount_point;
  std::string mount_options;  // Those of this mount alone, such as "ro,noexec".
  std::string type;
  std::string source;
  std::string file_system_options;
  bool is_shared = false;        // Mounts on it propagate to other mounts.
  bool is_root_removed = false;  // `root` was removed or replaced after it was mounted.

  bool is_zenith() const { return type == "fuse.zenith"; }
  // `option` is a whole element of `file_system_options`, such as "direct" or "user_id=0".
  bool HasFileSystemOption(const std::string& option) const {
    return ("," + file_system_options + ",").find("," + option + ",") != std::string::npos;
  }
};

using MountTable = std::vector<MountInfo>;

// Returns the mounts of all types, or nullopt with errno set.
std::optional<MountTable> ReadMountTable();
// `text` is the content of a mountinfo file.
MountTable ParseMountTable(std::string_view text);

// These return null if `table` has no such mount.
const MountInfo* FindMountById(const MountTable& table, int id);
const MountInfo* FindMountOfDescriptor(const MountTable& table, int descriptor);
const MountInfo* FindWorkingDirectoryMount(const MountTable& table);
// Returns the last mount at `mount_point` that no other mount there covers.
const MountInfo* FindTopMount(const MountTable& table, std::string_view mount_point);
// Returns the top mount at `path`, or else at its nearest ancestor that is a mount point.
const MountInfo* FindEnclosingMount(const MountTable& table, std::string_view path);

// Returns the first mount of the same file system at the mount point of `mount`.
const MountInfo& FindBottomMount(const MountTable& table, const MountInfo& mount);

// Returns true if an automounter has made the mount at the mount point of `mount`.
bool IsAutomounted(const MountTable& table, const MountInfo& mount);

// Returns the source of the tmpfs on which the mounts at the mount point of `mount` lie, or "".
std::string_view GetMarker(const MountTable& table, const MountInfo& mount);

// Returns the path in the live tree that `mount` shows, or that it pins for a job. Returns nullopt
// for another file system, and for a revision which the administrator has mounted by number.
std::optional<std::string> GetLivePath(const MountTable& table, const MountInfo& mount);

// Returns `path` relative to `directory`, "." if they are equal, or nullopt if it is outside.
std::optional<std::string> GetRelativePath(std::string_view path, std::string_view directory);

// As in mountinfo and fstab, white space and backslashes become octal escapes.
std::string EscapeMountField(std::string_view text);
std::string UnescapeMountField(std::string_view field);

}  // namespace zenith
