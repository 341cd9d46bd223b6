#include "publish/start_packs/read_mapping.h"

#include <algorithm>

#include "publish/tuning.h"

namespace zenith {
namespace {

// Returns the size of the smallest directory that holds the release and the sorted `paths`.
StatusOr<uint64_t> GetReleaseBytes(const MappingContext& context, const PathTable& paths) {
  if (paths.size() == 0) return 0;
  ZENITH_ASSIGN_OR_RETURN(TreePath directory, ParseTreePath(context.release.path));
  for (const std::string& text : {paths.GetPath(0), paths.GetPath(paths.size() - 1)}) {
    ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(text));
    while (!HasPathPrefix(path, directory)) directory.pop_back();
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          context.reader.LookUpPath(context.release.root, directory));
  return GetSubtreeCounts(*entry).byte_count;
}

// Appends the distinct paths that the traces of `mapped` read to `paths` and `histories`, in
// ascending order. Returns the new index of each of `mapped.paths`.
std::vector<uint32_t> SortPaths(const MappedTraceSet& mapped, PathTable& paths,
                                std::vector<FileHistory>& histories) {
  std::vector<uint32_t> new_indexes(mapped.paths.size());
  std::vector<uint32_t> order;
  for (const TraceSet::Member& trace : mapped.traces) {
    for (const TraceSet::Step& step : trace.steps) {
      if (std::exchange(new_indexes[step.path_index], 1) == 0) order.push_back(step.path_index);
    }
  }
  const auto get_key = [&](uint32_t index) {
    const auto [prefix, name] = SplitPath::FromPath(mapped.paths[index].path);
    return std::pair(prefix, name);
  };
  std::ranges::stable_sort(order, {}, get_key);
  for (const uint32_t index : order) {
    const auto [prefix, name] = get_key(index);
    const bool is_new_directory = paths.size() == 0 || paths.directories().back().prefix != prefix;
    if (is_new_directory) paths.AppendDirectory(prefix);
    if (is_new_directory || paths.GetName(paths.size() - 1) != name) {
      paths.AppendName(paths.directories().size() - 1, name, mapped.paths[index].size);
      histories.push_back({mapped.paths[index].predecessor});
    }
    new_indexes[index] = paths.size() - 1;
  }
  return new_indexes;
}

}  // namespace

StatusOr<MappedTraces> MapReads(const MappingContext& context, std::vector<TraceSet> sets) {
  for (TraceSet& set : sets) {
    for (TraceSet::Member& trace : set.traces) {
      std::erase_if(trace.steps, [](const auto& step) { return step.kind != StepKind::kRead; });
    }
  }
  ZENITH_ASSIGN_OR_RETURN(MappedTraceSet mapped, MapTraces(context, sets));
  TraceSet result;
  std::vector<FileHistory> histories;
  const std::vector<uint32_t> new_indexes = SortPaths(mapped, result.paths, histories);
  ZENITH_ASSIGN_OR_RETURN(const uint64_t release_bytes, GetReleaseBytes(context, result.paths));
  size_t step_count = 0;
  for (TraceSet::Member& trace : mapped.traces) {
    double read_bytes = 0;
    for (const TraceSet::Step& step : trace.steps) read_bytes += static_cast<double>(step.length);
    if (trace.steps.empty() || read_bytes > publish_tuning::kMaxReadFraction * release_bytes ||
        result.traces.size() == kMaxTracesPerSet ||
        step_count + trace.steps.size() > kMaxTraceSetSteps) {
      continue;
    }
    for (TraceSet::Step& step : trace.steps) {
      const bool is_rebuilt = mapped.paths[step.path_index].IsRebuilt();
      step.path_index = new_indexes[step.path_index];
      if (is_rebuilt) {
        histories[step.path_index].scaled_traces |= TraceMask{1} << result.traces.size();
      }
    }
    step_count += trace.steps.size();
    result.traces.push_back(std::move(trace));
  }
  return MappedTraces{TraceModel(std::move(result)), std::move(histories), release_bytes};
}

}  // namespace zenith
