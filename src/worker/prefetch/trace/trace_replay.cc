#include "worker/prefetch/trace/trace_replay.h"

#include <algorithm>
#include <bit>

namespace zenith {
namespace {

// Windows and budgets count bytes of content. A smaller unit costs about as much CPU time as this.
constexpr uint64_t kMinUnitCostBytes = 8 * kKiB;
// What a read that was not prefetched costs: the two blocks that the kernel's read-ahead spans.
constexpr uint64_t kMissBytes = 256 * kKiB;
constexpr uint64_t kFirstWindowBytes = 2 * kMiB;
constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
constexpr uint64_t kChunksPerWindow = 8;
constexpr double kInitialBudgetBytes = 16 * kMiB;
// The budget that each confirmed byte earns, and the least that each missed byte earns.
constexpr double kWasteRatio = 0.5;
constexpr double kMinWasteRatio = 0.05;
constexpr size_t kMatchedObservationCount = 32;
// The WAN's bandwidth-delay product is 125 MB at 10 Gbit/s and 100 ms.
constexpr uint64_t kDistantWindowBytes = 256 * kMiB;
constexpr size_t kMaxScannedUnits = 65'536;
// After this many requests for resident units, the kernel has evidently evicted them.
constexpr uint32_t kMaxResidentMissCount = 8;

uint64_t GetCostBytes(const TraceUnit& unit) {
  return std::max<uint64_t>(unit.length, kMinUnitCostBytes);
}

}  // namespace

TraceReplay::TraceReplay(const TraceModel& model, ResidentUnits& resident, uint64_t seed)
    : model_(model),
      resident_(resident),
      generation_(++resident.generation),
      random_(seed),
      states_(model.units().size()),
      budget_(std::make_shared<ReplayBudget>(ReplayBudget{kInitialBudgetBytes})) {
  resident_.units.resize(model.units().size());
}

bool TraceReplay::MatchTraces(TraceMask traces) {
  if (recent_masks_.size() == kMatchedObservationCount) recent_masks_.pop_front();
  recent_masks_.push_back(traces);
  TraceMask common_traces = traces;
  for (const TraceMask mask : recent_masks_) common_traces &= mask;
  // A job that fits no trace throughout is a new program, which resembles others only in parts.
  if (common_traces == 0) common_traces = traces;
  return std::exchange(matching_traces_, common_traces) != common_traces;
}

bool TraceReplay::IsAgreed(uint32_t unit) const {
  return (model_.units()[unit].traces & matching_traces_) == matching_traces_;
}

bool TraceReplay::IsResident(uint32_t unit) const {
  return resident_.units[unit].generation >= resident_.min_generation;
}

void TraceReplay::DetectEviction(uint32_t observed_unit) {
  const auto& [chunk, generation] = resident_.units[observed_unit];
  const bool may_be_in_flight = generation >= generation_ || (chunk && chunk->checkpoint);
  if (!IsResident(observed_unit) || may_be_in_flight ||
      ++resident_miss_count_ != kMaxResidentMissCount) {
    return;
  }
  resident_.min_generation = generation_;
  for (uint32_t unit = 0; unit < states_.size(); ++unit) {
    if (!IsResident(unit)) states_[unit].is_selected = false;
  }
}

void TraceReplay::ConfirmChunk(ReplayChunk& chunk, ReplayPlan& plan) {
  const auto cost_bytes = static_cast<double>(chunk.cost_bytes);
  chunk.budget->available_bytes += cost_bytes * (1 + kWasteRatio);
  chunk.budget->confirmed_bytes += cost_bytes;
  progress_bytes_ += chunk.cost_bytes;
  plan.confirmed_bytes += chunk.content_bytes;
  std::ranges::copy(std::exchange(chunk.units, {}), std::back_inserter(plan.inferred));
  chunk.checkpoint.reset();
}

void TraceReplay::RecordMiss(uint32_t unit) {
  resident_.units[unit] = {nullptr, resident_.generation};
  const uint64_t length = model_.units()[unit].length;
  progress_bytes_ += std::max(length, kMissBytes);
  // The traces could have avoided this miss, so they get more budget, unless they are mostly wrong.
  const double hit_rate =
      (budget_->confirmed_bytes + kFirstWindowBytes) / (budget_->spent_bytes + kFirstWindowBytes);
  budget_->available_bytes +=
      hit_rate * hit_rate * static_cast<double>(std::max(length, kMissBytes)) +
      kMinWasteRatio * static_cast<double>(length);
}

std::string_view TraceReplay::EnterDirectories(std::string_view path) {
  std::string_view outermost;
  for (size_t slash = path.rfind('/');
       slash != std::string_view::npos && entered_directories_.insert(path.substr(0, slash)).second;
       slash = path.rfind('/', slash - 1)) {
    outermost = path.substr(0, slash + 1);
  }
  return outermost;
}

void TraceReplay::ObserveUnit(uint32_t unit, bool is_site_cold, ReplayPlan& plan) {
  UnitState& state = states_[unit];
  if (state.is_observed) return;
  state.is_observed = true;
  const TraceUnit& touched = model_.units()[unit];
  const bool has_new_match = MatchTraces(touched.traces);
  const std::string_view directory = EnterDirectories(model_.paths()[touched.path_index].path);
  DetectEviction(unit);
  uint64_t window_bytes = kFirstWindowBytes;
  if (!IsResident(unit)) {
    RecordMiss(unit);
  } else if (const auto& chunk = resident_.units[unit].chunk) {
    window_bytes = chunk->window_bytes;
    if (chunk->checkpoint == unit) {
      window_bytes = std::min<uint64_t>(2 * window_bytes, kMaxWindowBytes);
      ConfirmChunk(*chunk, plan);
    } else if (!has_new_match && directory.empty()) {
      return;  // The job has overtaken the transfer.
    }
  }
  if (is_site_cold && (has_new_match || progress_bytes_ >= next_distant_progress_bytes_)) {
    RequestDistantUnits(unit, plan);
  }
  if (budget_->available_bytes <= 0) return;
  RequestUnits(SelectUnits(unit, window_bytes, directory), window_bytes, plan);
}

void TraceReplay::RequestDistantUnits(uint32_t unit, ReplayPlan& plan) {
  next_distant_progress_bytes_ = progress_bytes_ + kDistantWindowBytes / kChunksPerWindow;
  for (const uint32_t distant : SelectUnits(unit, kDistantWindowBytes, {})) {
    if (distant_bytes_ > kDistantWindowBytes + 2 * progress_bytes_) break;
    if (states_[distant].is_distant || IsResident(distant)) continue;
    states_[distant].is_distant = true;
    distant_bytes_ += GetCostBytes(model_.units()[distant]);
    plan.distant.push_back({distant});
  }
}

std::vector<uint32_t> TraceReplay::SelectUnits(uint32_t unit, uint64_t window_bytes,
                                               std::string_view directory) const {
  const int trace = std::countr_zero(matching_traces_);
  const std::span<const uint32_t> order = model_.GetOrder(trace);
  const size_t position = model_.GetPosition(trace, unit);
  const auto is_in_directory = [&](size_t index) {
    return !directory.empty() &&
           model_.paths()[model_.units()[order[index]].path_index].path.starts_with(directory);
  };
  size_t begin = position;
  while (begin > 0 && position - begin < kMaxScannedUnits / 2 && is_in_directory(begin - 1))
    --begin;

  std::vector<uint32_t> selected;
  uint64_t scanned_bytes = 0;
  uint64_t selected_bytes = 0;
  bool has_left_directory = false;
  for (size_t index = begin; index < std::min(order.size(), begin + kMaxScannedUnits); ++index) {
    has_left_directory = has_left_directory || !is_in_directory(index);
    const bool has_partial_chunk =
        selected_bytes > 0 && selected_bytes < window_bytes / kChunksPerWindow;
    if (scanned_bytes >= window_bytes && has_left_directory && !has_partial_chunk) break;
    const uint32_t next = order[index];
    if (!IsAgreed(next)) continue;
    const bool is_new = !states_[next].is_selected && !states_[next].is_observed;
    if (is_new) selected.push_back(next);
    if (is_new && !IsResident(next)) selected_bytes += GetCostBytes(model_.units()[next]);
    // What other jobs have loaded has no checkpoints for this one, so the window extends beyond it.
    if (index > position && !(is_new && IsResident(next))) {
      scanned_bytes += GetCostBytes(model_.units()[next]);
    }
  }
  return selected;
}

void TraceReplay::RequestUnits(std::span<const uint32_t> units, uint64_t window_bytes,
                               ReplayPlan& plan) {
  uint64_t total_bytes = 0;
  size_t unit_count = 0;
  for (; unit_count < units.size() && static_cast<double>(total_bytes) < budget_->available_bytes;
       ++unit_count) {
    if (!IsResident(units[unit_count]))
      total_bytes += GetCostBytes(model_.units()[units[unit_count]]);
  }
  units = units.first(unit_count);
  budget_->available_bytes -= static_cast<double>(total_bytes);
  budget_->spent_bytes += static_cast<double>(total_bytes);
  const uint64_t chunk_count =
      std::clamp<uint64_t>(total_bytes * kChunksPerWindow / window_bytes, 1, kChunksPerWindow);
  while (!units.empty()) {
    const auto chunk =
        std::make_shared<ReplayChunk>(ReplayChunk{.window_bytes = window_bytes, .budget = budget_});
    std::optional<size_t> checkpoint_index;
    uint64_t read_cost_bytes = 0;
    for (; !units.empty() && chunk->cost_bytes <= total_bytes / chunk_count;
         units = units.subspan(1)) {
      const uint32_t unit = units.front();
      chunk->units.push_back(unit);
      states_[unit].is_selected = true;
      if (IsResident(unit)) continue;
      resident_.units[unit] = {chunk, resident_.generation};
      const TraceUnit& requested = model_.units()[unit];
      const uint64_t cost_bytes = GetCostBytes(requested);
      chunk->cost_bytes += cost_bytes;
      chunk->content_bytes += requested.length;
      // A draw in proportion to cost makes the confirmed bytes an unbiased estimate of those used.
      if (requested.kind == StepKind::kRead &&
          random_() % (read_cost_bytes += cost_bytes) < cost_bytes) {
        checkpoint_index = plan.requested.size();
      }
      plan.requested.push_back({unit});
    }
    if (chunk->cost_bytes == 0) return ConfirmChunk(*chunk, plan);
    plan.requested_bytes += chunk->content_bytes;
    ReplayPlan::Item& checkpoint =
        plan.requested[checkpoint_index.value_or(plan.requested.size() - 1)];
    checkpoint.is_checkpoint = true;
    chunk->checkpoint = checkpoint.unit;
  }
}

}  // namespace zenith
