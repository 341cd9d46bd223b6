// Turns units of traces into prefetch steps.
#pragma once

#include "catalog/tree_reader.h"
#include "worker/prefetch/subtree/read_pattern.h"
#include "worker/prefetch/trace/release_traces.h"

namespace zenith {

struct ChunkOptions {
  ObjectRef root;
  ReleaseTracesPtr traces;
  bool has_content = false;  // Otherwise a read becomes a lookup.
  // If set, a directory that the units mostly cover also gets its listing and other files.
  std::shared_ptr<const ReadPattern> dense_pattern;
  uint64_t margin_bytes = 0;  // Extends each range in both directions, within its file.
  // The units are a sample, so such a directory gets its other small files in any case.
  bool is_sampled = false;
};

// Returns the steps of `units`, grouped by directory. Removes all units but those whose catalogs
// `reader` is still loading.
std::vector<PrefetchStep> ResolveChunk(const TreeReader& reader, const ChunkOptions& options,
                                       std::vector<uint32_t>& units);

}  // namespace zenith
