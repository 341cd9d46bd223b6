#include "trace/trace_model.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "trace/tuning.h"

namespace zenith {
namespace {

constexpr uint32_t kNoPosition = UINT32_MAX;

// Where a step begins or ends. A metadata step has the range from 0 to 1.
struct Boundary {
  uint64_t offset = 0;
  StepKind kind = StepKind::kRead;
  uint8_t trace = 0;
  int8_t depth_change = 0;
};

uint64_t GetEndOffset(uint64_t offset, uint64_t length) {
  return offset + std::max<uint64_t>(length, 1);
}

void RoundStepsToPages(const PathTable& paths, TraceSet::Member& trace) {
  uint64_t remaining_bytes = TraceModel::kMaxBytesPerTrace;
  size_t step_count = 0;
  for (; step_count < trace.steps.size() && remaining_bytes > 0; ++step_count) {
    auto& [path_index, kind, offset, length] = trace.steps[step_count];
    // Whole pages also bound the number of units that overlapping steps can cover.
    length = std::min(RoundUpToPage(length + offset % kTracePageBytes), remaining_bytes);
    offset -= offset % kTracePageBytes;
    remaining_bytes -= length;
    length = std::min(length, paths.GetFileSize(path_index) - offset);
  }
  trace.attributes.is_truncated |= remaining_bytes == 0;
  trace.steps.resize(step_count);
}

}  // namespace

TraceModel::TraceModel(TraceSet set) : paths_(std::move(set.paths)), readers_(paths_.size()) {
  for (TraceSet::Member& trace : set.traces) RoundStepsToPages(paths_, trace);
  while (!CutUnits(set.traces)) set.traces.resize(set.traces.size() / 2);
  cost_sums_.reserve(units_.size() + 1);
  for (const auto& [prefix, first_path, end_path] : paths_.directories()) {
    TracedDirectory directory{prefix, first_units_[first_path], first_units_[end_path]};
    for (uint32_t index = directory.first_unit; index < directory.end_unit; ++index) {
      const TraceUnit& unit = units_[index];
      directory.traces |= unit.traces;
      if (unit.kind == StepKind::kRead) readers_[unit.path_index] |= unit.traces;
      cost_sums_.push_back(cost_sums_.back() +
                           std::max<uint64_t>(unit.length, trace_tuning::kMinUnitCostBytes));
    }
    directories_.push_back(directory);
  }
  positions_.resize(first_positions_.back(), kNoPosition);
  for (const TraceSet::Member& trace : set.traces) AddOrder(trace);
}

bool TraceModel::CutUnits(std::span<const TraceSet::Member> traces) {
  // A counting sort by path leaves only short lists to sort by offset. Each element is the index of
  // a step times kMaxTracesPerSet, plus that of its trace.
  std::vector<uint32_t> begin_indexes(paths_.size() + 1);
  for (const TraceSet::Member& trace : traces) {
    for (const TraceSet::Step& step : trace.steps) ++begin_indexes[step.path_index];
  }
  std::partial_sum(begin_indexes.begin(), begin_indexes.end(), begin_indexes.begin());
  std::vector<uint32_t> sorted_steps(begin_indexes.back());
  for (size_t trace = 0; trace < traces.size(); ++trace) {
    for (size_t index = 0; const TraceSet::Step& step : traces[trace].steps) {
      sorted_steps[--begin_indexes[step.path_index]] = index++ * kMaxTracesPerSet + trace;
    }
  }

  units_.clear();
  first_units_.clear();
  first_positions_ = {0};
  std::vector<Boundary> boundaries;
  std::array<int, kMaxTracesPerSet> depths{};
  for (uint32_t path_index = 0; path_index < paths_.size(); ++path_index) {
    first_units_.push_back(units_.size());
    boundaries.clear();
    for (uint32_t index = begin_indexes[path_index]; index < begin_indexes[path_index + 1];
         ++index) {
      const auto trace = static_cast<uint8_t>(sorted_steps[index] % kMaxTracesPerSet);
      const TraceSet::Step& step = traces[trace].steps[sorted_steps[index] / kMaxTracesPerSet];
      boundaries.push_back({step.offset, step.kind, trace, 1});
      boundaries.push_back({GetEndOffset(step.offset, step.length), step.kind, trace, -1});
    }
    std::ranges::sort(boundaries, {},
                      [](const Boundary& item) { return std::pair(item.kind, item.offset); });
    TraceMask mask = 0;
    uint64_t offset = 0;
    for (const auto& [end_offset, kind, trace, depth_change] : boundaries) {
      while (mask != 0 && offset < end_offset) {
        const auto length = static_cast<uint32_t>(
            std::min(end_offset - offset, kMaxUnitBytes - offset % kMaxUnitBytes));
        units_.push_back({offset, kind == StepKind::kRead ? length : 0, path_index, mask, kind});
        first_positions_.push_back(first_positions_.back() + std::popcount(mask));
        if (first_positions_.back() > trace_tuning::kMaxPositionCount) return false;
        offset += length;
      }
      offset = end_offset;
      mask = (depths[trace] += depth_change) > 0 ? mask | 1U << trace : mask & ~(1U << trace);
    }
  }
  first_units_.push_back(units_.size());
  units_.shrink_to_fit();
  return true;
}

void TraceModel::AddOrder(const TraceSet::Member& trace) {
  TraceOrder added{trace.attributes};
  added.order.reserve(trace.steps.size());
  for (const TraceSet::Step& step : trace.steps) {
    for (auto [unit, end] = FindUnits(step); unit < end; ++unit) {
      uint32_t& position = positions_[GetPositionIndex(traces_.size(), unit)];
      if (position != kNoPosition) continue;
      position = added.order.size();
      added.order.push_back(unit);
    }
  }
  traces_.push_back(std::move(added));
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
  const auto [index, end_index] = paths_.FindSubtree(prefix);
  if (index == end_index) return {};
  return {directories_[index].first_unit, directories_[end_index - 1].end_unit};
}

ProfileStep TraceModel::GetStep(uint32_t unit) const {
  const auto& [offset, length, path_index, traces, kind] = units_[unit];
  return {paths_.GetPath(path_index), kind == StepKind::kRead ? paths_.GetFileSize(path_index) : 0,
          offset, length, kind};
}

uint64_t TraceModel::EstimateMemoryBytes() const {
  return units_.size() * (sizeof(TraceUnit) + sizeof(uint64_t) + sizeof(uint32_t)) +
         (positions_.size() + paths_.size()) * 2 * sizeof(uint32_t) +
         directories_.size() * sizeof(TracedDirectory) + paths_.EstimateMemoryBytes();
}

}  // namespace zenith
