// The constants of reading FUSE requests and of keeping those that wait. journal/fuse-requests.md
// has the measurements.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::fuse_tuning {

using namespace std::chrono_literals;

// Bounds the readers on a machine with more cores, since all read one queue in the kernel.
inline constexpr int kMaxActiveReaderCount = 8;
// The bound for the lookups and listings of the preload process. They are too short to pay for
// waking a further reader (journal/preloaded-names.md).
inline constexpr int kMaxPreloadReaderCount = 2;
// Another reader starts once a reader has found this many requests of other threads queued in a
// row.
inline constexpr int kBacklogRequestCount = 4;

// The running tasks of one user in a TaskPool. Attempts use CPU time, so the core count limits them
// too. The other kinds mostly wait.
inline constexpr int kMaxAttemptTasks = 6;
inline constexpr int kMaxNetworkControlTasks = 6;
inline constexpr int kMaxRevisionSearchTasks = 4;
inline constexpr int kMaxLocalControlTasks = 2;
inline constexpr int kMaxInvalidationTasks = 2;

// How often waiting requests are inspected. It bounds how long a killed process stays.
inline constexpr Duration kMonitorInterval = 200ms;
// Between the attempts of a pinned job's request during an outage.
inline constexpr Duration kRetryInterval = 1s;
// After corrupt replies, reads of the live tree are repeated for this long, or for a shorter
// --timeout. Then they fail at once, until no read has failed that way for kCorruptionLifetime.
inline constexpr Duration kMaxCorruptionRetryTime = 20s;
inline constexpr Duration kCorruptionLifetime = 1min;
// After this time, a job that is being pinned gets a provisional reply instead of waiting on.
inline constexpr Duration kUrgentWaitTime = 2s;
// A request that has waited this long is reported to the health check.
inline constexpr Duration kLongWaitTime = 20s;
// Bounds the reads of /proc for one sample of the slow jobs.
inline constexpr size_t kMaxSampledThreadCount = 256;
// A request fails this long before the kernel's timeout would abort the mount. The margin covers
// its time in the kernel's queue, and a late monitor.
inline constexpr uint64_t kTimeoutMarginSeconds = 5;

}  // namespace zenith::fuse_tuning
