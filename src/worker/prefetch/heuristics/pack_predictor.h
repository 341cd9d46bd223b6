// Predicts the packs around a read, which a cold site should fetch across the WAN.
#pragma once

#include "worker/prefetch/heuristics/heuristic_context.h"

namespace zenith {

// Each function returns blocks of the predicted packs, the most likely first.

std::vector<BlockRef> PredictPacksOfFile(const TreeReader& reader, const ReadEvent& event);

// Predicts the packs within `reach_bytes` that hold files with the same extension.
std::vector<BlockRef> PredictNearbyPacks(const TreeReader& reader, const ReadEvent& event,
                                         const SiteModel& site, uint64_t reach_bytes);

}  // namespace zenith
