#pragma once

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Returns `traces`, which fit the directory `release`, with the objects below it that they need.
// With `may_add_nearby_packs`, both lists end with objects that the traces probably lack, unless
// the release has a profile of its own content.
StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  TraceSet traces, bool may_add_nearby_packs);

}  // namespace zenith
