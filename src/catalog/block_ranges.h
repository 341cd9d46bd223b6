#pragma once

#include <map>

#include "format/entry.h"

namespace zenith {

// Byte ranges in the content of blocks, as a map from their begin to their end.
using BlockRanges = std::map<BlockRef, std::map<uint32_t, uint32_t>>;

// Merges the range of `extent`, which has a block, with those that it touches.
void AddRange(const Extent& extent, BlockRanges& ranges);

}  // namespace zenith
