#include "format/trace.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr uint32_t kUnused = UINT32_MAX;

// Returns 0 for each of `paths` that `traces` use, and kUnused for the others.
std::vector<uint32_t> MarkUsedPaths(const PathTable& paths,
                                    std::span<const TraceSet::Member> traces) {
  std::vector<uint32_t> indexes(paths.size(), kUnused);
  for (const TraceSet::Member& trace : traces) {
    for (const TraceSet::Step& step : trace.steps) indexes[step.path_index] = 0;
  }
  return indexes;
}

// Returns a sorted table of the paths that `traces` use, and adapts their indexes to it.
PathTable SortUsedPaths(const PathTable& paths, std::span<TraceSet::Member> traces) {
  std::vector<uint32_t> new_indexes = MarkUsedPaths(paths, traces);
  std::vector<std::vector<uint32_t>> directories(paths.directories().size());
  for (uint32_t index = 0; index < paths.size(); ++index) {
    if (new_indexes[index] != kUnused) directories[paths.GetDirectory(index)].push_back(index);
  }
  std::erase(directories, std::vector<uint32_t>());
  std::ranges::sort(directories, {},
                    [&](const auto& indexes) { return paths.GetSplitPath(indexes[0]).prefix; });
  PathTable sorted;
  for (std::vector<uint32_t>& indexes : directories) {
    const auto get_name = [&](uint32_t index) { return paths.GetName(index); };
    if (!std::ranges::is_sorted(indexes, {}, get_name)) std::ranges::sort(indexes, {}, get_name);
    const uint32_t directory = sorted.AppendDirectory(paths.GetSplitPath(indexes[0]).prefix);
    for (const uint32_t index : indexes) {
      new_indexes[index] = sorted.AppendName(directory, get_name(index), paths.GetFileSize(index));
    }
  }
  for (TraceSet::Member& trace : traces) {
    for (TraceSet::Step& step : trace.steps) step.path_index = new_indexes[step.path_index];
  }
  return sorted;
}

// A missing read costs a job a round trip to the proxy, and a missing name only one to its mount.
// So all reads are selected before the other steps.
void ApplyLimits(const PathTable& paths, const TraceLimits& limits,
                 std::span<TraceSet::Member> traces) {
  constexpr uint32_t kRemoved = UINT32_MAX;
  struct Total {
    size_t step_count = 0;
    uint64_t path_bytes = 0;
  };
  Total set_total;
  std::vector<Total> trace_totals(traces.size());
  std::vector<bool> is_path_selected(paths.size());
  const auto try_select_step = [&](const TraceSet::Step& step, Total& trace_total) {
    const size_t path_bytes = paths.GetSplitPath(step.path_index).size();
    const size_t new_path_bytes = is_path_selected[step.path_index] ? 0 : path_bytes;
    if (path_bytes > kMaxTracePathBytes || set_total.step_count == limits.set_step_count ||
        set_total.path_bytes + new_path_bytes > limits.set_path_bytes ||
        trace_total.step_count == limits.trace_step_count ||
        trace_total.path_bytes + path_bytes > limits.trace_path_bytes) {
      return false;
    }
    is_path_selected[step.path_index] = true;
    set_total = {set_total.step_count + 1, set_total.path_bytes + new_path_bytes};
    trace_total = {trace_total.step_count + 1, trace_total.path_bytes + path_bytes};
    return true;
  };
  for (const bool is_read : {true, false}) {
    for (size_t index = 0; index < traces.size(); ++index) {
      for (TraceSet::Step& step : traces[index].steps) {
        if ((step.kind == StepKind::kRead) == is_read &&
            !try_select_step(step, trace_totals[index]))
          step.path_index = kRemoved;
      }
    }
  }
  for (auto& [steps, attributes] : traces) {
    attributes.is_truncated |= std::erase_if(steps, [](const TraceSet::Step& step) {
                                 return step.path_index == kRemoved;
                               }) > 0;
  }
}

void SampleTrace(const PathTable& paths, TraceSet::Member& trace) {
  constexpr int64_t kMaxUnsampledFileCount = 100'000;
  const auto is_small_read = [&](const TraceSet::Step& step) {
    return step.kind == StepKind::kRead &&
           paths.GetFileSize(step.path_index) < kMinUnsampledFileBytes;
  };
  if (trace.attributes.is_sampled ||
      std::ranges::count_if(trace.steps, is_small_read) <= kMaxUnsampledFileCount) {
    return;
  }
  std::vector<uint64_t> name_hashes(paths.size());
  std::vector<uint64_t> min_hashes(paths.directories().size(), UINT64_MAX);
  for (const TraceSet::Step& step : trace.steps) {
    if (!is_small_read(step)) continue;
    name_hashes[step.path_index] = ComputeHash(paths.GetName(step.path_index)).GetPrefix();
    uint64_t& min_hash = min_hashes[paths.GetDirectory(step.path_index)];
    min_hash = std::min(min_hash, name_hashes[step.path_index]);
  }
  std::erase_if(trace.steps, [&](const TraceSet::Step& step) {
    return is_small_read(step) &&
           name_hashes[step.path_index] > std::max(UINT64_MAX / kSmallFilesPerSample,
                                                   min_hashes[paths.GetDirectory(step.path_index)]);
  });
  trace.attributes.is_sampled = true;
}

}  // namespace

size_t TraceSet::CountSteps() const {
  size_t step_count = 0;
  for (const Member& trace : traces) step_count += trace.steps.size();
  return step_count;
}

ProfileStep TraceSet::ExpandStep(const Step& step) const {
  return {paths.GetPath(step.path_index),
          step.kind == StepKind::kRead ? paths.GetFileSize(step.path_index) : 0, step.offset,
          step.length, step.kind};
}

TraceSet::Step InternStep(PathInterner& paths, const ProfileStep& step) {
  const uint32_t path_index =
      step.kind == StepKind::kListing
          ? paths.InternPath({step.path.empty() ? "" : step.path + '/'}, 0)
          : paths.InternPath(SplitPath::FromPath(step.path), step.file_size);
  return {path_index, step.kind, step.offset, step.length};
}

TraceSet::Member InternTrace(PathInterner& paths, const PathTable& source, TraceSet::Member trace) {
  std::vector<uint32_t> indexes = MarkUsedPaths(source, {&trace, 1});
  for (uint32_t index = 0; index < source.size(); ++index) {
    if (indexes[index] != kUnused)
      indexes[index] = paths.InternPath(source.GetSplitPath(index), source.GetFileSize(index));
  }
  for (TraceSet::Step& step : trace.steps) step.path_index = indexes[step.path_index];
  return trace;
}

TraceSet MakeTraceSet(const PathTable& paths, std::vector<TraceSet::Member> traces,
                      const TraceLimits& limits) {
  traces.resize(std::min(traces.size(), kMaxTracesPerSet));
  ApplyLimits(paths, limits, traces);
  PathTable sorted = SortUsedPaths(paths, traces);
  return {std::move(sorted), std::move(traces)};
}

TraceSet SampleSmallFiles(TraceSet set) {
  for (TraceSet::Member& trace : set.traces) SampleTrace(set.paths, trace);
  return MakeTraceSet(set.paths, std::move(set.traces));
}

TraceSet BuildTraceSet(std::span<const Trace> traces) {
  PathInterner paths;
  std::vector<TraceSet::Member> members;
  for (const auto& [steps, attributes] : traces) {
    members.push_back({{}, attributes});
    for (const ProfileStep& step : steps) members.back().steps.push_back(InternStep(paths, step));
  }
  return MakeTraceSet(paths.table(), std::move(members));
}

Trace ExpandTrace(const TraceSet& set, size_t trace_index) {
  const TraceSet::Member& member = set.traces[trace_index];
  Trace trace{.attributes = member.attributes};
  uint64_t path_bytes = 0;
  for (const TraceSet::Step& step : member.steps) {
    path_bytes += set.paths.GetSplitPath(step.path_index).size();
    if (path_bytes > TraceLimits().set_path_bytes) {
      trace.attributes.is_truncated = true;
      break;
    }
    trace.steps.push_back(set.ExpandStep(step));
  }
  return trace;
}

}  // namespace zenith
