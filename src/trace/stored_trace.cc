#include "trace/stored_trace.h"

#include <algorithm>

#include "base/compression.h"
#include "base/hash.h"
#include "format/trace_set_codec.h"
#include "trace/scan_detection.h"
#include "trace/trace_model.h"

namespace zenith {

StoredTrace::StoredTrace(const TraceSet& traces, size_t trace_index)
    : record{.attributes = traces.traces[trace_index].attributes} {
  record.attributes.is_page_exact &= record.attributes.is_exact;
  TraceSet set = MakeTraceSet(traces.paths, {traces.traces[trace_index]});
  const std::vector<TraceSet::Step>& steps = set.traces.front().steps;
  step_count = steps.size();
  regions = Footprint(set.paths, steps);
  files = Footprint(set.paths, steps, Footprint::kWholeFileRegionBytes);
  page_sketch = Footprint(set.paths, steps, kTracePageBytes).BuildSketch(kSketchSize);
  is_scan = IsScan(set);
  std::vector<TraceSet::Step> early_lookups;
  for (const TraceSet::Step& step : steps) {
    if (step.kind == StepKind::kLookup)
      early_lookups.push_back({step.path_index, StepKind::kRead, 0, 1});
    if (step.kind != StepKind::kRead) continue;
    first_file = Footprint(set.paths, {&step, 1}, Footprint::kWholeFileRegionBytes);
    break;
  }
  skipped_files = Footprint(set.paths, early_lookups, Footprint::kWholeFileRegionBytes);
  skipped_files.RemoveRegions(files);
  set.traces.front().attributes = {};
  ByteWriter writer;
  WriteTraceSet(writer, set);
  encoded_steps = Compress(writer.bytes(), /*level=*/1);
}

TraceSet StoredTrace::DecodeTrace() const {
  const std::string content = DecompressFirstFrame(encoded_steps, UINT32_MAX).value();
  ByteReader reader(content);
  TraceSet set = ReadTraceSet(reader);
  if (reader.failed()) set = {.traces = {{}}};
  set.traces.front().attributes = record.attributes;
  return set;
}

uint64_t StoredTrace::EstimateMemoryBytes() const {
  return sizeof(*this) + encoded_steps.size() +
         (regions.size() + files.size() + page_sketch.size() + skipped_files.size()) *
             sizeof(uint64_t);
}

std::string ComputeTraceDigest(const TraceSet& set, size_t trace_index) {
  return MakeObjectRef(EncodeProfile(ExpandTrace(set, trace_index).steps))
      .hash.ToHex()
      .substr(0, 16);
}

}  // namespace zenith
