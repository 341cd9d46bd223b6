// Predicts which of a release's new files a job reads. An inherited trace cannot name them.
#pragma once

#include "trace/trace_mapping.h"

namespace zenith {

// Adds to each trace of `mapped` the new files, in or below its directories, of the kinds that it
// reads there, and sets `mapped.predicted_files`. These and the files that earlier mappings added
// share one budget, a quarter of the trace's other bytes, and the most probable ones stay.
// `context.predecessor` must be set, and `is_exact` must describe the traces before their mapping.
Status AddNewFiles(const MappingContext& context, MappedTraceSet& mapped);

}  // namespace zenith
