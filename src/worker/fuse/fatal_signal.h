#pragma once

#include <cstdint>

namespace zenith {

// True if the thread `thread_id` has a pending signal that will end its process. False if /proc
// does not show the thread. Needs no privileges, and does not wait for the thread.
bool HasFatalSignal(uint32_t thread_id);

// False if `thread_id` is 0, which stands for a caller outside the PID namespace.
bool HasExited(uint32_t thread_id);

}  // namespace zenith
