#include "trace/trace_mapping.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/thread_pool.h"
#include "trace/new_files.h"
#include "trace/path_lookup.h"
#include "trace/step_resolver.h"
#include "trace/trace_model.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

constexpr uint32_t kNoPath = UINT32_MAX;

uint64_t RoundToPage(uint64_t offset) {
  return (offset + kTracePageBytes / 2) / kTracePageBytes * kTracePageBytes;
}

class TraceMapper {
 public:
  explicit TraceMapper(const MappingContext& context) : context_(context) {}

  StatusOr<MappedTraceSet> MapSets(std::span<const TraceSet> sets) {
    for (const TraceSet& set : sets) CopyTraces(set, /*may_repeat_paths=*/sets.size() > 1);
    const size_t task_count = context_.thread_count;
    ZENITH_RETURN_IF_ERROR(RunInParallel(task_count, context_.thread_count, [&](size_t task) {
      return ResolvePaths(paths_.size() * task / task_count,
                          paths_.size() * (task + 1) / task_count);
    }));
    ZENITH_RETURN_IF_ERROR(AlignRebuiltFiles());
    std::vector<uint8_t> are_changed(result_.traces.size());
    ZENITH_RETURN_IF_ERROR(
        RunInParallel(result_.traces.size(), context_.thread_count, [&](size_t index) {
          are_changed[index] = MapSteps(result_.traces[index]) ? 1 : 0;
          return OkStatus();
        }));
    if (context_.predecessor) ZENITH_RETURN_IF_ERROR(AddNewFiles(context_, result_));
    for (size_t index = 0; index < are_changed.size(); ++index) {
      if (are_changed[index] != 0) result_.traces[index].attributes.is_exact = false;
    }
    return std::move(result_);
  }

 private:
  struct PathState {
    bool is_resolved = false;
    bool is_renamed = false;
    std::shared_ptr<const OffsetMap> offsets;  // Set for a rebuilt file.
  };

  // The paths of a set stay in their order, so that a resolver stays within few directories.
  void CopyTraces(const TraceSet& set, bool may_repeat_paths) {
    std::vector<std::array<uint32_t, 4>> indexes(set.paths.size(),
                                                 {kNoPath, kNoPath, kNoPath, kNoPath});
    const auto get_index = [&](const TraceSet::Step& step) -> uint32_t& {
      return indexes[step.path_index][static_cast<size_t>(step.kind)];
    };
    for (const TraceSet::Member& trace : set.traces) {
      for (const TraceSet::Step& step : trace.steps) get_index(step) = 0;
    }
    for (uint32_t path_index = 0; path_index < set.paths.size(); ++path_index) {
      for (const StepKind kind :
           {StepKind::kRead, StepKind::kLookup, StepKind::kAbsent, StepKind::kListing}) {
        uint32_t& index = get_index({path_index, kind});
        if (index != kNoPath) index = AddPath(set.paths, path_index, kind, may_repeat_paths);
      }
    }
    for (const TraceSet::Member& trace : set.traces) {
      for (TraceSet::Step& step : result_.traces.emplace_back(trace).steps) {
        step.path_index = get_index(step);
      }
    }
  }

  uint32_t AddPath(const PathTable& paths, uint32_t index, StepKind kind, bool may_be_repeated) {
    const uint64_t size = kind == StepKind::kRead ? paths.GetFileSize(index) : 0;
    if (may_be_repeated) {
      const auto [prefix, name] = paths.GetSplitPath(index);
      const auto [found, is_new] =
          path_indexes_.try_emplace({prefix, name, kind, size}, paths_.size());
      if (!is_new) return found->second;
    }
    paths_.push_back({.old_path = paths.GetPath(index), .kind = kind, .old_size = size});
    states_.emplace_back();
    return paths_.size() - 1;
  }

  // Each thread may wait for catalogs, one round trip at a time.
  Status ResolvePaths(size_t index, size_t end_index) {
    const TreeReader& reader = context_.reader;
    const ReleaseLocation& release = context_.release;
    StepResolver resolver(release.root, release.path);
    std::optional<StepResolver> old_resolver;
    if (const auto& predecessor = context_.predecessor)
      old_resolver.emplace(predecessor->root, predecessor->path);
    for (; index < end_index; ++index) {
      MappedPath& path = paths_[index];
      const ProfileStep step{.path = path.old_path, .kind = path.kind};
      ZENITH_ASSIGN_OR_RETURN(auto resolved, resolver.ResolvePath(reader, step));
      if (!resolved) continue;
      states_[index].is_resolved = true;
      path.path = std::move(resolved->step.path);
      states_[index].is_renamed = JoinStepPath(release.path, path.old_path) != path.path;
      path.kind = resolved->step.kind;
      if (path.kind != StepKind::kRead) continue;
      path.size = resolved->entry->size;
      // Copy the entry, because `resolved->entry` would keep its whole listing in memory.
      if (path.IsRebuilt()) path.entry = std::make_shared<Entry>(*resolved->entry);
      if (!old_resolver || !(context_.keeps_predecessors || path.IsRebuilt())) continue;
      resolved = old_resolver->ResolvePath(reader, step).value_or(std::nullopt);
      if (resolved) path.predecessor = std::make_shared<Entry>(*resolved->entry);
    }
    return OkStatus();
  }

  Status AlignRebuiltFiles() {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < paths_.size(); ++index) {
      if (states_[index].is_resolved && paths_[index].IsRebuilt()) indexes.push_back(index);
    }
    std::ranges::stable_sort(indexes, std::greater(),
                             [&](uint32_t index) { return paths_[index].size; });
    return RunInParallel(indexes.size(), context_.thread_count, [&](size_t rank) {
      const MappedPath& file = paths_[indexes[rank]];
      const bool is_aligned = context_.aligner != nullptr && rank < kMaxAlignedFileCount &&
                              file.size >= kMinAlignedFileBytes && file.predecessor != nullptr &&
                              file.predecessor->size == file.old_size;
      states_[indexes[rank]].offsets =
          is_aligned ? context_.aligner->AlignFiles(*file.predecessor, *file.entry)
                     : std::make_shared<OffsetMap>(file.old_size, file.size);
      return OkStatus();
    });
  }

  // Returns true if the steps have changed.
  bool MapSteps(TraceSet::Member& trace) const {
    auto& [steps, attributes] = trace;
    const uint64_t margin_bytes = attributes.is_exact ? kExactMarginBytes : 0;
    const auto read_count = std::ranges::count(steps, StepKind::kRead, &TraceSet::Step::kind);
    const auto is_lost = [&](const TraceSet::Step& step) {
      return !states_[step.path_index].is_resolved;
    };
    bool is_changed = std::erase_if(steps, is_lost) > 0;
    if (4 * std::ranges::count(steps, StepKind::kRead, &TraceSet::Step::kind) <= read_count) {
      steps.clear();
    }
    std::vector<TraceSet::Step*> moved_steps;
    for (TraceSet::Step& step : steps) {
      const MappedPath& path = paths_[step.path_index];
      is_changed |= std::exchange(step.kind, path.kind) != path.kind || path.IsRebuilt() ||
                    states_[step.path_index].is_renamed;
      if (path.IsRebuilt()) moved_steps.push_back(&step);
    }
    MoveRanges(std::move(moved_steps), margin_bytes);
    std::erase_if(steps, [](const TraceSet::Step& step) {
      return step.kind == StepKind::kRead && step.length == 0;
    });
    return is_changed;
  }

  // Makes the ranges disjoint, which can leave a step with length 0. Workers load whole extents, so
  // rounding to the nearest page loses nothing; rounding outward would accumulate.
  void MoveRanges(std::vector<TraceSet::Step*> steps, uint64_t margin_bytes) const {
    std::ranges::stable_sort(steps, {}, [](const TraceSet::Step* step) {
      return std::pair(step->path_index, step->offset);
    });
    uint32_t previous_path_index = kNoPath;
    uint64_t previous_end = 0;
    for (TraceSet::Step* step : steps) {
      const OffsetMap& offsets = *states_[step->path_index].offsets;
      const uint64_t size = paths_[step->path_index].size;
      uint64_t begin = std::min(RoundToPage(offsets.MapOffset(step->offset)),
                                RoundUpToPage(size) - kTracePageBytes);
      uint64_t end = offsets.MapOffset(step->offset + step->length);
      if (end < size) end = std::max(RoundToPage(end), begin + kTracePageBytes);
      begin -= std::min(begin, margin_bytes);
      end = std::min(end + margin_bytes, size);
      if (std::exchange(previous_path_index, step->path_index) == step->path_index &&
          begin <= previous_end + kMaxFilledGapBytes) {
        begin = previous_end;
      }
      previous_end = std::max(begin, end);
      step->offset = begin;
      step->length = previous_end - begin;
    }
  }

  const MappingContext& context_;
  MappedTraceSet result_;
  std::deque<MappedPath>& paths_ = result_.paths;
  std::vector<PathState> states_;  // By index in paths_.
  absl::flat_hash_map<std::tuple<std::string_view, std::string_view, StepKind, uint64_t>, uint32_t>
      path_indexes_;
};

}  // namespace

StatusOr<MappedTraceSet> MapTraces(const MappingContext& context, std::span<const TraceSet> sets) {
  return TraceMapper(context).MapSets(sets);
}

TraceSet BuildMappedSet(const MappedTraceSet& mapped, std::string_view release) {
  std::vector<uint32_t> indexes(mapped.paths.size(), kNoPath);
  for (const TraceSet::Member& trace : mapped.traces) {
    for (const TraceSet::Step& step : trace.steps) indexes[step.path_index] = 0;
  }
  // In the order of `mapped.paths`, which changes the directory seldom.
  PathInterner paths;
  for (size_t index = 0; index < indexes.size(); ++index) {
    const MappedPath& path = mapped.paths[index];
    if (std::exchange(indexes[index], kNoPath) == kNoPath || !IsAtOrBelow(path.path, release))
      continue;
    const ProfileStep step{.path = std::string(GetRelativePath(path.path, release)),
                           .file_size = path.size,
                           .kind = path.kind};
    indexes[index] = InternStep(paths, step).path_index;
  }
  std::vector<TraceSet::Member> traces = mapped.traces;
  for (auto& [steps, attributes] : traces) {
    for (TraceSet::Step& step : steps) step.path_index = indexes[step.path_index];
    std::erase_if(steps, [](const TraceSet::Step& step) { return step.path_index == kNoPath; });
  }
  return MakeTraceSet(paths.table(), std::move(traces));
}

}  // namespace zenith
