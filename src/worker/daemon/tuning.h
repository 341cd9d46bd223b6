// The constants with which the supervisor and the broker keep a mount served.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::daemon_tuning {

using namespace std::chrono_literals;

// Between two starts after a failed start, or in a crash loop.
inline constexpr Duration kRestartDelay = 500ms;
// The supervisor gives up after this many failed starts in a row, which take at least 30 s.
inline constexpr int kMaxFailedStartCount = 60;
// After kCrashLoopCount daemons in a row have crashed within kEarlyCrashTime of their start, a
// replayed request is the likely cause, so the next daemon fails the pending requests.
inline constexpr Duration kEarlyCrashTime = 2s;
inline constexpr int kCrashLoopCount = 4;

// The broker waits this long before it replaces a dead supervisor. If the daemon dies too in that
// time, the mount was killed on purpose and is not restarted.
inline constexpr Duration kTakeoverDelay = 200ms;
// How long the daemon waits to be replaced after that, and the broker before it retries a failure.
inline constexpr Duration kTakeoverTimeout = 10s;
// More than the daemon's threads that use the broker, so that a stalled disk delays no other
// request.
inline constexpr int kMaxBrokerThreads = 64;

}  // namespace zenith::daemon_tuning
