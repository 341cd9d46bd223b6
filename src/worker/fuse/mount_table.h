// Finds Zenith mounts in the mount table of a process.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/status.h"

namespace zenith {

// A line of /proc/PID/mountinfo that describes a Zenith mount.
struct MountInfo {
  dev_t device_number;
  // The directory of the file system that is mounted: "/" unless it is a bind mount.
  std::string root;
  std::string mount_point;
};

// Returns the Zenith mounts of a process, bottom first. `process` is a PID or "self".
StatusOr<std::vector<MountInfo>> ListMounts(const std::string& process);

// Returns the topmost Zenith mount at the canonical path `mount_point`, or kNotFound.
StatusOr<MountInfo> FindMount(const std::string& mount_point);

}  // namespace zenith
