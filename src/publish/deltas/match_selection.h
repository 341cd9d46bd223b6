#pragma once

#include <span>

#include "publish/batch.h"

namespace zenith {

// Removes the matches of `pieces`, which are consecutive in their source, in the blocks that they
// use least. The unused bytes of the remaining blocks then add little to a cold start. A piece that
// has too few matches left loses all, and one that `is_unchanged` loses none.
void RemoveSparseMatches(std::span<Piece* const> pieces);

}  // namespace zenith
