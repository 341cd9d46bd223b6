// Access traces as workers report them and servers distribute them. They are untrusted hints.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/object_part.h"
#include "format/path_table.h"
#include "format/profile.h"

namespace zenith {

inline constexpr size_t kMaxTracesPerSet = 32;
// A job of a million files also has absent names, listings and further ranges.
inline constexpr size_t kMaxTraceSetSteps = 2'000'000;
inline constexpr size_t kMaxTracePathBytes = 4096;
inline constexpr size_t kMaxTracedReleases = 16'384;
// Of an encoded report, bundle or index.
inline constexpr uint64_t kMaxTraceMessageBytes = 8 * kMiB;

struct TraceAttributes {
  uint32_t report_count = 1;  // Of jobs that resemble this trace.
  int64_t last_report_unix_seconds = 0;
  // Every step was observed on this release. Otherwise some were inferred during a replay, or
  // mapped from a predecessor.
  bool is_exact = true;
  // The job took steps that exceeded a limit.
  bool is_truncated = false;
  // The ranges of mapped files are the pages that the job touched, without the kernel's read-ahead.
  bool is_page_exact = false;
  // It holds only a sample of its job's small files. See SampleSmallFiles.
  bool is_sampled = false;

  friend bool operator==(const TraceAttributes&, const TraceAttributes&) = default;
};

// A trace in which each step has its own copy of its path.
struct Trace {
  Profile steps;
  TraceAttributes attributes;

  friend bool operator==(const Trace&, const Trace&) = default;
};

// Traces per directory: which of its names each trace looks up, finds absent or reads, and when.
struct TraceSet {
  struct Step {
    uint32_t path_index = 0;
    StepKind kind = StepKind::kRead;
    uint64_t offset = 0;
    uint64_t length = 0;
  };
  struct Member {
    std::vector<Step> steps;
    TraceAttributes attributes;
  };

  size_t CountSteps() const;
  ProfileStep ExpandStep(const Step& step) const;

  PathTable paths;  // Sorted. The path of a listing, and no other, has an empty name.
  std::vector<Member> traces;
};

struct TraceLimits {
  size_t set_step_count = kMaxTraceSetSteps;
  uint64_t set_path_bytes = 192 * kMiB;  // Of all distinct paths, with their prefixes.
  size_t trace_step_count = kMaxTraceSetSteps;
  uint64_t trace_path_bytes = UINT64_MAX;  // Of the path of each step.
};

TraceSet::Step InternStep(PathInterner& paths, const ProfileStep& step);

// Returns `trace`, which belongs to `source`, with the indexes of its paths in `paths`.
TraceSet::Member InternTrace(PathInterner& paths, const PathTable& source, TraceSet::Member trace);

// Returns the first kMaxTracesPerSet of `traces`, with those of `paths` that they use. `paths` need
// not be sorted. The last steps that exceed `limits` are left out, names before reads, and their
// traces are marked as truncated.
TraceSet MakeTraceSet(const PathTable& paths, std::vector<TraceSet::Member> traces,
                      const TraceLimits& limits = {});

// A sampled trace holds one in kSmallFilesPerSample of the files below kMinUnsampledFileBytes.
inline constexpr uint64_t kSmallFilesPerSample = 8;
inline constexpr uint64_t kMinUnsampledFileBytes = 64 * kKiB;

// Removes most reads of small files from each trace that has over 100,000 of them, but none's last
// in a directory, and marks it as sampled. A worker finds those files in the directory's listing,
// whereas only a trace can tell it the absent names. The sample depends on the names alone, so the
// reports of one program stay similar.
TraceSet SampleSmallFiles(TraceSet set);

// These two convert between the forms.
TraceSet BuildTraceSet(std::span<const Trace> traces);
Trace ExpandTrace(const TraceSet& set, size_t trace_index);

// What one job touched. Paths start at the repository's root, without a leading slash.
struct TraceReport {
  // Random. A job that goes on sends a longer report with the same value, which replaces this one.
  uint64_t report_id = 0;
  ObjectRef root;  // The root catalog of the job's revision.
  TraceSet set;    // Has one trace.
};

// What is known about one release.
struct TraceBundle {
  TraceSet set;  // Most reported first. Paths are relative to the release.
  // The objects that the traces need, most urgent first. `catalogs` includes extent pages.
  std::vector<ObjectRef> catalogs;
  std::vector<ObjectRef> packs;
  // The ObjectPart::ranges that the traces read, for the first of `packs`. The other packs are
  // guesses. Empty if the origin is 0.4.0 or earlier.
  std::vector<RangeList> pack_ranges;
  // The traces were mapped from other content, so jobs will read more than `pack_ranges`.
  bool is_predicted = false;
};

struct TraceIndexEntry {
  std::string release;  // From the root, without a leading slash.
  ObjectRef bundle;
  // The release whose traces this one inherited, possibly the same path. Otherwise std::nullopt.
  std::optional<std::string> predecessor;

  friend bool operator==(const TraceIndexEntry&, const TraceIndexEntry&) = default;
};

// The releases that have traces. One may lie inside another.
using TraceIndex = std::vector<TraceIndexEntry>;

// These two sample, and then truncate, the traces if the result would exceed kMaxTraceMessageBytes.
std::string EncodeTraceReport(const TraceReport& report);
std::string EncodeTraceBundle(const TraceBundle& bundle);
// The caller compares the size of the result with kMaxTraceMessageBytes.
std::string EncodeTraceIndex(const TraceIndex& index);

// These return kInvalidArgument for input that is malformed or exceeds a limit.
StatusOr<TraceReport> DecodeTraceReport(std::string_view bytes);
StatusOr<TraceBundle> DecodeTraceBundle(std::string_view bytes);
StatusOr<TraceIndex> DecodeTraceIndex(std::string_view bytes);

}  // namespace zenith
