#include "trace/trace_model.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "trace/tuning.h"

namespace zenith {
namespace {

// Where a step begins or ends. A metadata step has the range from 0 to 1.
struct Boundary {
  uint64_t offset = 0;
  StepKind kind = StepKind::kRead;
  int8_t depth_change = 0;
};

uint64_t GetEndOffset(uint64_t offset, uint64_t length) {
  return offset + std::max<uint64_t>(length, 1);
}

void NormalizeSteps(TraceSet& set) {
  uint64_t max_unit_count = 0;
  for (size_t index = 0; index < set.traces.size(); ++index) {
    std::vector<TraceSet::Step>& steps = set.traces[index].steps;
    uint64_t remaining_bytes = TraceModel::kMaxBytesPerTrace;
    size_t step_count = 0;
    for (; step_count < steps.size() && remaining_bytes > 0; ++step_count) {
      auto& [path_index, kind, offset, length] = steps[step_count];
      // Whole pages also bound the number of units that overlapping steps can cover.
      length = std::min(RoundUpToPage(length + offset % kTracePageBytes), remaining_bytes);
      offset -= offset % kTracePageBytes;
      remaining_bytes -= length;
      length = std::min(length, set.paths[path_index].file_size - offset);
      max_unit_count += 2 + length / TraceModel::kMaxUnitBytes;
    }
    steps.resize(step_count);
    if (max_unit_count * (index + 1) > trace_tuning::kMaxUnitsTimesTraces) set.traces.resize(index);
  }
}

}  // namespace

TraceModel::TraceModel(TraceSet set) {
  NormalizeSteps(set);
  paths_ = std::move(set.paths);
  CutUnits(set);
  for (const TraceUnit& unit : units_) {
    cost_sums_.push_back(cost_sums_.back() +
                         std::max<uint64_t>(unit.length, trace_tuning::kMinUnitCostBytes));
  }
  readers_.resize(paths_.size());
  for (const TraceSet::Member& trace : set.traces) AddOrder(trace);
}

void TraceModel::CutUnits(const TraceSet& set) {
  // A counting sort by path leaves only short lists to sort by offset.
  std::vector<uint32_t> begin_indexes(paths_.size() + 1);
  for (const TraceSet::Member& trace : set.traces) {
    for (const TraceSet::Step& step : trace.steps) begin_indexes[step.path_index] += 2;
  }
  std::partial_sum(begin_indexes.begin(), begin_indexes.end(), begin_indexes.begin());
  std::vector<Boundary> all_boundaries(begin_indexes.back());
  for (const TraceSet::Member& trace : set.traces) {
    for (const auto& [path_index, kind, offset, length] : trace.steps) {
      all_boundaries[--begin_indexes[path_index]] = {offset, kind, 1};
      all_boundaries[--begin_indexes[path_index]] = {GetEndOffset(offset, length), kind, -1};
    }
  }

  for (uint32_t path_index = 0; path_index < paths_.size(); ++path_index) {
    first_units_.push_back(units_.size());
    const std::span boundaries(all_boundaries.begin() + begin_indexes[path_index],
                               all_boundaries.begin() + begin_indexes[path_index + 1]);
    std::ranges::sort(boundaries, {},
                      [](const Boundary& item) { return std::pair(item.kind, item.offset); });
    int depth = 0;
    uint64_t offset = 0;
    for (const Boundary& boundary : boundaries) {
      while (depth > 0 && offset < boundary.offset) {
        const auto length = static_cast<uint32_t>(
            std::min(boundary.offset - offset, kMaxUnitBytes - offset % kMaxUnitBytes));
        units_.push_back(
            {offset, boundary.kind == StepKind::kRead ? length : 0, path_index, 0, boundary.kind});
        offset += length;
      }
      offset = boundary.offset;
      depth += boundary.depth_change;
    }
  }
  first_units_.push_back(units_.size());
}

void TraceModel::AddOrder(const TraceSet::Member& trace) {
  const TraceMask bit = TraceMask{1} << traces_.size();
  TraceOrder& added = traces_.emplace_back();
  added.attributes = trace.attributes;
  added.positions.resize(units_.size());
  for (const TraceSet::Step& step : trace.steps) {
    for (auto [unit, end] = FindUnits(step); unit < end; ++unit) {
      if ((units_[unit].traces & bit) != 0) continue;
      units_[unit].traces |= bit;
      if (step.kind == StepKind::kRead) readers_[step.path_index] |= bit;
      added.positions[unit] = added.order.size();
      added.order.push_back(unit);
    }
  }
}

uint32_t TraceModel::GetFilePosition(size_t trace, uint32_t path_index) const {
  uint32_t position = UINT32_MAX;
  for (auto [unit, end] = FindPathUnits(path_index); unit < end; ++unit) {
    if (units_[unit].kind == StepKind::kRead && (units_[unit].traces >> trace & 1) != 0) {
      position = std::min(position, GetPosition(trace, unit));
    }
  }
  return position;
}

std::optional<uint32_t> TraceModel::FindPath(std::string_view path) const {
  const auto found = std::ranges::lower_bound(paths_, path, {}, &TraceSet::Path::path);
  if (found == paths_.end() || found->path != path) return std::nullopt;
  return found - paths_.begin();
}

std::pair<uint32_t, uint32_t> TraceModel::FindUnits(const TraceSet::Step& step) const {
  const auto last = units_.begin() + first_units_[step.path_index + 1];
  const auto begin = std::partition_point(
      units_.begin() + first_units_[step.path_index], last, [&](const TraceUnit& unit) {
        return std::pair(unit.kind, GetEndOffset(unit.offset, unit.length)) <=
               std::pair(step.kind, step.offset);
      });
  const auto end = std::find_if(begin, last, [&](const TraceUnit& unit) {
    return unit.kind != step.kind || unit.offset >= GetEndOffset(step.offset, step.length);
  });
  return {begin - units_.begin(), end - units_.begin()};
}

std::pair<uint32_t, uint32_t> TraceModel::FindSubtreeUnits(std::string_view prefix) const {
  const auto begin = std::ranges::lower_bound(paths_, prefix, {}, &TraceSet::Path::path);
  const auto end = std::partition_point(begin, paths_.end(), [&](const TraceSet::Path& item) {
    return item.path.starts_with(prefix);
  });
  return {first_units_[begin - paths_.begin()], first_units_[end - paths_.begin()]};
}

ProfileStep TraceModel::GetStep(uint32_t unit) const {
  const auto& [offset, length, path_index, traces, kind] = units_[unit];
  const auto& [path, file_size] = paths_[path_index];
  return {path, kind == StepKind::kRead ? file_size : 0, offset, length, kind};
}

uint64_t TraceModel::EstimateMemoryBytes() const {
  uint64_t byte_count = units_.size() * (sizeof(TraceUnit) + sizeof(uint64_t) +
                                         traces_.size() * 2 * sizeof(uint32_t));
  for (const TraceSet::Path& path : paths_) byte_count += sizeof(path) + path.path.size();
  return byte_count;
}

}  // namespace zenith
