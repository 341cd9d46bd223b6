#pragma once

#include <span>

#include "publish/pack_writer.h"
#include "publish/start_packs/fragment.h"

namespace zenith {

// Stores the literals of `fragments` in start blocks of about `block_bytes`, grouped by the traces
// that read them and in reading order. Sets the `extent` of each, and finishes `pack_writer`.
Status WriteFragments(std::span<Fragment* const> fragments, uint64_t block_bytes,
                      PackWriter& pack_writer);

}  // namespace zenith
