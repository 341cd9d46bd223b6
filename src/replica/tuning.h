// The constants of serving, syncing, repairing and collecting a repository that trade speed, memory
// and time against each other.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::replica_tuning {

using namespace std::chrono_literals;

// Serving.

// Threads that read and verify objects. Most of them wait for the disk.
inline constexpr int kObjectThreadCount = 32;
// A file whose inode is unchanged is not hashed again for this long.
inline constexpr Duration kVerificationLifetime = 1min;

// Syncing. journal/replica-sync.md has the measurements.

// Small objects need many requests to hide the round trip. With as many for full packs, each
// connection gets so little of the link that the last ones take seconds.
inline constexpr uint64_t kBytesInFlightPerRequest = 768 * kKiB;
// The backoff after a failed poll or sync. A publish waits for this replica, so an upstream that is
// back must be noticed soon. A sync costs more to repeat than a poll.
inline constexpr Duration kFirstUpstreamRetryDelay = 50ms;
inline constexpr Duration kMaxPollRetryDelay = 500ms;
inline constexpr Duration kMaxSyncRetryDelay = 5s;
// Between two attempts to prove that an ignored revocation is confirmed.
inline constexpr Duration kRevocationCheckInterval = 1s;
// How soon a replica follows a change of the published replicas.
inline constexpr Duration kUpstreamUpdateInterval = 250ms;

// A copy of uploads has a fraction of a sync's parallel requests, because each that shares the link
// delays the syncs of other publishes. journal/upload-copies.md has the measurements.
inline constexpr int kSyncRequestsPerCopyRequest = 8;
// Shows the origin that the replica is alive.
inline constexpr Duration kMaxCopyRequestWait = 1s;
// The references of catalogs that await their commit. journal/origin-at-scale.md has the gain.
inline constexpr uint64_t kCachedReferenceBytes = 256 * kMiB;

// Timeouts of requests to other servers.

// For connecting, and for the response after the wait of a long poll.
inline constexpr std::chrono::milliseconds kPollResponseTimeout{3'000};
inline constexpr std::chrono::milliseconds kStatusConnectTimeout{3'000};
// A reader waits for the repair, and has other replicas to turn to.
inline constexpr std::chrono::milliseconds kRepairConnectTimeout{2'000};
inline constexpr std::chrono::milliseconds kRepairStallTimeout{3'000};
// For how long repairs ask a source last after it has timed out.
inline constexpr Duration kSourceDemotionTime = 1min;

// Repairing and scrubbing.

// Per kAbsencePeriod, the sources are asked at most once for each absent object, and for no further
// unknown object once kMaxAbsentObjectsPerPeriod were absent.
inline constexpr Duration kAbsencePeriod = 2s;
inline constexpr size_t kMaxAbsentObjectsPerPeriod = 32;
// How long the first check may delay a server's start.
inline constexpr Duration kStartupCheckTimeout = 5s;
// The scrubber's period, which is also the first delay before it retries a failed repair.
inline constexpr Duration kScrubTickInterval = 1s;
inline constexpr Duration kMaxRepairRetryDelay = 1min;
// Commits and requests look for changed files themselves, so this only bounds an idle node's delay.
inline constexpr Duration kDetectionInterval = 15s;
// Anybody can request absent objects, so the resulting checks take 1% of the time at most.
inline constexpr int kCheckPauseFactor = 100;
// Finding out which corrupt objects are garbage takes a quarter of the time at most.
inline constexpr int kClassificationPauseFactor = 4;

// Threads that walk trees. Each holds catalogs in memory.

// Leaves the disk to readers.
inline constexpr int kScrubThreadCount = 2;
// Leaves cores to publishers and readers.
inline constexpr int kMaxMarkThreadCount = 8;
// `zenith check` keeps a disk's queue full.
inline constexpr int kCheckDirectoryThreadCount = 16;

// Mirroring traces.

// Hides the round trips of small bundles.
inline constexpr int kParallelBundleRequestCount = 16;
// A new trace index waits for the sync of the revision whose packs it names.
inline constexpr Duration kRevisionCheckInterval = 50ms;
inline constexpr Duration kMaxRevisionWait = 10s;
// A replaced bundle is kept far longer than any cache or worker keeps an index, within this size.
inline constexpr Duration kSupersededBundleLifetime = 1h;
inline constexpr uint64_t kMaxSupersededBundleBytes = 512 * kMiB;

// The first copy of an origin, from all replicas.

// A source that stalls holds up its share of the requests for this long, once per retry delay.
inline constexpr Duration kStripedFetchTimeout = 5s;
inline constexpr Duration kStripedSourceRetryDelay = 1min;

// Bounds the delay of a change that names more stored content than can be hashed in this time. It
// is below the origin's bound, because the changes that follow wait too.
inline constexpr Duration kDecayDetectionTimeout = std::chrono::seconds(2);
inline constexpr int kDecayDetectionThreadCount = 8;

}  // namespace zenith::replica_tuning
