// Predicts the next reads inside one file.
#pragma once

#include "worker/prefetch/heuristics/heuristic_context.h"

namespace zenith {

// Returns the blocks around `event`, nearest first. The window grows with the bytes that the job
// has read of the file. That serves a sequential reader, and also the page faults of a mapping,
// which have no order but cluster.
std::vector<BlockRef> PredictBlocksInFile(const TreeReader& reader, const ReadEvent& event);

}  // namespace zenith
