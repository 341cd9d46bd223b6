#include "trace/trace_mapping.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/thread_pool.h"
#include "trace/path_lookup.h"
#include "trace/step_resolver.h"

namespace zenith {
namespace {

constexpr int kMappingThreadCount = 4;

// The end offset of each disjoint range, by its begin offset.
using RangeSet = std::map<uint64_t, uint64_t>;

// Appends the parts of `read` that are not in `covered`, and adds them to it.
void AppendUncoveredParts(const ProfileStep& read, RangeSet& covered, Profile& steps) {
  const uint64_t end_offset = read.offset + read.length;
  auto next = covered.upper_bound(read.offset);
  uint64_t offset = std::max(read.offset, next == covered.begin() ? 0 : std::prev(next)->second);
  while (offset < end_offset) {
    const uint64_t gap_end = next == covered.end() ? end_offset : std::min(end_offset, next->first);
    if (offset < gap_end) {
      steps.push_back({read.path, read.file_size, offset, gap_end - offset});
      covered.emplace(offset, gap_end);
    }
    offset = next == covered.end() ? end_offset : (next++)->second;
  }
}

StatusOr<Trace> MapTrace(const TreeReader& reader, const ObjectRef& root,
                         const std::string& release, const Trace& trace) {
  StepResolver resolver(root, release);
  Trace mapped{.attributes = trace.attributes};
  absl::flat_hash_map<std::string, RangeSet> covered_ranges;  // Scaled ranges overlap.
  size_t read_count = 0;
  size_t mapped_read_count = 0;
  for (const ProfileStep& original : trace.steps) {
    ZENITH_ASSIGN_OR_RETURN(auto resolved, resolver.Resolve(reader, original));
    if (original.kind == StepKind::kRead) ++read_count;
    if (!resolved || !IsAtOrBelow(resolved->step.path, release)) continue;
    ProfileStep& step = resolved->step;
    if (step.kind == StepKind::kRead) ++mapped_read_count;
    if (!release.empty()) step.path.erase(0, release.size() + 1);
    if (step.kind == StepKind::kRead) {
      AppendUncoveredParts(step, covered_ranges[step.path], mapped.steps);
    } else {
      mapped.steps.push_back(std::move(step));
    }
  }
  if (4 * mapped_read_count <= read_count) mapped.steps.clear();
  if (mapped.steps != trace.steps) mapped.attributes.is_exact = false;
  return mapped;
}

}  // namespace

StatusOr<std::vector<Trace>> MapTraces(const TreeReader& reader, const ObjectRef& root,
                                       const std::string& release, const TraceSet& set) {
  std::vector<Trace> traces(set.traces.size());
  ZENITH_RETURN_IF_ERROR(RunInParallel(traces.size(), kMappingThreadCount, [&](size_t index) {
    ZENITH_ASSIGN_OR_RETURN(traces[index],
                            MapTrace(reader, root, release, ExpandTrace(set, index)));
    return OkStatus();
  }));
  return traces;
}

}  // namespace zenith
