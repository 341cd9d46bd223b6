#pragma once

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Returns `traces`, with the objects below the directory `release` that their replay needs.
// With `may_add_nearby_packs`, both lists end with objects that the traces probably lack, unless
// the release has a profile of its own content.
StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  TraceSet traces, bool may_add_nearby_packs);

}  // namespace zenith
