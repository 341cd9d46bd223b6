#include "worker/prefetch/trace/trace_replay.h"

#include <bit>

#include "trace/path_lookup.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

// Compilers map a header of this size, and read a smaller one.
constexpr uint64_t kMinMappedFileBytes = 16 * kKiB;
constexpr size_t kMaxNearbyCursors = 32;
// A subtree with more than 1/kMinPackageCount of the traced bytes is no package.
constexpr uint64_t kMinPackageCount = 4;
// Up to this many unread chunks between two read ones count as used, because a job may use a chunk
// without reading its checkpoint.
constexpr size_t kMaxInferredGap = 2;
// The round trips on entering a package take as long as preloading this much of it.
constexpr double kPackageEntryBytes = 8 * kMiB;
// More would fill the executor's queue, which then refuses the chunks of the job.
constexpr size_t kMaxDistantUnitsPerCall = 1 << 14;
// Of the units of a sampled trace: 30,000 to 100,000 files. The mount would forget the watches of
// more before the job reads them, and so lose their proof and their steps in the job's report.
constexpr uint64_t kMaxSampledLookaheadBytes = 96 * kMiB;
constexpr uint64_t kDistantRefillBytes = kDistantWindowBytes / 8;

std::string_view GetDirectory(std::string_view path) { return path.substr(0, path.rfind('/') + 1); }

}  // namespace

TraceReplay::TraceReplay(const TraceModel& model)
    : model_(model),
      ranking_(model),
      states_(model.units().size()),
      observed_files_(model.paths().size()),
      used_files_(model.paths().size()) {}

void TraceReplay::ObserveFile(uint32_t path_index) {
  if (observed_files_[path_index]) return;
  observed_files_[path_index] = true;
  const auto [index, end_index] = model_.FindPathUnits(path_index);
  const bool is_miss =
      std::ranges::none_of(std::span(states_).subspan(index, end_index - index),
                           [](UnitState state) { return state.chunk_number != 0; });
  const TraceRanking::Selection old_selection = ranking_.selection();
  ranking_.SetSparse(IsSparse());
  ranking_.ObserveFile(path_index, is_miss, [this](uint32_t unit) { return IsTaken(unit); });
  const int leader = ranking_.leader();
  const int ordered_trace = ordered_cursor_.trace;
  const bool has_new_selection = ranking_.selection() != old_selection;
  // If `is_unordered`, `ordered_cursor_` starts at position 0 and stops following the job. kNearby,
  // which has the shorter queue, covers its misses.
  const bool is_unordered = ranking_.IsUnordered();
  const bool has_new_mode = std::exchange(was_unordered_, is_unordered) != is_unordered;
  if (has_new_selection || has_new_mode ||
      (!is_unordered && (leader != ordered_trace || is_miss))) {
    ordered_cursor_ = {leader, is_unordered ? 0 : ranking_.GetPosition(leader),
                       static_cast<uint32_t>(model_.GetOrder(leader).size())};
  }
  if (!is_unordered && ordered_trace >= 0 && leader != ordered_trace &&
      (old_selection.agreeing_traces >> leader & 1) == 0) {
    slow_start_ = {.earlier_traces = 1U << ordered_trace,
                   .first_chunk_index = chunks_[static_cast<size_t>(Kind::kOrdered)].size(),
                   .max_new_bytes = kSlowStartBytes};
  }
  if (has_new_selection) next_distant_progress_bytes_ = 0;
  const std::string_view entered_directory =
      EnterDirectories(model_.paths().GetSplitPath(path_index).prefix);
  if (is_miss) AddNearbyCursors(path_index, entered_directory);
}

bool TraceReplay::ObserveUnit(uint32_t unit, std::vector<uint32_t>& inferred_units) {
  const UnitState state = states_[unit];
  states_[unit].is_observed = true;
  if (state.is_observed || model_.units()[unit].kind != StepKind::kRead) return false;
  RecordFileUse(model_.units()[unit].path_index, inferred_units);
  ExtendSlowStart(unit);
  if (state.chunk_number != 0) {
    InferChunks(unit, inferred_units);
    return false;
  }
  progress_bytes_ += model_.GetCostBytes(unit, unit + 1);
  // If no selected trace holds `unit`, predict the rest of its file from all eligible traces.
  const bool is_lacked = (model_.units()[unit].traces & ranking_.selection().traces) == 0;
  const Cursor group = FindFileGroup(unit);
  const TraceMask traces = is_lacked ? ranking_.eligible_traces() : ranking_.selection().traces;
  AddUrgentCursors({{{-1, unit, group.end_index, traces}, {-1, group.index, unit, traces}}});
  return true;
}

void TraceReplay::ObserveHiddenRead(uint32_t unit, std::vector<uint32_t>& inferred_units) {
  const uint32_t path_index = model_.units()[unit].path_index;
  reported_classes_.insert(GetFileClass(path_index));
  InferUnit(unit, inferred_units);
  RecordFileUse(path_index, inferred_units);
  // The ranking gets one file per chunk, because some reports keep no order within a chunk.
  if (const UnitState state = states_[unit];
      state.chunk_number != 0 && !chunks_[state.chunk_kind][state.chunk_number - 1].is_read) {
    ObserveFile(path_index);
    InferChunks(unit, inferred_units);
  }
  if (states_[unit].chunk_number != 0) ExtendSlowStart(unit);
}

void TraceReplay::ExtendSlowStart(uint32_t read_unit) {
  if ((model_.units()[read_unit].traces & slow_start_.earlier_traces) != 0) return;
  if (const UnitState state = states_[read_unit]; state.chunk_number == 0) {
    // The job has overtaken the stopped replay, so no read of its chunks will follow.
    if (!slow_start_.IsExhausted() || !ranking_.IsInOrder(ranking_.leader())) return;
  } else {
    const size_t index = state.chunk_number - 1;
    if (state.chunk_kind != static_cast<uint32_t>(Kind::kOrdered) ||
        index < slow_start_.first_chunk_index ||
        std::exchange(chunks_[state.chunk_kind][index].has_extended_slow_start, true))
      return;
  }
  slow_start_.max_new_bytes += std::max(slow_start_.new_bytes, kSlowStartBytes);
}

size_t TraceReplay::GetFileClass(uint32_t path_index) const {
  return absl::HashOf(GetExtension(model_.paths().GetName(path_index)),
                      model_.paths().GetFileSize(path_index) >= kMinMappedFileBytes);
}

void TraceReplay::InferUnit(uint32_t unit, std::vector<uint32_t>& inferred_units) {
  if (!states_[unit].is_inferred) inferred_units.push_back(unit);
  states_[unit].is_inferred = true;
}

void TraceReplay::RecordFileUse(uint32_t path_index, std::vector<uint32_t>& inferred_units) {
  if (used_files_[path_index]) return;
  used_files_[path_index] = true;
  for (auto [unit, end_unit] = model_.FindPathUnits(path_index); unit < end_unit; ++unit) {
    if (states_[unit].is_deferred) InferUnit(unit, inferred_units);
  }
}

void TraceReplay::InferChunks(uint32_t read_unit, std::vector<uint32_t>& inferred_units) {
  const UnitState state = states_[read_unit];
  std::vector<Chunk>& chunks = chunks_[state.chunk_kind];
  const size_t index = state.chunk_number - 1;
  if (std::exchange(chunks[index].is_read, true)) return;
  // Infer a unit only if `best_reader` or half of `selected_traces` hold it. A chunk also holds
  // units of other programs, and `best_reader` alone may lack some of this job's.
  const int best_reader = ranking_.FindBestReader(model_.units()[read_unit].path_index);
  const TraceMask selected_traces = ranking_.selection().traces;
  const auto is_probable = [&](TraceMask traces) {
    return best_reader < 0 || (traces >> best_reader & 1) != 0 ||
           2 * std::popcount(traces & selected_traces) >= std::popcount(selected_traces);
  };
  // Returns the index of the nearest read chunk in the direction `step`, or else `index`.
  const auto find_read_chunk = [&](int step) {
    size_t gap_count = 0;
    for (size_t other = index + step; other < chunks.size() && gap_count <= kMaxInferredGap;
         other += step) {
      if (chunks[other].is_read) return other;
      if (chunks[other].has_content) ++gap_count;
    }
    return index;
  };
  const size_t first_index = find_read_chunk(-1);
  const size_t last_index = find_read_chunk(1);
  for (Chunk& chunk : std::span(chunks).subspan(first_index, last_index + 1 - first_index)) {
    for (const uint32_t unit : std::exchange(chunk.units, {})) {
      progress_bytes_ += model_.GetCostBytes(unit, unit + 1);
      const TraceUnit& item = model_.units()[unit];
      if (states_[unit].is_inferred || !is_probable(item.traces)) continue;
      // These are the names and listings of other programs, which later runs would preload in vain.
      if (item.kind != StepKind::kRead && is_dense_ && IsUnordered()) continue;
      states_[unit].is_deferred = !is_shared_ && item.kind == StepKind::kRead &&
                                  !used_files_[item.path_index] &&
                                  reported_classes_.contains(GetFileClass(item.path_index));
      if (!states_[unit].is_deferred) InferUnit(unit, inferred_units);
    }
  }
}

std::string_view TraceReplay::EnterDirectories(std::string_view path) {
  std::string_view outermost;
  for (path = GetDirectory(path); !path.empty() && entered_directories_.insert(path).second;
       path = GetDirectory(path.substr(0, path.size() - 1))) {
    outermost = path;
  }
  return outermost;
}

void TraceReplay::AddNearbyCursors(uint32_t path_index, std::string_view entered_directory) {
  const int trace = ranking_.FindBestReader(path_index);
  if (trace < 0) return;
  const std::span<const uint32_t> order = model_.GetOrder(trace);
  Cursor continuation{trace, ranking_.GetPosition(trace), ranking_.GetPosition(trace)};
  for (uint64_t bytes = 0; bytes < kContinuationBytes && continuation.end_index < order.size();) {
    const uint32_t next = order[continuation.end_index++];
    bytes += model_.GetCostBytes(next, next + 1);
  }
  std::vector<Cursor> cursors;
  if (trace != ranking_.leader() || !ranking_.IsInOrder(trace) || ranking_.IsUnordered()) {
    const uint64_t max_bytes = GetMaxPackageBytes();
    for (std::string_view directory = model_.paths().GetSplitPath(path_index).prefix;
         !directory.empty(); directory = GetDirectory(directory.substr(0, directory.size() - 1))) {
      const auto [index, end_index] = model_.FindSubtreeUnits(directory);
      if (model_.GetCostBytes(index, end_index) > max_bytes) break;
      cursors.push_back({.index = index, .end_index = end_index, .name_traces = 1U << trace});
      if (entered_directory.empty() || directory == entered_directory) break;
    }
  }
  // For a dense job in a new order, it would only load other packages ahead of the entered one.
  if (!is_dense_ || !ranking_.IsUnordered())
    cursors.insert(ranking_.IsUnordered() ? cursors.end() : cursors.begin(), continuation);
  AddUrgentCursors(cursors);
}

void TraceReplay::AddUrgentCursors(std::span<const Cursor> cursors) {
  Cursor& group = groups_[static_cast<size_t>(Kind::kNearby)];
  if (group.index < group.end_index) nearby_cursors_.push_front(std::exchange(group, {}));
  nearby_cursors_.insert(nearby_cursors_.begin(), cursors.begin(), cursors.end());
  nearby_cursors_.resize(std::min(nearby_cursors_.size(), kMaxNearbyCursors));
}

TraceReplay::Cursor TraceReplay::FindFileGroup(uint32_t unit) const {
  const auto [index, end_index] = model_.FindPathUnits(model_.units()[unit].path_index);
  const auto find_offset = [&, index = index, end_index = end_index](uint64_t offset) {
    const auto units = std::span(model_.units()).subspan(index, end_index - index);
    return index + static_cast<uint32_t>(
                       std::ranges::partition_point(units,
                                                    [&](const TraceUnit& item) {
                                                      return item.kind == StepKind::kRead &&
                                                             item.offset < offset;
                                                    }) -
                       units.begin());
  };
  const uint64_t offset = model_.units()[unit].offset / kMaxGroupBytes * kMaxGroupBytes;
  return {-1, find_offset(offset), find_offset(offset + kMaxGroupBytes)};
}

uint64_t TraceReplay::GetMaxPackageBytes() const {
  return std::max(model_.GetCostBytes(0, states_.size()) / kMinPackageCount, kMaxGroupBytes);
}

TraceReplay::Cursor TraceReplay::FindGroup(uint32_t unit, uint64_t max_bytes) const {
  if (model_.units()[unit].kind != StepKind::kRead) return {-1, unit, unit + 1};
  Cursor group = FindFileGroup(unit);
  for (std::string_view directory = model_.directories()[model_.GetDirectory(unit)].prefix;
       !directory.empty(); directory = GetDirectory(directory.substr(0, directory.size() - 1))) {
    const auto [index, end_index] = model_.FindSubtreeUnits(directory);
    if (model_.GetCostBytes(index, end_index) > max_bytes) break;
    group = {-1, index, end_index};
  }
  return group;
}

bool TraceReplay::IsSelected(const Cursor& cursor, uint32_t unit) const {
  if (IsTaken(unit)) return false;
  const TraceUnit& item = model_.units()[unit];
  if (item.kind != StepKind::kRead) {
    const bool takes_all_names = cursor.name_traces != 0 && IsNewDenseJob();
    return cursor.trace >= 0 ||
           (item.traces & (takes_all_names ? ranking_.eligible_traces() : cursor.name_traces)) != 0;
  }
  return cursor.traces != 0 ? (item.traces & cursor.traces) != 0
                            : ranking_.selection().Holds(model_, unit);
}

void TraceReplay::TakeUnits(Cursor& cursor, Kind kind, int64_t& remaining_bytes) {
  std::vector<Chunk>& chunks = chunks_[static_cast<size_t>(kind)];
  Cursor& group = groups_[static_cast<size_t>(kind)];
  Cursor package;
  while (remaining_bytes > 0) {
    Cursor& current = group.index < group.end_index ? group : cursor;
    if (current.index == current.end_index) return;
    const uint32_t index = current.index++;
    const uint32_t unit = current.trace < 0 ? index : model_.GetOrder(current.trace)[index];
    if (!IsSelected(current, unit)) continue;
    if (current.trace >= 0) {
      group = FindGroup(unit, IsMemoryScarce() ? kMaxLowMemoryGroupBytes : kMaxGroupBytes);
      group.name_traces = 1U << current.trace;
      continue;
    }
    // For an unordered job, end the chunk at the boundary of `package`: a chunk is reported as a
    // whole, and the job may use only one of two packages.
    if (model_.units()[unit].kind == StepKind::kRead &&
        (unit < package.index || unit >= package.end_index) && ranking_.IsUnordered()) {
      if (package.end_index > 0 && chunks.back().cost_bytes >= kMinChunkBytes) {
        --current.index;
        remaining_bytes = 0;
        return;
      }
      package = FindGroup(unit, GetMaxPackageBytes());
    }
    chunks.back().cost_bytes += model_.GetCostBytes(unit, unit + 1);
    states_[unit].chunk_number = chunks.size();
    states_[unit].chunk_kind = static_cast<uint32_t>(kind);
    chunks.back().units.push_back(unit);
    chunks.back().has_content |= model_.units()[unit].kind == StepKind::kRead;
    remaining_bytes -= static_cast<int64_t>(model_.GetCostBytes(unit, unit + 1));
  }
}

uint64_t TraceReplay::GetReservedBytes(Kind kind, const WasteBudget& budget) const {
  if (kind == Kind::kNearby || (IsSparse() && !IsUnordered())) return 0;
  const uint64_t reserved_bytes = std::min(GetDistantMissCount() * kReservedBytesPerDistantMiss,
                                           is_dense_ ? kMaxDenseReservedBytes : kMaxReservedBytes);
  // Only fetches add to `budget`, so an unscaled reserve would stop kOrdered permanently for a job
  // whose blocks are in the disk cache.
  return static_cast<uint64_t>(static_cast<double>(reserved_bytes) * budget.GetFetchedFraction());
}

std::vector<uint32_t> TraceReplay::TakeChunk(Kind kind) {
  std::vector<Chunk>& chunks = chunks_[static_cast<size_t>(kind)];
  chunks.emplace_back();
  kind == Kind::kNearby ? FillNearbyChunk() : FillOrderedChunk();
  std::vector<uint32_t> units = chunks.back().units;
  if (units.empty()) chunks.pop_back();
  return units;
}

void TraceReplay::FillNearbyChunk() {
  auto remaining_bytes =
      static_cast<int64_t>(ranking_.IsUnordered() ? kMaxNearbyChunkBytes : kMinChunkBytes);
  while (!nearby_cursors_.empty()) {
    TakeUnits(nearby_cursors_.front(), Kind::kNearby, remaining_bytes);
    if (remaining_bytes <= 0) return;
    nearby_cursors_.pop_front();
    if (chunks_[static_cast<size_t>(Kind::kNearby)].back().cost_bytes >= kMinChunkBytes) return;
  }
}

std::vector<TraceReplay::Cursor> TraceReplay::RankPackages() const {
  const TraceMask traces = ranking_.eligible_traces();
  std::vector<std::pair<double, Cursor>> packages;
  for (uint32_t unit = 0; unit < states_.size(); ++unit) {
    if (model_.units()[unit].kind != StepKind::kRead) continue;
    Cursor package = FindGroup(unit, GetMaxPackageBytes());
    package.traces = package.name_traces = traces;
    // The earlier the traces reach a package, the sooner this job will, and so refund its cost.
    double urgency = 0;
    TraceMask unseen_traces = traces;
    for (; unit < package.end_index; ++unit) {
      for (TraceMask found = model_.units()[unit].traces & unseen_traces; found != 0;
           found &= found - 1) {
        const int trace = std::countr_zero(found);
        const auto step_count = static_cast<double>(model_.GetOrder(trace).size());
        urgency += 1 / (0.25 + model_.GetPosition(trace, unit) / step_count);
        unseen_traces &= ~(1U << trace);
      }
    }
    --unit;
    const auto cost_bytes =
        static_cast<double>(model_.GetCostBytes(package.index, package.end_index));
    if (urgency > 0)
      packages.emplace_back(urgency * (1 + kPackageEntryBytes / cost_bytes), package);
  }
  std::ranges::stable_sort(packages, {}, &std::pair<double, Cursor>::first);
  std::vector<Cursor> cursors;
  cursors.reserve(packages.size());
  for (const auto& [priority, package] : packages) cursors.push_back(package);
  return cursors;
}

void TraceReplay::FillOrderedChunk() {
  const bool is_unordered = ranking_.IsUnordered();
  if (is_unordered && is_dense_) {
    if (!packages_) packages_ = RankPackages();
    auto remaining_bytes = static_cast<int64_t>(kMaxChunkBytes);
    for (; !packages_->empty(); packages_->pop_back()) {
      TakeUnits(packages_->back(), Kind::kOrdered, remaining_bytes);
      if (remaining_bytes <= 0) return;
    }
    return;
  }
  if (!is_unordered && slow_start_.IsExhausted()) return;
  if (IsLeaderSampled() && ordered_bytes_ > progress_bytes_ + kMaxSampledLookaheadBytes) return;
  const uint64_t earlier_bytes =
      slow_start_.is_last_chunk_new && !is_unordered ? slow_start_.new_bytes : ordered_bytes_;
  auto remaining_bytes = static_cast<int64_t>(
      std::clamp(earlier_bytes / kChunksPerTakenBytes, kMinChunkBytes, kMaxChunkBytes));
  TakeUnits(ordered_cursor_, Kind::kOrdered, remaining_bytes);
  const Chunk& chunk = chunks_[static_cast<size_t>(Kind::kOrdered)].back();
  uint64_t new_bytes = 0;
  for (const uint32_t unit : chunk.units) {
    const TraceUnit& item = model_.units()[unit];
    // Only reads count towards `new_bytes`. Lookups fetch nothing, and no checkpoint confirms them.
    if (item.kind == StepKind::kRead && (item.traces & slow_start_.earlier_traces) == 0)
      new_bytes += model_.GetCostBytes(unit, unit + 1);
  }
  ordered_bytes_ += chunk.cost_bytes;
  slow_start_.new_bytes += new_bytes;
  if (chunk.cost_bytes > 0) slow_start_.is_last_chunk_new = 2 * new_bytes > chunk.cost_bytes;
}

std::vector<uint32_t> TraceReplay::TakeDistantUnits() {
  std::vector<uint32_t> units;
  if (progress_bytes_ < next_distant_progress_bytes_) return units;
  next_distant_progress_bytes_ = progress_bytes_ + kDistantRefillBytes;
  const int leader = ranking_.leader();
  for (const uint32_t unit : model_.GetOrder(leader).subspan(ranking_.GetPosition(leader))) {
    if (distant_bytes_ > kDistantWindowBytes + 2 * progress_bytes_ ||
        units.size() == kMaxDistantUnitsPerCall)
      break;
    if (states_[unit].is_distant || !ranking_.selection().Holds(model_, unit)) continue;
    states_[unit].is_distant = true;
    distant_bytes_ += model_.GetCostBytes(unit, unit + 1);
    units.push_back(unit);
  }
  return units;
}

bool TraceReplay::FollowsOneTrace() const {
  return ranking_.selection().agreeing_traces != 0 &&
         GetDistantMissCount() < kDistantMissesBeforeCatalogs;
}

std::vector<uint32_t> TraceReplay::ListTakenUnits() const {
  std::vector<uint32_t> units;
  for (uint32_t unit = 0; unit < states_.size(); ++unit) {
    if (IsTaken(unit)) units.push_back(unit);
  }
  return units;
}

void TraceReplay::ForgetChunks() {
  for (UnitState& state : states_) state.chunk_number = 0;
  chunks_ = {};
  packages_.reset();
  slow_start_ = {.is_last_chunk_new = false};
  ordered_bytes_ = 0;
  ordered_cursor_.index =
      std::min(ranking_.GetPosition(ranking_.leader()), ordered_cursor_.end_index);
}

}  // namespace zenith
