// The constants that trade a job's start time against bytes. journal/prefetch-pipeline.md has the
// measurements. Sizes are in bytes of content; content/memory_budget.h has the memory windows.

#pragma once

#include "base/text.h"
#include "worker/prefetch/waste_budget.h"

namespace zenith {

// The executor.

// A slice is fetched and stored as a whole.
inline constexpr uint64_t kMinSliceBytes = 512 * kKiB;
inline constexpr uint64_t kMaxSliceBytes = 8 * kMiB;
// Bounds the LAN bytes of a slice for the page cache if content is incompressible.
inline constexpr uint64_t kMaxSliceStoredBytes = 3 * kMiB;
// The part of a slice's LAN bytes that its checkpoints prove while the job has its full lookahead.
// Below 1 / (1 + waste_ratio), the lookahead would shrink. See journal/proven-use.md.
inline constexpr uint64_t kSteadyProvenPercent = 55;
// With a lookahead of this multiple of WasteBudget::Limits::initial_bytes, slices prove the lower
// part below, and only on average; see ProofQuota. A missing proof shows only one lookahead later,
// so a lower part or a larger surplus could exhaust the budget.
inline constexpr uint64_t kLongLookaheadFactor = 2;
inline constexpr uint64_t kLongLookaheadProvenPercent = 50;
inline constexpr uint64_t kMaxSurplusProvenBytes = 16 * kMiB;
// A read advances the job's position by at most this multiple of what it confirms. A block that a
// later slice shares, or that an urgent slice holds, would otherwise hide the whole lookahead.
inline constexpr uint64_t kMaxAdvancePerConfirmedByte = 2;
// A slice may overdraw its budget by this fraction of WasteBudget::Limits::initial_bytes.
inline constexpr uint64_t kInitialBytesPerOverdraft = 16;
// For guesses and urgent streams, whose blocks are needed soon.
inline constexpr uint64_t kMaxUrgentSliceBytes = 3 * kMiB;
// The LAN bytes by which a slice may overdraw kNearbyLimits.
inline constexpr uint64_t kMaxUrgentOverdraftBytes = kMiB;
// The cost of a step whose content is cached. It bounds the names that false traces look up.
inline constexpr uint64_t kStepCostBytes = 256;
// Software compresses about three to one, so this makes a cost equal the size of typical content.
inline constexpr uint64_t kCostPerFetchedByte = 3;
// On a slow link, each wasted byte delays the job.
inline constexpr uint64_t kSlowLinkLookaheadBytes = 8 * kMiB;

// Replay. A job wastes at most 57 MiB on the LAN, plus as much as it uses.

// For the surroundings of a miss.
inline constexpr WasteBudget::Limits kNearbyLimits{.initial_bytes = 168 * kMiB,
                                                   .waste_ratio = 0.95};
// For the order of a trace. It leaves the rest of the budget to the surroundings of misses. A lower
// ratio stalls a job that uses only a part of its traces; see journal/unseen-jobs.md.
inline constexpr WasteBudget::Limits kOrderedLimits{.initial_bytes = 144 * kMiB,
                                                    .waste_ratio = kNearbyLimits.waste_ratio};
// A job that misses in distant packages follows no trace's order. That order then leaves even more
// of the budget to the packages that the job enters.
inline constexpr uint64_t kReservedBytesPerDistantMiss = 48 * kMiB;
inline constexpr uint64_t kMaxReservedBytes = 144 * kMiB;
// A dense job confirms each package before it enters the next.
inline constexpr uint64_t kMaxDenseReservedBytes = 48 * kMiB;
// With distant misses, a job also gets the catalogs of the traces, which saves a round trip per
// package.
inline constexpr uint32_t kDistantMissesBeforeCatalogs = 2;
inline constexpr uint64_t kMaxFetchedCatalogBytes = 4 * kMiB;
// A job's report cannot tell the files of a chunk apart, so chunks start small. Those in the order
// of a trace grow to this fraction of the earlier ones.
inline constexpr uint64_t kMinChunkBytes = 512 * kKiB;
inline constexpr uint64_t kMaxChunkBytes = 6 * kMiB;
inline constexpr uint64_t kMaxNearbyChunkBytes = 2 * kMiB;
inline constexpr uint64_t kChunksPerTakenBytes = 12;
// What a trace that takes the lead may predict before the job has read any of it.
inline constexpr uint64_t kSlowStartBytes = 6 * kMiB;
// Batches wait in the executor so that their catalogs load in parallel.
inline constexpr uint64_t kMaxQueuedReplayBytes = 64 * kMiB;
// What follows a miss in the order of a trace, and overtakes the other predictions.
inline constexpr uint64_t kContinuationBytes = 2 * kMiB;
// A subtree of this size is requested whole and in the order of its packs, which needs the fewest
// requests and decompresses each block once. So is this much of a file, because the order of its
// page faults differs between builds.
inline constexpr uint64_t kMaxGroupBytes = 4096 * kKiB;
// The size of that subtree if IsMemoryScarce. A job may read parts of a subtree much later, when
// reclaim has evicted their pages.
inline constexpr uint64_t kMaxLowMemoryGroupBytes = 256 * kKiB;
// The packs that cross the WAN ahead of a job: its bandwidth-delay product is 125 MB at 10 Gbit/s
// and 100 ms.
inline constexpr uint64_t kDistantWindowBytes = 256 * kMiB;
// A page fault also waits for the kernel's read-ahead of this much on either side, which a trace
// may lack. So the ranges that cross the WAN include it. See journal/partial-packs.md.
inline constexpr uint64_t kPageFaultMarginBytes = 64 * kKiB;

}  // namespace zenith
