// Selects the releases that leave a full trace index.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "trace/release_map.h"

namespace zenith {

struct IndexSize {
  uint64_t release_count = 0;
  uint64_t bundle_bytes = 0;
  uint64_t path_bytes = 0;
};

// Returns releases without which `releases` fit `limits`. Each is the least recently used one of
// the top-level directory that has the most of an exceeded limit. So a tree of many packages, or a
// flood of reports on it, evicts only its own releases. `get_use_time` is called only if a limit is
// exceeded.
std::vector<std::string> SelectEvictedReleases(
    const ReleaseMap& releases, const IndexSize& limits,
    absl::FunctionRef<int64_t(const TraceIndexEntry&)> get_use_time);

}  // namespace zenith
