#pragma once

#include <span>
#include <vector>

#include "publish/publisher.h"
#include "publish/start_packs/fragment.h"
#include "publish/start_packs/release_traces.h"

namespace zenith {

// Returns the fragments that belong in start blocks, without hashes and copies. `files` has an
// element, possibly null, for each path of `traces`. Whatever the traces claim, the fragments hold
// at most two thirds of the release, and those that are parts of pieces at most a fifth of it or
// the size of four packs.
std::vector<Fragment> CutFragments(const MappedTraces& traces, std::span<TracedFile* const> files,
                                   const PublishOptions& options);

}  // namespace zenith
