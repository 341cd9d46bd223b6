#pragma once

#include <span>

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Returns `traces`, which fit the directory `release`, with the objects below it that they need.
// If one is inexact, both lists end with objects that it has probably missed.
StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  std::span<const Trace> traces);

}  // namespace zenith
