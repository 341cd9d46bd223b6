// Finds the Zenith mounts that autofs or systemd makes on demand.
#pragma once

#include <map>
#include <set>
#include <string>

#include "pin/mount_info.h"

namespace zenith {

struct Automounts {
  std::set<std::string> mount_points;
  // The indirect autofs directories that can hold nothing else, each with its mount points.
  std::map<std::string, std::set<std::string>> exclusive_directories;
};

// Reads /etc/fstab and the map files of the autofs mounts in `table`. The keys of a wildcard entry
// are those for which the file in its `config` or `trust` option exists.
Automounts ListAutomounts(const MountTable& table);

}  // namespace zenith
