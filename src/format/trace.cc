#include "format/trace.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>

namespace zenith {
namespace {

// A missing read costs a job a round trip to the proxy, and a missing name only one to its mount.
// So `visit` gets all reads before the other steps, and those are the first to exceed a limit.
template <typename Visitor>
void VisitReadsFirst(std::span<const Trace> traces, Visitor visit) {
  for (const bool is_read : {true, false}) {
    for (size_t trace_index = 0; trace_index < traces.size(); ++trace_index) {
      const Profile& steps = traces[trace_index].steps;
      for (size_t step_index = 0; step_index < steps.size(); ++step_index) {
        if ((steps[step_index].kind == StepKind::kRead) == is_read) visit(trace_index, step_index);
      }
    }
  }
}

}  // namespace

TraceSet BuildTraceSet(std::span<const Trace> traces) {
  traces = traces.first(std::min(traces.size(), kMaxTracesPerSet));
  struct Selection {
    std::vector<bool> has_step;  // By index.
    size_t step_count = 0;
    uint64_t path_bytes = 0;  // Of each step, as in the result of ExpandTrace.
  };
  std::vector<Selection> selections;
  for (const Trace& trace : traces) selections.push_back({std::vector<bool>(trace.steps.size())});
  TraceSet set;
  absl::flat_hash_map<std::string_view, uint32_t> path_indexes;
  size_t step_count = 0;
  uint64_t path_bytes = 0;
  VisitReadsFirst(traces, [&](size_t trace_index, size_t step_index) {
    const ProfileStep& step = traces[trace_index].steps[step_index];
    Selection& selection = selections[trace_index];
    if (step.path.size() > kMaxTracePathBytes ||
        selection.path_bytes + step.path.size() > kMaxProfileBytes ||
        selection.step_count == kMaxProfileSteps || step_count == kMaxTraceSetSteps) {
      return;
    }
    if (const auto found = path_indexes.find(step.path); found != path_indexes.end()) {
      uint64_t& file_size = set.paths[found->second].file_size;
      file_size = std::max(file_size, step.file_size);
    } else {
      if (path_bytes + step.path.size() > kMaxProfileBytes) return;
      path_bytes += step.path.size();
      path_indexes.emplace(step.path, set.paths.size());
      set.paths.push_back({step.path, step.file_size});
    }
    selection.has_step[step_index] = true;
    selection.path_bytes += step.path.size();
    ++selection.step_count;
    ++step_count;
  });
  std::ranges::sort(set.paths, {}, &TraceSet::Path::path);
  for (uint32_t index = 0; index < set.paths.size(); ++index) {
    path_indexes.at(set.paths[index].path) = index;
  }
  for (size_t trace_index = 0; trace_index < traces.size(); ++trace_index) {
    const Trace& trace = traces[trace_index];
    TraceSet::Member& member = set.traces.emplace_back(TraceSet::Member{{}, trace.attributes});
    for (size_t step_index = 0; step_index < trace.steps.size(); ++step_index) {
      if (!selections[trace_index].has_step[step_index]) continue;
      const ProfileStep& step = trace.steps[step_index];
      member.steps.push_back({path_indexes.at(step.path), step.kind, step.offset, step.length});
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
