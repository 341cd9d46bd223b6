// A trace as the origin holds it in memory.
#pragma once

#include <string>

#include "format/trace.h"
#include "trace/footprint.h"

namespace zenith {

// What the origin knows of a trace, apart from its steps.
struct TraceRecord {
  uint64_t id = 0;  // Ascends with the time at which the release got the trace.
  TraceAttributes attributes;
  bool is_inherited = false;  // Mapped from other content, and not corrected by a report since.

  friend bool operator==(const TraceRecord&, const TraceRecord&) = default;
};

// The compressed steps, and what comparisons need of them. Takes about 25 bytes per step.
struct StoredTrace {
  // An estimated similarity has a standard deviation of at most 0.045.
  static constexpr size_t kSketchSize = 128;

  StoredTrace(const TraceSet& traces, size_t trace_index);

  TraceSet DecodeTrace() const;
  uint64_t EstimateMemoryBytes() const;

  TraceRecord record;
  std::string encoded_steps;
  size_t step_count = 0;
  Footprint first_file;  // The first file that the trace reads.
  // The job looks these up before `first_file`, and never reads them. They may have been cached.
  Footprint skipped_files;
  Footprint regions;
  Footprint files;
  Footprint page_sketch;
  // The job walks hundreds of paths, as tar, grep -r and find do.
  bool is_scan = false;
};

// Returns 16 hexadecimal digits that identify a trace to users. They depend only on its steps.
std::string ComputeTraceDigest(const TraceSet& set, size_t trace_index);

}  // namespace zenith
