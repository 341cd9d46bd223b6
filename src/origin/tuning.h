// The origin's constants that trade speed, memory and time against each other.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::origin_tuning {

using namespace std::chrono_literals;

// Most threads that serve publishers wait for the disk or the replicas.
inline constexpr int kPublishThreadCount = 128;

// Verifying a publish.

// The files of a catalog are verified in parallel, in batches of about this size.
inline constexpr uint64_t kVerificationBatchBytes = 8 * kMiB;
// A large file is loaded in windows of this much block content.
inline constexpr uint64_t kVerificationWindowBytes = 8 * kMiB;
// Loading and hashing extents takes about three times as long as hashing the whole file, which
// cannot be parallelized.
inline constexpr int kLargeFileThreadCount = 4;
inline constexpr uint64_t kMinParallelFileBytes = 16 * kMiB;
// Bounds the delay of a change that names more stored content than can be hashed in this time.
inline constexpr Duration kDecayDetectionTimeout = 10s;
inline constexpr int kDecayDetectionThreadCount = 8;
// A commit checks a smaller publish under the lock, within some milliseconds.
inline constexpr size_t kMinPrecheckedObjectCount = 512;

// The content index.

// Entries that one write adds to the index, after verification and in a compaction.
inline constexpr size_t kMaxBufferedEntryCount = 4096;
inline constexpr size_t kCopyBatchEntryCount = 4096;
// A compaction caches whether this many packs exist, to save a stat call per entry.
inline constexpr size_t kPresenceCacheObjectCount = 4096;
// The buffers for scanning the log and for streaming a sorted run.
inline constexpr size_t kLogScanBufferBytes = kMiB;
inline constexpr size_t kRunBufferPairCount = 16384;
// A rebuild indexes this many catalogs at once, out of the next ones at each level of its walk.
inline constexpr int kMaxIndexThreadCount = 8;
inline constexpr size_t kIndexLookaheadCount = 32;
// Fewer levels per merge would rewrite each pair more often; more would slow lookups down.
inline constexpr size_t kMinMergeLevelCount = 3;

// Replication.

// How long a commit waits for a quorum to reserve more revision numbers.
inline constexpr Duration kEpochExtensionTimeout = 3000ms;
// How often the origin checks whether a new timestamp is due.
inline constexpr std::chrono::milliseconds kTimestampIssueInterval{1'000};
// A crash of the origin delays the expiry of revisions by up to this long, besides the downtime.
inline constexpr std::chrono::milliseconds kHeadAgeStoreInterval{60'000};
inline constexpr Duration kStandbyGcInterval = 24h;

// Copying uploads to the replicas. journal/upload-copies.md has the measurements.

// A smaller publish delays the next one's confirmation by at most 0.2 s at 100 Mbit/s, and saves
// the round trips.
inline constexpr uint64_t kMinCopiedPublishBytes = 2 * kMiB;
// The link is idle for a round trip after each batch.
inline constexpr uint64_t kCopyBatchBytes = 256 * kMiB;
// A replica answers within a second. How long a commit waits for replicas that do not.
inline constexpr std::chrono::milliseconds kCopyRequestTimeout{5'000};
inline constexpr Duration kFirstCopyRetryDelay = 250ms;
inline constexpr Duration kMaxCopyRetryDelay = 30s;

// Learning traces.

// Bounds the delay between a commit and the inheritance of its traces.
inline constexpr Duration kHeadCheckInterval = 50ms;
// Smaller bundles, of about 5,000 steps in all, are inherited before a replica has their revision.
inline constexpr uint64_t kMinProvisionalBundleBytes = 64 * kKiB;
// Of one commit. Each delays its inheritance.
inline constexpr size_t kMaxProvisionalPushes = 4;
// At most this many larger bundles wait to be sampled ahead of a search for a predecessor.
inline constexpr size_t kMaxPreparedBundles = 1024;
// Rebuilding bundles and saving histories cost far more than a report, so both are batched.
inline constexpr Duration kMinFlushInterval = 250ms;
inline constexpr Duration kMinSaveInterval = 2s;
// Expiry runs ten times per trace lifetime, and at least this often.
inline constexpr Duration kMaxExpiryInterval = 10min;
// Each commit trims the catalog cache to this size, which evicts the catalogs of unused releases.
inline constexpr uint64_t kRetainedCatalogBytes = 8 * kMiB;
// Applies separately to the cached histories and to the changed ones.
inline constexpr uint64_t kMaxHistoryBytes = 32 * kMiB;
// Every replica stores all bundles.
inline constexpr uint64_t kMaxTotalBundleBytes = 4 * kGiB;
// Leaves cores to publishes.
inline constexpr int kBundleThreadCount = 4;
inline constexpr int kMaxMappingThreadCount = 8;
// Fractions of the lifetime: a removed directory can still be a predecessor for a thirtieth, and a
// release that has had no report for a tenth is evicted before one with a single, recent report.
inline constexpr int64_t kRemovalPeriodsPerLifetime = 30;
inline constexpr int64_t kIdlePeriodsPerLifetime = 10;
// What late inheritance remembers: the creation revisions of directories, and the latest commits.
inline constexpr size_t kMaxNewDirectories = 1024;
inline constexpr size_t kMaxRecentCommits = 16;
// Sites fetch what a successor inherits, so only the newest ones get traces after their publish.
inline constexpr int kMaxLateSuccessors = 2;
// A job that reports a revision this long after its replacement has chosen that revision.
inline constexpr std::chrono::minutes kMaxReportDelay{5};

}  // namespace zenith::origin_tuning
