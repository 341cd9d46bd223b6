// The constants that trade the quality of predictions against fetched bytes, memory and CPU time.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "base/text.h"

namespace zenith::trace_tuning {

using namespace std::chrono_literals;

// Splitting a report by release.

// A job that reads from this many subdirectories uses their parent as a whole.
inline constexpr size_t kMinWideChildCount = 8;
// A release counts as a package up to these sizes. A larger one takes a job longer to read than its
// own bundle takes to load.
inline constexpr uint64_t kMaxPackageBytes = 64 * kMiB;
inline constexpr size_t kMaxPackageSteps = 2048;

// Recognizing a scan, such as a recursive copy.

// A scan has many paths, and either lists nearly all of them or visits them in sorted order.
inline constexpr size_t kMinScannedPathCount = 512;
inline constexpr double kMinListedFraction = 0.9;
inline constexpr double kMinAscendingFraction = 0.97;
// Loaders, compilers and interpreters search for their files, so they look up absent names. The
// report of a scan has only those that its worker has inferred from their traces.
inline constexpr double kMaxAbsentFraction = 0.05;
// An exhaustive scan touches this fraction of the names that it lists.
inline constexpr double kMinExhaustiveFraction = 0.85;

// Matching a report with a release's traces.

// A trace predicts a job that misses at most kMaxMissedFraction of its own reads in it, and skips
// at most kMaxWastedFraction of the trace. Other traces cover all but kMaxUnknownFraction.
inline constexpr double kMaxMissedFraction = 0.03;
inline constexpr double kMaxWastedFraction = 0.1;
inline constexpr double kMaxUnknownFraction = 0.01;
// A truncated report or trace lacks at most this fraction of the complete one of its program.
inline constexpr double kMaxTruncatedFraction = 0.5;
// A job may always skip this many regions of a trace: fetching them costs less than the miss by
// which a worker would tell two traces apart.
inline constexpr size_t kMaxFreeRegionCount = 12;
// An inexact trace names some files that its job skips, and whole extents of rebuilt files.
inline constexpr double kMinCorrectedFileFraction = 0.85;
inline constexpr double kMinCorrectedRegionFraction = 0.5;
inline constexpr double kMinPredictedFraction = 0.7;
// A report replaces the inexact trace that predicts it if it has at least this many more steps.
inline constexpr size_t kMinAddedSteps = 1024;
// Workers ignore a trace that is more than this many times as large as the job's own.
inline constexpr size_t kMaxSizeRatio = 4;
// A partial report with fewer files gains nothing from a trace of its own.
inline constexpr size_t kMinRecurringFileCount = 32;
// Two reports are of one candidate if both similarities reach these values. Unrelated reports that
// touch most of a release have nearly the same files, but not the same pages.
inline constexpr double kMinCandidateFileSimilarity = 0.85;
inline constexpr double kMinCandidatePageSimilarity = 0.75;
// Workers may still start to replay a bundle this long after it was replaced.
inline constexpr int64_t kMaxBundleAgeSeconds = 120;

// Admitting and evicting traces.

// Unconfirmed traces together add at most this multiple of the confirmed regions, or the minimum.
inline constexpr size_t kUnconfirmedRegionRatio = 2;
inline constexpr size_t kMinUnconfirmedRegionCount = 4096;
// After this many reports of confirmed traces, that multiple also bounds each unconfirmed one.
inline constexpr uint64_t kMinRepresentativeReportCount = 32;
// A trace with a single report may be false. It adds no more packs than the first trace needs, or
// than this.
inline constexpr uint64_t kMinUnconfirmedPackBytes = 256 * kMiB;
// Every job decodes every step of the bundle. So kStepsPerRegion steps cost as much as a region,
// and a set of more than kMaxSmallSetSteps steps keeps only kMaxLargeTraceCount traces.
inline constexpr size_t kStepsPerRegion = 16;
inline constexpr size_t kMaxLargeTraceCount = 16;
inline constexpr size_t kMaxSmallSetSteps = 200'000;
// Returns how many threads convert or resolve a set with `step_count` steps.
constexpr int GetThreadCount(size_t step_count) {
  return step_count > kMaxSmallSetSteps / 4 ? 4 : 1;
}
// These bound how long past popularity protects a trace.
inline constexpr uint64_t kMaxTotalReportCount = 512;
inline constexpr uint32_t kMaxInheritedReportCount = 16;
inline constexpr double kRecencyPeriodsPerLifetime = 720;  // By default, a period is one hour.
// A candidate needs this multiple of a trace's weight, so that equal programs do not alternate.
inline constexpr double kAdmissionRatio = 1.5;
// The weight of a trace with one report that is a tenth of the lifetime old.
inline constexpr double kFirstReportWeight = 10 / kRecencyPeriodsPerLifetime;
// A trace with few reports is probably an earlier version of a newer one that is this similar.
inline constexpr uint32_t kMaxSupersededReportCount = 3;
inline constexpr double kMinSupersedingSimilarity = 0.6;
// Bounds the memory of a model: the sum of the numbers of units that each trace holds.
inline constexpr uint64_t kMaxPositionCount = 5'000'000;
// A smaller unit costs about as much CPU time as this.
inline constexpr uint64_t kMinUnitCostBytes = 8 * kKiB;

// Finding the predecessor of a release.

// This many traced files are looked up in a new directory, and this fraction of them must exist.
inline constexpr size_t kPredecessorSampleSize = 48;
inline constexpr double kMinMatchingFraction = 0.5;
// A difference in the matching fraction below this is chance.
inline constexpr double kSamplingError = 0.1;
// Bound the catalogs that one search loads.
inline constexpr size_t kMaxComparedCandidates = 24;
inline constexpr size_t kMaxSearchedDirectories = 8192;
inline constexpr size_t kMaxListedNames = 262'144;
// Further releases inside a new tree are compared only with those that have a similar name.
inline constexpr size_t kMaxRenamedReleases = 64;
// A larger directory is not searched for a renamed entry.
inline constexpr uint64_t kMaxSearchedNames = 8192;
// More names with one mask are numbered files, not versions.
inline constexpr size_t kMaxVersionsPerName = 32;

// Mapping a trace to a new release.

// Code moves into the gaps between the ranges of a rebuilt file, so those up to this size are
// filled. Unlike a margin, that adds nothing when it is repeated.
inline constexpr uint64_t kMaxFilledGapBytes = 512 * kKiB;
// Added around the ranges of an exact trace, which lacks the kernel's read-around. The mapped trace
// is inexact, so the margin is added only once.
inline constexpr uint64_t kExactMarginBytes = 64 * kKiB;
// Only the largest rebuilt files are parsed. Filled gaps cover most of a small one.
inline constexpr size_t kMaxAlignedFileCount = 256;
inline constexpr uint64_t kMinAlignedFileBytes = 2 * kMaxFilledGapBytes;
// An anchor that is closer than this to the previous one in both files adds no precision.
inline constexpr uint64_t kMinAnchorDistanceBytes = 16 * kKiB;

// A new file is added if a job reads it with this probability. All such files cost at most a
// fraction of the trace's bytes, or the minimum budget, and each at least kMinFileCostBytes.
inline constexpr double kMinNewFileProbability = 0.1;
inline constexpr double kNewFileBudgetFraction = 0.25;
inline constexpr uint64_t kMinNewFileBudgetBytes = 2 * kMiB;
inline constexpr uint64_t kMinFileCostBytes = 8 * kKiB;
// A file above kMaxNewFileBytes is not added. Jobs read about half of one above kMaxWholeFileBytes.
inline constexpr uint64_t kMaxNewFileBytes = 8 * kMiB;
inline constexpr uint64_t kMaxWholeFileBytes = kMiB;
// A larger new directory is another package, which no trace predicts.
inline constexpr uint64_t kMaxNewDirectoryEntries = 1024;
// Bound the search for new files: the names of one directory, and the entries of all.
inline constexpr uint64_t kMaxDirectoryNames = 16'384;
inline constexpr int64_t kMaxNewFileSearchEntries = 1'000'000;

// Listing the packs near traced files.

// Bound the search: the entries of all directories, and the extents of one file.
inline constexpr size_t kMaxNearbySearchEntries = 100'000;
inline constexpr uint64_t kMaxVisitedFileBytes = 4 * kGiB;
// Traced files that are one more directory level away count this much.
inline constexpr double kWeightPerLevel = 0.25;
// Start packs are up to four times as dense as the ordinary packs around their content.
inline constexpr uint64_t kMaxLikelyBytesPerTracedByte = 4;
// Unlikely packs add at most one byte for this many that are listed already.
inline constexpr uint64_t kListedBytesPerUnlikelyByte = 10;

// Transport between servers.

// The wait of a long poll, and the further time in which its response must begin.
inline constexpr std::chrono::seconds kIndexPollWait{30};
inline constexpr std::chrono::seconds kIndexResponseTimeout{5};
// The interval between polls doubles within these bounds while they bring no change.
inline constexpr Duration kMinIndexPollInterval = 100ms;
inline constexpr Duration kMaxIndexPollInterval = 3s;
// How long a request waits at a server that has no index yet. This is the longest wait that a
// follower does not take for a failure.
inline constexpr auto kFirstIndexTimeout = kIndexResponseTimeout - std::chrono::seconds(1);
// A follower gets the whole index if it is more versions behind, or if more releases have changed.
inline constexpr size_t kMaxLoggedVersions = 64;
inline constexpr size_t kMaxLoggedReleasesPerVersion = 1024;
// A plain HTTP cache fetches the whole index. Its lifetime there keeps that near this rate.
inline constexpr uint64_t kCacheRefreshBytesPerSecond = 16 * kKiB;
// Further reports are dropped.
inline constexpr uint64_t kMaxQueuedReportBytes = 32 * kMiB;
// Reports of one program have nearly the same size, so a class spans about 4%.
inline constexpr double kSizeClassesPerDoubling = 16;
// A job whose report was admitted may replace it this often, whatever the limit of its group.
inline constexpr int kMaxAdmissionsPerJob = 4;
// Reports that are this similar share a rate limit. Each report is compared with every group.
inline constexpr double kMinGroupSimilarity = 0.98;
inline constexpr size_t kMaxReportGroupCount = 64;
inline constexpr size_t kGroupSketchSize = 4096;

}  // namespace zenith::trace_tuning
