#include "trace/stored_trace.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/hash.h"
#include "trace/path_lookup.h"
#include "trace/trace_model.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

// A scan's paths lie in directories that it has listed or, if the kernel's cache hid the listings,
// are in ascending order. The order counts only for an exact `trace`, because a worker partly sorts
// an inexact one.
bool IsScan(const Trace& trace) {
  absl::flat_hash_set<std::string_view> listed_directories;
  for (const ProfileStep& step : trace.steps) {
    if (step.kind == StepKind::kListing) listed_directories.insert(step.path);
  }
  absl::flat_hash_set<std::string_view> paths;
  std::string_view last_path;
  double absent_count = 0;
  double listed_count = 0;
  double ascending_count = 0;
  for (const ProfileStep& step : trace.steps) {
    if (!paths.insert(step.path).second) continue;
    absent_count += step.kind == StepKind::kAbsent ? 1 : 0;
    listed_count += listed_directories.contains(GetDirectoryPath(step.path)) ? 1 : 0;
    ascending_count += std::exchange(last_path, step.path) < step.path ? 1 : 0;
  }
  const auto path_count = static_cast<double>(paths.size());
  return path_count >= kMinScannedPathCount && absent_count <= kMaxAbsentFraction * path_count &&
         (listed_count >= kMinListedFraction * path_count ||
          (trace.attributes.is_exact && ascending_count >= kMinAscendingFraction * path_count));
}

}  // namespace

StoredTrace::StoredTrace(const Trace& trace)
    : record{.attributes = trace.attributes},
      step_count(trace.steps.size()),
      regions(trace.steps),
      files(trace.steps, Footprint::kWholeFileRegionBytes),
      page_sketch(Footprint(trace.steps, kTracePageBytes).BuildSketch(kSketchSize)),
      is_scan(IsScan(trace)) {
  TraceBundle bundle{BuildTraceSet({&trace, 1})};
  bundle.set.traces.front().attributes = {};
  encoded_steps = EncodeTraceBundle(bundle);
  encoded_steps.shrink_to_fit();
  Profile early_lookups;
  for (const ProfileStep& step : trace.steps) {
    if (step.kind == StepKind::kLookup) early_lookups.push_back({step.path, 1, 0, 1});
    if (step.kind != StepKind::kRead) continue;
    first_file = Footprint({step}, Footprint::kWholeFileRegionBytes);
    break;
  }
  skipped_files = Footprint(early_lookups, Footprint::kWholeFileRegionBytes);
  skipped_files.RemoveRegions(files);
}

Trace StoredTrace::DecodeTrace() const {
  const StatusOr<TraceBundle> bundle = DecodeTraceBundle(encoded_steps);
  return {bundle.ok() ? ExpandTrace(bundle->set, 0).steps : Profile(), record.attributes};
}

uint64_t StoredTrace::EstimateMemoryBytes() const {
  return sizeof(*this) + encoded_steps.size() +
         (regions.size() + files.size() + page_sketch.size() + skipped_files.size()) *
             sizeof(uint64_t);
}

std::string ComputeTraceDigest(const Profile& steps) {
  return MakeObjectRef(EncodeProfile(steps)).hash.ToHex().substr(0, 16);
}

}  // namespace zenith
