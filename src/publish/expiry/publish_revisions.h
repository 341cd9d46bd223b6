// Finds the revision that last created or replaced each child of a directory.
#pragma once

#include <span>
#include <vector>

#include "catalog/revision_index.h"

namespace zenith {

// Inclusive bounds, which differ if revisions with unknown operations lie between them.
struct RevisionRange {
  bool operator==(const RevisionRange&) const = default;

  uint64_t first = 0;
  uint64_t last = 0;
};

// Returns a range for each of `entries`, the children of `directory_path` in the last of `records`,
// which are all those of `index`. An entry that a rollback has restored has its earlier range.
StatusOr<std::vector<RevisionRange>> FindPublishRevisions(const TreeReader& reader,
                                                          const RevisionIndex& index,
                                                          std::span<const RevisionRecord> records,
                                                          const TreePath& directory_path,
                                                          std::span<const Entry> entries);

}  // namespace zenith
