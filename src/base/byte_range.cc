#include "base/byte_range.h"

#include <algorithm>

namespace zenith {

RangeList MergeRanges(std::vector<ByteRange> ranges, uint64_t max_gap_bytes, size_t max_count) {
  std::ranges::sort(ranges);
  RangeList merged;
  std::vector<uint64_t> gap_sizes;
  for (const ByteRange& range : ranges) {
    if (range.size == 0) continue;
    if (merged.empty() || range.offset > merged.back().GetEndOffset() + max_gap_bytes) {
      if (!merged.empty()) gap_sizes.push_back(range.offset - merged.back().GetEndOffset());
      merged.push_back(range);
    }
    merged.back().size = std::max(merged.back().size, range.GetEndOffset() - merged.back().offset);
  }
  if (merged.size() <= std::max<size_t>(max_count, 1)) return merged;
  std::ranges::sort(gap_sizes, std::greater());
  return MergeRanges(std::move(merged), gap_sizes[std::max<size_t>(max_count, 1) - 1]);
}

RangeList SubtractRanges(const RangeList& ranges, const RangeList& removed) {
  RangeList result;
  auto next = removed.begin();
  for (const ByteRange& range : ranges) {
    uint64_t offset = range.offset;
    while (next != removed.end() && next->offset < range.GetEndOffset()) {
      if (next->offset > offset) result.push_back({offset, next->offset - offset});
      offset = std::max(offset, next->GetEndOffset());
      if (offset > range.GetEndOffset()) break;  // `next` may also overlap the following range.
      ++next;
    }
    if (offset < range.GetEndOffset()) result.push_back({offset, range.GetEndOffset() - offset});
  }
  return result;
}

RangeList IntersectRanges(const RangeList& first, const RangeList& second) {
  return SubtractRanges(first, SubtractRanges(first, second));
}

uint64_t CountRangeBytes(const RangeList& ranges) {
  uint64_t byte_count = 0;
  for (const ByteRange& range : ranges) byte_count += range.size;
  return byte_count;
}

}  // namespace zenith
