#include "trace/stored_trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/hash.h"
#include "trace/path_lookup.h"
#include "trace/trace_model.h"

namespace zenith {
namespace {

constexpr size_t kMinScannedPathCount = 512;
constexpr double kMinScannedFraction = 0.9;
// Loaders, compilers and interpreters search for their files, so they look up absent names.
constexpr double kMaxAbsentFraction = 0.01;

// A scanner finds its paths in listings. The kernel's cache can hide those, but then the paths of
// each directory still ascend. That order means nothing in an inexact trace, whose worker sorts it.
bool IsScan(const Trace& trace) {
  absl::flat_hash_set<std::string_view> listed_directories;
  for (const ProfileStep& step : trace.steps) {
    if (step.kind == StepKind::kListing) listed_directories.insert(step.path);
  }
  absl::flat_hash_set<std::string_view> paths;
  absl::flat_hash_map<std::string_view, std::string_view> last_paths;  // By directory.
  double absent_count = 0;
  double listed_count = 0;
  double pair_count = 0;
  double ascending_count = 0;
  for (const ProfileStep& step : trace.steps) {
    if (!paths.insert(step.path).second) continue;
    const std::string_view directory = GetDirectoryPath(step.path);
    absent_count += step.kind == StepKind::kAbsent ? 1 : 0;
    listed_count += listed_directories.contains(directory) ? 1 : 0;
    const std::string_view last_path = std::exchange(last_paths[directory], step.path);
    if (last_path.empty()) continue;
    ++pair_count;
    ascending_count += last_path < step.path ? 1 : 0;
  }
  const auto path_count = static_cast<double>(paths.size());
  if (path_count < kMinScannedPathCount || absent_count > kMaxAbsentFraction * path_count) {
    return false;
  }
  return listed_count >= kMinScannedFraction * path_count ||
         (trace.attributes.is_exact && 2 * pair_count >= path_count &&
          ascending_count >= kMinScannedFraction * pair_count);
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
  const auto first_read = std::ranges::find(trace.steps, StepKind::kRead, &ProfileStep::kind);
  if (first_read != trace.steps.end()) first_read_path = first_read->path;
}

Trace StoredTrace::DecodeTrace() const {
  const StatusOr<TraceBundle> bundle = DecodeTraceBundle(encoded_steps);
  return {bundle.ok() ? ExpandTrace(bundle->set, 0).steps : Profile(), record.attributes};
}

uint64_t StoredTrace::EstimateMemoryBytes() const {
  return sizeof(*this) + encoded_steps.size() + first_read_path.size() +
         (regions.size() + files.size() + page_sketch.size()) * sizeof(uint64_t);
}

std::string ComputeTraceDigest(const Profile& steps) {
  return MakeObjectRef(EncodeProfile(steps)).hash.ToHex().substr(0, 16);
}

}  // namespace zenith
