#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

// Waits until the mount at `mount_point` has what it needs to pin a job to `revision`, which
// another node has selected. This node's replica may lag behind, or its proxy may be restarting.
Status WaitForRevision(const std::string& mount_point, uint64_t revision, MonotonicTime deadline);

}  // namespace zenith
