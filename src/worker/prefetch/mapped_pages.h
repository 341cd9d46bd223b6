// Proves the use of stored blocks by the pages that jobs have mapped. The kernel sends neither a
// request nor an inotify event for such a page fault (journal/mapped-pages.md).
#pragma once

#include "worker/prefetch/preload_target.h"

namespace zenith {

// Page indexes in a file. `end_index` is exclusive.
struct PageSpan {
  int64_t begin_index = 0;
  int64_t end_index = 0;
};

// Consecutive stored pages that need one block.
struct ProbeTarget {
  MappingProbe::Range range;
  PageSpan block_pages;            // These pages, and the adjacent ones that need the block too.
  std::array<uint64_t, 2> keys{};  // The hash prefixes of the block and its pack.
};

// Returns the targets among the pages of `ranges` that are to be stored.
std::vector<ProbeTarget> ListProbeTargets(std::span<const PageRange> ranges);

// Returns true if a process has certainly accessed one of `target.block_pages`. `states` has one
// element for each page of `target.range`, and none is kUnknown.
//
// A page fault also maps the cached pages around it. So the pages at either end of a block may be
// mapped because of an access to another block, and they prove nothing by themselves.
bool HasAccessedPage(const ProbeTarget& target, std::span<const PageState> states);

}  // namespace zenith
