// Finds the Zenith mounts and their bind mounts that /etc/fstab and the autofs maps configure.
#pragma once

#include <map>
#include <set>
#include <string>

#include "pin/mount_info.h"

namespace zenith {

struct Automounts {
  std::set<std::string> mount_points;  // Of Zenith file systems.
  // The entries to mount before a job is pinned, each with a path in a Zenith mount that requires
  // it: a bind entry with its source, and all entries of a map to which a publish can add a bind.
  std::set<std::pair<std::string, std::string>> bind_sources;
  // The entries of /etc/fstab that are not for ordinary users to mount.
  std::set<std::string> fstab_mount_points;
  // Those of them that have `noauto` and no automount, and so need not be mounted.
  std::set<std::string> optional_mount_points;
  // The indirect autofs directories whose later mounts a job must not receive, each with all its
  // mount points.
  std::map<std::string, std::set<std::string>> exclusive_directories;
  // The other indirect autofs directories, each with the mount points that its map names.
  std::map<std::string, std::set<std::string>> mixed_directories;
};

// Reads /etc/fstab and the map files of the autofs mounts in `table`. The keys of a wildcard entry
// are those for which the file in its `config` or `trust` option, or the source of its bind
// mount, exists. Listing those sources mounts their file system.
Automounts ListAutomounts(const MountTable& table);

// Returns true if a mount at the canonical `mount_point` would arrive in running jobs unpinned: it
// is an autofs entry, and ListAutomounts omits it while it is not mounted.
bool IsUnlistedAutomount(const MountTable& table, const std::string& mount_point);

}  // namespace zenith
