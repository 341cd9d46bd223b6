#pragma once

#include <string>

namespace zenith {

// True if the Zenith mount at `mount_point` is still connected although its processes were killed.
//
// That happens if the preload process was waiting for a page that an unanswered READ had locked. It
// cannot exit then, and holds /dev/fuse open until a forced unmount. Waits a few seconds at most.
bool IsMountAbandoned(const std::string& mount_point);

}  // namespace zenith
