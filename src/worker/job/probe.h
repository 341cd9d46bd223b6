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
  // Since a replica last answered, and since the origin vouched for the revision. 0 is no limit.
  Duration max_age = Duration::zero();
};

// Checks that a mount is fit to run jobs, and returns a summary. The checks run in a child
// process, so this returns within the timeout even if the mount hangs. The process must have one
// thread.
StatusOr<std::string> ProbeMount(const ProbeOptions& options);

}  // namespace zenith
