// Predicts the packs that inexact traces miss. journal/trace-learning.md has the evidence.
#pragma once

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

// Code moves within a rebuilt library, and new modules and settings appear beside the old ones.
// Appends to `bundle.packs`, which are those that the traces name, the packs of `release` that are
// likely to hold such content. Reads the catalogs of up to 100,000 entries.
Status AppendNearbyPacks(const TreeReader& reader, const EntryPtr& release, TraceBundle& bundle);

}  // namespace zenith
