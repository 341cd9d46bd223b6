#pragma once

#include "publish/batch.h"
#include "publish/deltas/delta_finder.h"

namespace zenith {

// Sets the `matches` of the pieces of `batch` that the origin lacks, in the items that have
// `find_predecessor`, and resets that. A piece that stays as it is published keeps its extents also
// if `finder` is disabled.
Status FindBatchMatches(const TreeReader& reader, DeltaFinder& finder, Batch& batch);

}  // namespace zenith
