#pragma once

#include <cstdint>

namespace zenith {

// True if the caller's user namespace maps only one user ID, as after `unshare --map-root-user`.
bool IsSingleUserNamespace();

// Returns the ID that the one user of such a namespace has outside it, or else the caller's.
uint64_t GetOuterUserId();

}  // namespace zenith
