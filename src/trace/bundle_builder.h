#pragma once

#include <span>

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Returns `traces`, which fit the directory `release`, with the objects below it that they need.
// If one is inexact and `may_add_nearby_packs`, both lists end with objects that it probably lacks.
StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  std::span<const Trace> traces, bool may_add_nearby_packs = true);

}  // namespace zenith
