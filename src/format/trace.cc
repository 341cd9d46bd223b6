#include "format/trace.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>

namespace zenith {
namespace {

// Returns the steps of each trace that fit the limits of a TraceSet.
std::vector<std::vector<const ProfileStep*>> SelectSteps(std::span<const Trace> traces) {
  std::vector<std::vector<const ProfileStep*>> selected;
  size_t step_count = 0;
  for (const Trace& trace : traces.first(std::min(traces.size(), kMaxTracesPerSet))) {
    std::vector<const ProfileStep*>& steps = selected.emplace_back();
    uint64_t path_bytes = 0;
    for (const ProfileStep& step : trace.steps) {
      if (step.path.size() > kMaxTracePathBytes) continue;
      path_bytes += step.path.size();
      if (path_bytes > kMaxProfileBytes || steps.size() == kMaxProfileSteps ||
          step_count == kMaxTraceSetSteps) {
        break;
      }
      steps.push_back(&step);
      ++step_count;
    }
  }
  return selected;
}

}  // namespace

TraceSet BuildTraceSet(std::span<const Trace> traces) {
  const auto selected = SelectSteps(traces);
  TraceSet set;
  absl::flat_hash_map<std::string_view, uint32_t> path_indexes;
  uint64_t path_bytes = 0;
  for (const auto& steps : selected) {
    for (const ProfileStep* step : steps) {
      if (const auto found = path_indexes.find(step->path); found != path_indexes.end()) {
        uint64_t& file_size = set.paths[found->second].file_size;
        file_size = std::max(file_size, step->file_size);
      } else if ((path_bytes += step->path.size()) <= kMaxProfileBytes) {
        path_indexes.emplace(step->path, set.paths.size());
        set.paths.push_back({step->path, step->file_size});
      }
    }
  }
  std::ranges::sort(set.paths, {}, &TraceSet::Path::path);
  for (uint32_t index = 0; index < set.paths.size(); ++index) {
    path_indexes.at(set.paths[index].path) = index;
  }
  for (size_t index = 0; index < selected.size(); ++index) {
    TraceSet::Member& member = set.traces.emplace_back();
    member.attributes = traces[index].attributes;
    for (const ProfileStep* step : selected[index]) {
      if (const auto found = path_indexes.find(step->path); found != path_indexes.end()) {
        member.steps.push_back({found->second, step->kind, step->offset, step->length});
      }
    }
  }
  return set;
}

Trace ExpandTrace(const TraceSet& set, size_t trace_index) {
  const TraceSet::Member& member = set.traces[trace_index];
  Trace trace{.attributes = member.attributes};
  trace.steps.reserve(member.steps.size());
  for (const TraceSet::Step& step : member.steps) {
    const auto& [path, file_size] = set.paths[step.path_index];
    trace.steps.push_back(
        {path, step.kind == StepKind::kRead ? file_size : 0, step.offset, step.length, step.kind});
  }
  return trace;
}

}  // namespace zenith
