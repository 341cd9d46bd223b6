#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

struct ProbeOptions {
  std::string mount_point;
  std::vector<std::string> paths;  // Files to read, relative to the mount point.
  Duration timeout = std::chrono::seconds(10);
  Duration max_age =
      Duration::zero();  // Since a replica last confirmed the revision; 0 is no limit.
};

// Checks that a mount is fit to run jobs, and returns its revision. The checks run in a child
// process, so this returns within the timeout even if the mount hangs. The process must have one
// thread.
StatusOr<uint64_t> ProbeMount(const ProbeOptions& options);

}  // namespace zenith
