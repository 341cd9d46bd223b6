// Maps traces to the content of another release.
#pragma once

#include <string>
#include <vector>

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Returns each trace of `set`, in order, with the names and sizes of `release` in the tree `root`.
// One whose steps change is no longer exact. One that hardly fits the release has no steps.
// `reader` must be thread-safe.
StatusOr<std::vector<Trace>> MapTraces(const TreeReader& reader, const ObjectRef& root,
                                       const std::string& release, const TraceSet& set);

}  // namespace zenith
