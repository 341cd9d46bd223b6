// An overlay keeps reading the live directories that it was mounted with, so no pin covers them.
#pragma once

#include <string>

#include "base/status.h"
#include "pin/pins.h"

namespace zenith {

// Fails if `mount` is an overlay through which a job with `pins` would read the live tree of
// `mount_point`, or of any mount if that is empty, or an overlay whose layers cannot be inspected.
// Those in the private directory of a container engine belong to its containers, and not to any
// job.
Status CheckForLiveLayers(const MountTable& table, const MountInfo& mount, const Pins& pins,
                          const std::string& mount_point);

}  // namespace zenith
