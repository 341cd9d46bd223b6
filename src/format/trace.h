// Access traces as workers report them and servers distribute them. They are untrusted hints.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/object_ref.h"
#include "format/profile.h"

namespace zenith {

inline constexpr size_t kMaxTracesPerSet = 32;
inline constexpr size_t kMaxTraceSetSteps = 1'000'000;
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

  friend bool operator==(const TraceAttributes&, const TraceAttributes&) = default;
};

struct Trace {
  Profile steps;
  TraceAttributes attributes;

  friend bool operator==(const Trace&, const Trace&) = default;
};

// Traces in a compact form, in which each path is stored once.
struct TraceSet {
  struct Path {
    std::string path;
    uint64_t file_size = 0;
  };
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

  std::vector<Path> paths;  // In strictly ascending byte order.
  std::vector<Member> traces;
};

// Leaves out the last traces and steps that would exceed a limit, but keeps reads in preference to
// names. A path that has several file sizes gets the largest.
TraceSet BuildTraceSet(std::span<const Trace> traces);

// The inverse of BuildTraceSet. Each result is within the limits of a profile.
Trace ExpandTrace(const TraceSet& set, size_t trace_index);

// What one job touched. Paths start at the repository's root, without a leading slash.
struct TraceReport {
  // Random. A job that goes on sends a longer report with the same value, which replaces this one.
  uint64_t report_id = 0;
  ObjectRef root;  // The root catalog of the job's revision.
  Trace trace;
};

// What is known about one release.
struct TraceBundle {
  TraceSet set;  // Most reported first. Paths are relative to the release.
  // The objects that the traces need, most urgent first. `catalogs` includes extent pages.
  std::vector<ObjectRef> catalogs;
  std::vector<ObjectRef> packs;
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

// The caller compares the size of each result with kMaxTraceMessageBytes.
std::string EncodeTraceReport(const TraceReport& report);
std::string EncodeTraceBundle(const TraceBundle& bundle);
std::string EncodeTraceIndex(const TraceIndex& index);

// These return kInvalidArgument for input that is malformed or exceeds a limit.
StatusOr<TraceReport> DecodeTraceReport(std::string_view bytes);
StatusOr<TraceBundle> DecodeTraceBundle(std::string_view bytes);
StatusOr<TraceIndex> DecodeTraceIndex(std::string_view bytes);

}  // namespace zenith
