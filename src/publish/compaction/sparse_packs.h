// Finds the packs that hold mostly content which a tree no longer uses.
#pragma once

#include <vector>

#include "catalog/block_ranges.h"
#include "publish/review/draft_store.h"

namespace zenith {

struct SparsePack {
  ObjectRef pack;
  BlockRanges used_ranges;
  double used_bytes = 0;  // Stored. An estimate, from a sample of the partly used blocks.
};

// Returns the fraction of the content of `block` that `ranges` cover.
double GetUsedFraction(const BlockRef& block, const BlockRanges::mapped_type& ranges);

// Returns the fraction of the `stored` bytes of `block` that `ranges` need. It is far lower than
// GetUsedFraction if the other bytes were compressed already.
StatusOr<double> MeasureUsedFraction(const BlockRef& block, std::string_view stored,
                                     const BlockRanges::mapped_type& ranges);

struct CompactionScope {
  const TreePath& path;
  const Entry& top;                  // Replaces the entry at `path`.
  std::vector<Extent> kept_extents;  // They count as used, like those of `top`.
  bool ignores_other_paths = false;
};

// Returns the packs to replace, in the order in which the files of `scope` first use them, so that
// its packs hold little more than those files. Unless it `ignores_other_paths`, returns no pack
// that a file elsewhere in the base revision uses, and none at all, with a warning, if there are
// too many such files to search.
StatusOr<std::vector<SparsePack>> SelectSparsePacks(const DraftStore& draft,
                                                    const CompactionScope& scope);

}  // namespace zenith
