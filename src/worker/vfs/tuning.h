// The constants of switches and of the kernel's caches. journal/walk-restart.md has the
// measurements of path walks.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::vfs_tuning {

using namespace std::chrono_literals;

// Switches.

// Each thread waits for one catalog of the next revision at a time.
inline constexpr int kMaxCatalogFetchThreads = 16;
// A switch that has waited this long for other threads fails, and is retried.
inline constexpr Duration kSwitchWaitTimeout = 30s;
// The resolution of a switch's waits for other threads, during which caching may be suspended.
inline constexpr Duration kSwitchPollInterval = 1ms;
// A lookup compares its entry with this many past revisions. In older ones, it counts as changed.
inline constexpr uint32_t kMaxComparedRevisionCount = 16;
// WalkMonitor's interval grows with the time since the switch. Most threads are found idle by the
// first sample, and each sample reads /proc for every remaining thread.
inline constexpr Duration kMinSampleInterval = 5ms;
inline constexpr Duration kMaxSampleInterval = 5s;
// Requests cost CPU time, so each of a walk's first replies restarts the measurement of that time.
// Without this limit, a thread that sends requests in a loop would never be seen to leave its walk.
inline constexpr uint32_t kMaxUnmeasuredReplyCount = 256;
// How long the DirectoryGate holds requests before it opens again without a switch.
inline constexpr Duration kDirectoryGateTimeout = 2s;
// A changed directory with more names is assumed to have gained a subdirectory.
inline constexpr uint64_t kMaxComparedNameCount = 256;
// How long ReplyBarrier lets threads store their replies if it cannot observe them.
inline constexpr Duration kAnonymousStoreTime = 200ms;
// An offset has 16 bits of the switch at which its directory last changed. At this interval of
// switches all directories count as changed, so that two recent versions never have the same bits.
inline constexpr uint32_t kListingRenewalSwitchCount = 1 << 15;

// Open files.

// A file that is open on the live tree is searched in this many past live revisions.
inline constexpr uint32_t kMaxPastLiveRevisionCount = 64;
// The revisions for which one request loads catalogs or blocks at the same time.
inline constexpr size_t kMaxPendingRevisionCount = 64;

// A direct read that waits for the disk cache's backlog checks it this often.
inline constexpr Duration kCacheWriteRetryDelay = 10ms;

// The kernel's caches.

// The lifetime of a negative dentry on a kernel that cannot invalidate it. A switch waits this
// long.
inline constexpr std::chrono::seconds kNegativeTimeout = 1s;
// A listing that misses a shard loads one name ahead for this much of the catalogs' memory.
inline constexpr uint64_t kCatalogBytesPerRequestedName = kKiB;
// A listing creates no inodes beyond this many. A lookup and a replay still do.
inline constexpr size_t kMaxNodeCountForListings = 500'000;
// Inodes in use survive a drop, so without growth the next drop waits this long.
inline constexpr Duration kPeriodicDropInterval = 30s;
// A walk adds up to 50 MB of inodes per second, so a check per second would notice it too late.
inline constexpr uint32_t kRequestsPerInodeCheck = 64;
// The longest wait of one lookup for a drop, which may in turn wait for a lock that the lookup
// holds.
inline constexpr Duration kMaxDropWaitTime = 2s;
// Each file that is held open during a drop costs a descriptor and its path.
inline constexpr size_t kMaxHeldFileCount = 500'000;
// A held file keeps its pinned tree in the kernel, so a tree with fewer cached pages is dropped.
inline constexpr uint64_t kMinTreePageCount = 16;
// For opening all files to hold. Their paths are normally cached, but may wait for the network.
inline constexpr Duration kHoldOpenTimeout = 60s;

}  // namespace zenith::vfs_tuning
