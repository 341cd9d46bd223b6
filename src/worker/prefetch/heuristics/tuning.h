// The constants of the heuristics. journal/speculation.md has the measurements. Budgets are in the
// cost of GetFetchCostBytes, which is about the size of the content.

#pragma once

#include "worker/prefetch/tuning.h"

namespace zenith {

// For blocks on the LAN. `miss_weight` is below 1, so that scattered reads add little to the
// budget.
inline constexpr WasteBudget::Limits kFileLimits{
    .initial_bytes = 4 * kMiB, .waste_ratio = 0.8, .miss_weight = 0.2};
inline constexpr WasteBudget::Limits kDirectoryLimits{
    .initial_bytes = 6 * kMiB, .waste_ratio = 0.5, .miss_weight = 0.1};
// Of the files that a job's traces lack, it reads only about a third, and no rule tells which.
inline constexpr uint64_t kUntracedFileWeight = 40;
// Guesses share the WAN with the pack that a reader waits for, so wrong ones must stop early.
inline constexpr WasteBudget::Limits kUnlikelyPackLimits{
    .initial_bytes = 13 * kMiB, .waste_ratio = 1.5, .miss_weight = 0.02};
// For sequential reads, and for a starting program, which reads half of the packs near its
// files. The initial bytes fill a link of 1 Gbit/s and 100 ms.
inline constexpr WasteBudget::Limits kLikelyPackLimits{
    .initial_bytes = 60 * kMiB, .waste_ratio = 1, .miss_weight = 0.7};
// A job is starting until it has missed this many packs since it last opened a program or library.
inline constexpr int kStartupMissCount = 32;
// A program needs nearly every library that it names, before it has read much.
inline constexpr WasteBudget::Limits kLibraryLimits{.initial_bytes = 576 * kMiB,
                                                    .waste_ratio = 0.25};
// The initial bytes cover a subtree of kMaxSubtreeEntries.
inline constexpr WasteBudget::Limits kCatalogLimits{.initial_bytes = 18 * kMiB, .waste_ratio = 0.1};

// The window after a read is this multiple of what the job has read of the file. Page faults
// cluster within a few megabytes, and a sequential reader needs the LAN's bandwidth-delay product.
inline constexpr uint64_t kWindowPerReadByte = 3;
inline constexpr uint64_t kMinWindowBytes = 256 * kKiB;
inline constexpr uint64_t kMaxWindowBytes = 2 * kMiB;
inline constexpr uint64_t kMaxSequentialWindowBytes = 8 * kMiB;
// A file that is read from its start, and is no library, is usually read whole.
inline constexpr uint64_t kFileStartBytes = kMiB;
// Bounds a walk on the thread that answers a read.
inline constexpr uint64_t kMaxDirectoryEntries = 4096;

// The rest of a file. It is read forwards far more often than backwards.
inline constexpr uint64_t kForwardFileBytes = 256 * kMiB;
inline constexpr uint64_t kBackwardFileBytes = 32 * kMiB;
// In bytes of packs on each side of a file. The window grows by each pack in reach that the job has
// read. The far walk may wait for catalogs, which must not delay the near packs.
inline constexpr uint64_t kMinPackWindowBytes = 4 * kMiB;
inline constexpr std::array kPackReachBytes = {24 * kMiB, 96 * kMiB};
inline constexpr uint64_t kMaxTinyPackBytes = 12 * kKiB;
inline constexpr size_t kMaxNeighbourEntries = 20'000;

// This much of a library's end, and twice as much of its start, is requested a round trip before
// the header shows what matters. The dynamic section is usually near the end.
inline constexpr uint64_t kLibraryEndBytes = 3 * kMiB;

// The most names between a package and the file by which a job enters it, the file's included.
inline constexpr size_t kMaxPackageEntryDepth = 3;
// A directory that exceeds one of these limits is a collection of packages.
inline constexpr uint64_t kMaxPackageEntries = 100'000;
inline constexpr uint64_t kMaxPackageNames = 512;
inline constexpr uint64_t kMaxModuleBytes = 64 * kMiB;
inline constexpr uint64_t kMaxFollowedPackageBytes = 256 * kMiB;
// Following dependencies costs LAN bytes, and the modules of one package share most of them.
inline constexpr size_t kFollowedModuleCount = 2;
inline constexpr int kMaxAllowedPackageCount = 4;

// About 6 MB of catalogs, and 35 MB when decoded. A larger subtree gets hints for its first level.
inline constexpr uint64_t kMaxSubtreeEntries = 100'000;
inline constexpr uint64_t kMaxHintedSubtreeEntries = 1'000'000;

}  // namespace zenith
