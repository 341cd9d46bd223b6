// Compares the traces of a release with each other.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "format/trace.h"

namespace zenith {

// The granularity at which traces are compared.
inline constexpr uint64_t kTracePageBytes = 4 * kKiB;

inline uint64_t RoundUpToPage(uint64_t offset) {
  return (offset + kTracePageBytes - 1) / kTracePageBytes * kTracePageBytes;
}

// Bit i stands for the trace with index i.
using TraceMask = uint32_t;
static_assert(kMaxTracesPerSet <= 32);

// A metadata step, or a run of pages of a file, that each trace holds either whole or not at all.
struct TraceUnit {
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t path_index = 0;
  TraceMask traces = 0;  // Never 0.
  StepKind kind = StepKind::kRead;
};

// The units of a directory are those of its names, after that of its listing.
struct TracedDirectory {
  std::string_view prefix;
  uint32_t first_unit = 0;
  uint32_t end_unit = 0;
  TraceMask traces = 0;  // Those that hold any of these units.
};

// Cuts traces into units. Immutable. Takes 36 bytes per unit, and 8 for each trace that holds it.
class TraceModel {
 public:
  // Units do not cross a multiple of this offset.
  static constexpr uint64_t kMaxUnitBytes = 256 * kKiB;
  // A trace is truncated after this many bytes of reads.
  static constexpr uint64_t kMaxBytesPerTrace = 32 * kGiB;

  // Ignores the last traces of a set whose model would exceed about 250 MB.
  explicit TraceModel(TraceSet set);
  TraceModel(TraceModel&&) = default;
  TraceModel& operator=(TraceModel&&) = default;

  // In ascending order of directory, name, kind and offset.
  const std::vector<TraceUnit>& units() const { return units_; }
  const PathTable& paths() const { return paths_; }
  // By the index in paths().directories().
  const std::vector<TracedDirectory>& directories() const { return directories_; }
  size_t trace_count() const { return traces_.size(); }

  const TraceAttributes& GetAttributes(size_t trace) const { return traces_[trace].attributes; }

  // Returns the indexes of the units of `trace`, in the order in which it first touches them.
  std::span<const uint32_t> GetOrder(size_t trace) const { return traces_[trace].order; }

  // Returns the index of `unit` in GetOrder(trace), which must hold it.
  uint32_t GetPosition(size_t trace, uint32_t unit) const {
    return positions_[GetPositionIndex(trace, unit)];
  }

  // Returns the traces that read a part of the file at `path_index`.
  TraceMask GetReaders(uint32_t path_index) const { return readers_[path_index]; }
  // Returns the index of the first read of that file in GetOrder(trace), which must read it.
  uint32_t GetFilePosition(size_t trace, uint32_t path_index) const;

  // Returns the first index and the end index of the units that overlap `step`.
  std::pair<uint32_t, uint32_t> FindUnits(const TraceSet::Step& step) const;

  // These return the units of one path, and of all directories that start with `prefix`.
  std::pair<uint32_t, uint32_t> FindPathUnits(uint32_t path_index) const {
    return {first_units_[path_index], first_units_[path_index + 1]};
  }
  std::pair<uint32_t, uint32_t> FindSubtreeUnits(std::string_view prefix) const;
  // Estimates the work of prefetching the units from `index` to `end_index`, in bytes of content.
  uint64_t GetCostBytes(uint32_t index, uint32_t end_index) const {
    return cost_sums_[end_index] - cost_sums_[index];
  }
  uint32_t GetDirectory(uint32_t unit) const {
    return paths_.GetDirectory(units_[unit].path_index);
  }
  ProfileStep GetStep(uint32_t unit) const;

  uint64_t EstimateMemoryBytes() const;

 private:
  struct TraceOrder {
    TraceAttributes attributes;
    std::vector<uint32_t> order;
  };

  // Returns false if `traces` together hold too many units.
  bool CutUnits(std::span<const TraceSet::Member> traces);
  size_t GetPositionIndex(size_t trace, uint32_t unit) const {
    return first_positions_[unit] + std::popcount(units_[unit].traces & ((1U << trace) - 1));
  }
  void AddOrder(const TraceSet::Member& trace);

  PathTable paths_;
  std::vector<TracedDirectory> directories_;
  std::vector<TraceUnit> units_;
  std::vector<uint32_t> first_units_;   // By path, followed by the number of units.
  std::vector<uint64_t> cost_sums_{0};  // Of the units before each index.
  std::vector<TraceMask> readers_;      // By path.
  std::vector<TraceOrder> traces_;
  // For each unit, its position in each trace that holds it.
  std::vector<uint32_t> positions_;
  std::vector<uint32_t> first_positions_;  // By unit, followed by the number of positions.
};

}  // namespace zenith
