#pragma once

#include "base/status.h"
#include "pin/pins.h"

namespace zenith {

// MountRevisions stops the propagation of mounts on each file system that holds a mount point. Call
// this before it, in the new namespace. The directories that exist beside the path to a mount point
// are bound onto themselves, and so keep propagating. In return, rename and link fail between them
// with EXDEV.
Status ShareSiblingDirectories(const Pins& pins);

}  // namespace zenith
