// Ranges of bytes, and sets of them.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace zenith {

struct ByteRange {
  uint64_t GetEndOffset() const { return offset + size; }
  auto operator<=>(const ByteRange&) const = default;

  uint64_t offset = 0;
  uint64_t size = 0;
};

// In ascending order. No range is empty, and none overlaps another.
using RangeList = std::vector<ByteRange>;

// Returns the union of `ranges`, which may be in any order, and of the gaps of up to
// `max_gap_bytes` between them. Fills the shortest other gaps until at most `max_count` ranges
// remain.
RangeList MergeRanges(std::vector<ByteRange> ranges, uint64_t max_gap_bytes = 0,
                      size_t max_count = SIZE_MAX);

RangeList SubtractRanges(const RangeList& ranges, const RangeList& removed);
RangeList IntersectRanges(const RangeList& first, const RangeList& second);
uint64_t CountRangeBytes(const RangeList& ranges);

}  // namespace zenith
