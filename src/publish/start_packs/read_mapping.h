#pragma once

#include <optional>
#include <span>
#include <string>

#include "publish/start_packs/release_traces.h"

namespace zenith {

struct ReleaseLocation {
  ObjectRef root;
  std::string path;
};

// Maps the reads of `sets` to the files of `release` as StepResolver does, but without extending
// ranges to extents, which do not exist yet. Omits what exceeds the limits of one TraceSet, and
// each trace that reads most of the release.
StatusOr<MappedTraces> MapReads(const TreeReader& reader, std::span<const TraceSet> sets,
                                const std::optional<ReleaseLocation>& predecessor,
                                const ReleaseLocation& release);

}  // namespace zenith
