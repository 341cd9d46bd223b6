// The publisher's constants that trade speed, memory and stored bytes against each other, in the
// order of its pipeline.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::publish_tuning {

using namespace std::chrono_literals;

// The symlinks that one path may pass, as in Linux.
inline constexpr int kMaxSymlinkCount = 40;

// Reading the source.

// A publish walks its source more than once. This many entries, about 64 MiB, are read only once.
inline constexpr uint64_t kMaxCachedEntryCount = 1 << 19;
// Threads of a walk that precedes the upload. They wait for the source's file system.
inline constexpr int kSourceWalkThreadCount = 16;
// The layers of an image are unpacked in parallel.
inline constexpr int kMaxUnpackThreadCount = 16;
// A larger file is split at multiples of this size, so that many threads chunk it.
inline constexpr uint64_t kSegmentBytes = 8 * kMiB;
// Reading runs ahead by one segment per thread, within these limits.
inline constexpr uint64_t kMaxReadAheadBytes = 128 * kMiB;
inline constexpr size_t kMaxUnreadBatchCount = 4;
// A batch of small files is one task, and one query to the origin.
inline constexpr uint64_t kReadBatchBytes = 4 * kMiB;
inline constexpr size_t kMaxBatchItemCount = 1024;
// An unread batch keeps the directories of its files open.
inline constexpr int kMaxBatchDirectoryCount = 32;
// The memory of an item without its content.
inline constexpr uint64_t kItemOverheadBytes = 1024;

// Reading from a repository. The block count bounds the pending fetches and the queued decode
// tasks, so that a fetch callback never blocks.
inline constexpr uint64_t kStreamWindowBytes = 64 * kMiB;
inline constexpr size_t kMaxStreamWindowBlockCount = 1024;
inline constexpr int kMaxDecoderThreadCount = 8;
// Hides the round trips of the packs that a repack downloads.
inline constexpr int kDownloadThreadCount = 16;
// Blocks of one pack share a request unless more than this lies between them.
inline constexpr uint64_t kMaxDownloadGapBytes = 128 * kKiB;

// Deduplicating and packing.

// The content whose reuse is decided together, and which stays in memory until then.
inline constexpr uint64_t kDeduplicationWindowBytes = 64 * kMiB;
// A block or pack of which the publish uses at least this fraction is always reused.
inline constexpr double kSufficientBlockUtilization = 0.5;
inline constexpr double kSufficientPackUtilization = 0.6;
// A pack of which it uses less is abandoned first. See ReuseOptions for the budgets.
inline constexpr double kSparsePackUtilization = 0.125;
// Converts the stored size of a pack to the size of its content.
inline constexpr uint64_t kTypicalCompressionRatio = 3;
// A piece that was written within this many blocks is reused, since a new copy would be as near.
inline constexpr uint64_t kNearBlockCount = 8;
// Just below the load limit of a hash table with 2^20 slots, which takes 65 MiB.
inline constexpr size_t kPiecesPerGeneration = 900'000;
// Keeps each thread busy while the oldest block is still being compressed.
inline constexpr size_t kCompressingBlocksPerThread = 8;
// Skipped content of kGapBlockCount blocks ends the open block if that has 1/kMinBlockDivisor of
// its normal size, and the open pack if that has 1/kMinPackDivisor of its normal size.
inline constexpr uint64_t kGapBlockCount = 2;
inline constexpr uint64_t kMinBlockDivisor = 8;
inline constexpr uint64_t kMinPackDivisor = 4;
// About 50 MiB of memory. Beyond it, a pack that fills slowly is ended early.
inline constexpr uint64_t kMaxPendingWeight = 150'000;
// Further draft catalogs go to a temporary file.
inline constexpr uint64_t kMaxDraftMemoryBytes = 32 * kMiB;

// Requests to the origin.

// Each connection sends one batch of objects per round trip. Memory holds those and the queued
// ones.
inline constexpr int kUploadConnectionCount = 16;
inline constexpr size_t kMaxQueuedUploadCount = 4;
inline constexpr uint64_t kUploadBatchBytes = 3 * kMiB;
inline constexpr size_t kMaxUploadBatchObjectCount = 256;
// The default wait for the replicas is this plus the time that the publish has taken so far.
inline constexpr Duration kBaseConfirmTimeout = 30s;
inline constexpr Duration kConfirmationPollDelay = 100ms;
// An origin that has never answered is more likely a wrong URL than one that restarts.
inline constexpr Duration kFirstContactTimeout = 5s;
// A busy origin may be slow to respond. An abort is optional, since the origin expires sessions.
inline constexpr std::chrono::milliseconds kOriginStallTimeout{60'000};
inline constexpr std::chrono::milliseconds kAbortTimeout{2'000};
// With several origin URLs, a command polls the status of each. After the first that accepts
// publishes, it waits only briefly for the others, unless that one may have been replaced.
inline constexpr Duration kOriginStatusInterval = 500ms;
inline constexpr std::chrono::milliseconds kOriginStatusTimeout{3'000};
inline constexpr Duration kLateOriginStatusTimeout = 200ms;
// The backoff while the origin is unavailable.
inline constexpr std::chrono::milliseconds kFirstOriginRetryDelay{10};
inline constexpr std::chrono::milliseconds kMaxOriginRetryDelay{500};

// Waiting until servers have the new revision.

// Each request occupies a thread.
inline constexpr int kMaxArrivalRequestCount = 256;
inline constexpr Duration kArrivalPollInterval = 200ms;
// The timeout of a request is the remaining time of the wait, within these bounds.
inline constexpr Duration kMinArrivalRequestTimeout = 1s;
inline constexpr Duration kMaxArrivalRequestTimeout = 5s;

// The search for symlinks that a removal would break.

// The empty directories that are searched for a file: in a tree that a change replaces, and behind
// each link. The origin follows other publishers' links while it holds its commit lock.
inline constexpr uint64_t kMaxReplacedEmptyDirectoryCount = 10'000'000;
inline constexpr uint64_t kMaxLinkedEmptyDirectoryCount = 10'000;
// No directory of releases has more names, and listing a larger one would make `rm` slow.
inline constexpr uint64_t kMaxSearchedNameCount = 100'000;
// The limit on the entries of all directories that SearchChild enters. Each link may load a
// catalog.
inline constexpr uint64_t kMaxViewEntryCount = 1'000;
// The limit on the entries that FindLinkWithLostTarget reads for a copy or rollback, which may
// write billions at no cost to its publisher. The origin holds its commit lock meanwhile.
inline constexpr uint64_t kMaxCopiedLinkSearchEntryCount = 5'000'000;
// For each level that SearchTopLevels reads. Each directory may be a catalog to download.
inline constexpr size_t kMaxLevelDirectoryCount = 256;
inline constexpr uint64_t kMaxLevelNameCount = 2'000;  // Of one directory.
// Below the depth of the removed path, SearchTopLevels starts no level after this many directories.
inline constexpr size_t kMaxSearchedDirectoryCount = 1'000;
// Hides the round trips of one level's catalogs.
inline constexpr int kListingThreadCount = 32;

// Start packs.

// Sources of up to this many blocks have too little to gain for the time that loading traces or
// predecessors takes.
inline constexpr uint64_t kMinSourceBlockCount = 4;
// Further releases get no start packs once their traces take this much memory.
inline constexpr uint64_t kMaxModelMemoryBytes = 256 * kMiB;
// Threads that load profiles and that map traces. Both wait for downloads.
inline constexpr int kProfileThreadCount = 8;
inline constexpr int kMappingThreadCount = 16;
// At the cost of a second copy, start packs could save a trace that reads more than this fraction
// of the release at most a third of its bytes.
inline constexpr double kMaxReadFraction = 2.0 / 3;
// A piece of which its traces read this fraction on average stays whole, and is stored only once.
inline constexpr double kDenseFraction = 0.8;
// The budget for all fragments, as a fraction of the release.
inline constexpr double kMaxTracedFraction = 2.0 / 3;
// The budget for parts of pieces, as a fraction of the release or at least in packs. They are
// stored twice, and a reader of the whole file fetches them twice.
inline constexpr double kMaxCopiedFraction = 0.2;
inline constexpr double kMinCopiedPackCount = 4;
// About 200 MB of memory.
inline constexpr size_t kMaxFragmentCount = 400'000;
// What a further container costs a job, in bytes of content: a request and, for a block, a
// reference in the catalogs and worse compression.
inline constexpr int64_t kPackOverheadBytes = 256 * kKiB;
inline constexpr int64_t kBlockOverheadBytes = 8 * kKiB;
// Content compresses better in file order, so the reading order holds only between windows of this
// many blocks. A worker requests at least that much at once.
inline constexpr uint64_t kReadOrderWindowBlockCount = 16;
// The content of one file is replaced together, so its blocks can be larger.
inline constexpr uint64_t kSingleFileBlockFactor = 2;

// Bytes that may be stored again per byte of new traced content. A worker that has the predecessor
// cached pays for them.
inline constexpr double kRewriteRatio = 0.2;
// The fraction of a release that one publish may move out of sparse blocks and packs.
inline constexpr double kMaxMovedFraction = 0.25;
// The fraction of a container that traces read: below the first it is sparse, and from the second
// on it is kept.
inline constexpr double kSparseUtilization = 0.5;
inline constexpr double kSufficientUtilization = 0.85;
// Thresholds for the bytes that traces fetch from the kept containers, relative to a new layout.
inline constexpr double kToleratedRatio = 1.1;  // Up to this, nothing moves.
inline constexpr double kSparseRatio = 1.75;  // Above this, sparse containers may use the reserve.
// Above this, the blocks of sparse packs are copied instead of rewritten. That keeps their unread
// bytes, so in a series of releases it would upload a third more.
inline constexpr double kMinBlockCopyRatio = 1.5;
// The bytes that all kept blocks may then add to a cold start.
inline constexpr double kMaxCopiedBlockOverhead = 0.07;
// Each release adds small packs, and each pack costs a request. Above the first multiple of the
// requests of a new layout, the smallest packs are merged until the second holds.
inline constexpr double kMaxRequestRatio = 2;
inline constexpr double kMergedRequestRatio = 1.25;

// Deltas. journal/deltas.md has the measurements behind these.

// The traced content of one release that is compared with its predecessor. Its matches take at most
// about 200 MB of memory.
inline constexpr uint64_t kMaxDeltaBytes = 4 * kGiB;
// A fragment is compared with the predecessor's bytes around its scaled offset. The margin grows
// with the change of the file's size.
inline constexpr uint64_t kMinMatchMarginBytes = 128 * kKiB;
inline constexpr uint64_t kMaxMatchMarginBytes = 4 * kMiB;
// A fragment keeps its longest matches. Each costs a worker about 200 bytes of memory.
inline constexpr size_t kMinMatchCount = 3;
inline constexpr uint64_t kBytesPerMatch = 2 * kKiB;
// The bytes that matches may add to the blocks and to the packs of a cold start.
inline constexpr double kMaxMatchBlockOverhead = 0.04;
inline constexpr double kMaxMatchPackOverhead = 0.25;
// The unused bytes that the matches of untraced files may add to the blocks of a deduplication
// window, and the fraction of one block that must stay in use.
inline constexpr double kMaxUntracedMatchOverhead = 0.04;
inline constexpr double kMinMatchedBlockUtilization = 0.75;
// A batch with this many changed pieces is compared only if one piece of a sample is similar.
inline constexpr size_t kMinSampledTargetCount = 24;
inline constexpr size_t kSampleTargetCount = 4;
// Each reader thread holds this much of the predecessors, and one more file's part.
inline constexpr uint64_t kMaxBaseBufferBytes = 8 * kMiB;
inline constexpr int kBaseDownloadThreadCount = 12;  // For each reader thread.
// A larger directory is not searched for another version of a name.
inline constexpr uint64_t kMaxSiblingCount = 10'000;
// A block of literals serves many files, and a reader of one of them fetches all of it.
inline constexpr uint64_t kLiteralBlockDivisor = 4;
// Removing the matches in one block can make another block sparse.
inline constexpr int kMaxMatchRemovalRounds = 8;

// Compaction.

// A tree is compacted if its packs hold more than the first multiple of its content, until the
// second holds.
inline constexpr double kCompactionRatio = 1.35;
inline constexpr double kCompactedRatio = 1.15;
// A pack of which the tree uses this fraction stays, and such a block is copied unchanged.
inline constexpr double kCompactUtilization = 0.85;
// About 250 GB of content, and 1 GB of memory.
inline constexpr size_t kMaxCompactedBlockCount = 2'000'000;
// The entries outside the tree that are searched for other users of its packs. About 100 MB.
inline constexpr uint64_t kMaxOtherEntryCount = 2'000'000;

}  // namespace zenith::publish_tuning
