// Deltas for the pieces of traced files that no trace reads. The traces of a rebuilt file are only
// predictions, so jobs read some of those pieces too.
#pragma once

#include <span>
#include <vector>

#include "publish/start_packs/fragment.h"
#include "publish/start_packs/release_traces.h"

namespace zenith {

// Appends a fragment without traces for each piece of `files` that has neither a copy nor one of
// `fragments`. `files` is as for CutFragments.
void AddUntracedFragments(const MappedTraces& traces, std::span<TracedFile* const> files,
                          std::vector<Fragment>& fragments);

// Removes the matches of the fragments without traces in each block that `fragments` together
// hardly use, and all matches of those that then gain too little. Returns whether it removed any.
bool RemoveSparseUntracedMatches(std::span<Fragment* const> fragments);

}  // namespace zenith
