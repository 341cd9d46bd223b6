// Applies the operations of a change set to a tree. The origin commits the result, and a publisher
// computes the same one to review it.
#pragma once

#include <span>

#include "catalog/tree_reader.h"
#include "format/change_set.h"
#include "format/manifest.h"

namespace zenith {

struct TreeOperationContext {
  const TreeReader& reader;  // Must be able to load what `writer` has received.
  const ObjectWriter& writer;
  const Manifest& head;  // The revision to change.
  // The revision at which the publisher began, and its root catalog.
  uint64_t base_revision = 0;
  ObjectRef base_root;
  Timestamp edit_time;  // See TreeEditor.
  // If false, as at the origin in a dry run, an empty directory stands in for each root catalog.
  bool has_content = true;
  bool detects_conflicts = true;  // If false, an operation overwrites a conflicting change.
  bool detaches_links = true;     // If false, a copy is cheaper, but may keep wrong hard links.
};

// Returns the new root directory, or a conflict (catalog/tree_conflicts.h). Ignores operations that
// do not edit the tree. The cost follows the depth of the changed paths, except that an overlay or
// merge also visits the directories that it combines, and a copy in format version 2 reads each
// distinct catalog of its source.
StatusOr<Entry> ApplyTreeOperations(const TreeOperationContext& context,
                                    std::span<const Operation> operations);

}  // namespace zenith
