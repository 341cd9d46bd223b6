// Reduces an untrusted report to what the published tree confirms.
#pragma once

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Both take a set of one trace.

// Removes each absent name that does not consist of parts of the other steps' paths and of the
// names that loaders search. Such a name may stem from a job's arguments.
void RemovePrivateSteps(TraceSet& set);

// Removes the steps that do not hold in the tree `root`, the private ones, repeated ones
// and the absent names that a scan has only inferred. Returns kInvalidArgument unless half of its
// reads remain.
Status ValidateTrace(const TreeReader& reader, const EntryPtr& root, TraceSet& set);

}  // namespace zenith
