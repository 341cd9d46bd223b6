#pragma once

#include <set>
#include <span>

#include "publish/pack_writer.h"
#include "publish/start_packs/fragment.h"

namespace zenith {

// Stores the literals of those `fragments` that keep no copy in start blocks of about
// `block_bytes`, and sets their `extent`. Downloads those of `copied_blocks` that they use, and
// redirects their extents to the new copies. The blocks are grouped by the traces that read them,
// and in reading order. Finishes `pack_writer`, and returns the content size of the copied blocks.
StatusOr<uint64_t> WriteFragments(OriginClient& origin, std::span<Fragment* const> fragments,
                                  const std::set<BlockRef>& copied_blocks, uint64_t block_bytes,
                                  PackWriter& pack_writer);

}  // namespace zenith
