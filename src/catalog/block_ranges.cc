#include "catalog/block_ranges.h"

#include <algorithm>

namespace zenith {

void AddRange(const Extent& extent, BlockRanges& ranges) {
  std::map<uint32_t, uint32_t>& block_ranges = ranges[extent.block.value_or(BlockRef())];
  uint32_t begin = extent.block_offset;
  auto end = static_cast<uint32_t>(begin + extent.length);
  for (auto next = block_ranges.upper_bound(end);
       next != block_ranges.begin() && std::prev(next)->second >= begin;) {
    begin = std::min(begin, std::prev(next)->first);
    end = std::max(end, std::prev(next)->second);
    next = block_ranges.erase(std::prev(next));
  }
  block_ranges[begin] = end;
}

}  // namespace zenith
