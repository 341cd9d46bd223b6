#pragma once

#include <span>

#include "publish/start_packs/release_traces.h"
#include "trace/trace_mapping.h"

namespace zenith {

// Applies MapTraces to the reads of `sets`. Omits what exceeds the limits of one TraceSet, and each
// trace that reads most of the release.
StatusOr<MappedTraces> MapReads(const MappingContext& context, std::vector<TraceSet> sets);

}  // namespace zenith
