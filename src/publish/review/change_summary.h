#pragma once

#include <cstdint>
#include <vector>

#include "catalog/tree_reader.h"
#include "publish/path_sample.h"

namespace zenith {

// The repository's tree before and after a change.
struct TreeChange {
  // Returns the same change for the subtrees at `path`, either of which may be null.
  StatusOr<TreeChange> SelectSubtree(const TreePath& path) const;

  const TreeReader& reader;
  EntryPtr before;
  EntryPtr after;
};

struct ChangeSummary {
  // Entries at any depth.
  uint64_t added_count = 0;
  uint64_t modified_count = 0;
  uint64_t removed_count = 0;

  // The written paths and their direct children. A directory ends in '/', and is modified if
  // anything below it is.
  PathSample added_paths;
  PathSample modified_paths;
  PathSample removed_paths;
};

// Adds the differences at and below `paths` to `summary`. The cost follows the difference, and not
// the size of an added or removed subtree.
Status SummarizeChange(const TreeChange& change, std::vector<TreePath> paths,
                       ChangeSummary& summary);

}  // namespace zenith
