#pragma once

#include <span>

#include "publish/deltas/delta_finder.h"
#include "publish/start_packs/fragment.h"

namespace zenith {

// Sets the `matches` of those `fragments` that have no copy, and whose file has a predecessor or
// replaces a published one.
Status FindFragmentMatches(const TreeReader& reader, DeltaFinder& finder, int thread_count,
                           std::span<Fragment> fragments);

// Applies PreserveScanWindows to each of `fragments`. Call it after removing any of their matches.
Status PreserveFragmentWindows(std::span<Fragment* const> fragments, int thread_count);

}  // namespace zenith
