// The process that fills the kernel's caches by using the mount as a job would. See Preloader.
#pragma once

#include <chrono>

namespace zenith {

// The process closes its descriptor of the mount after this long without a message.
inline constexpr std::chrono::milliseconds kPreloadIdleTimeout{200};

// Executes the PreloadMessages from `socket` until its peer closes it. Async-signal-safe.
void RunPreloadProcess(int socket);

}  // namespace zenith
