#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace zenith {

// Waits until the mount at `mount_point` has what it needs to pin a job to `revision`, which
// another node has selected. That takes up to a minute if this node's replica lags behind. Fails
// within seconds if the mount receives nothing from its sources.
Status WaitForRevision(const std::string& mount_point, uint64_t revision);

}  // namespace zenith
