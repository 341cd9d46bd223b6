#pragma once

#include <optional>
#include <vector>

#include "catalog/listing_cursor.h"
#include "catalog/shard_prefetcher.h"
#include "publish/source.h"

namespace zenith {

// Walks the published subtree that a source will replace in step with that source, to pair their
// entries. It enters no catalog below a path that the source lacks.
// Not thread-safe.
class BaseTreeWalker {
 public:
  // `base` is the entry at `path`, or null. With `is_sparse`, the source visits little of it.
  BaseTreeWalker(const TreeReader& reader, EntryPtr base, TreePath path, bool is_sparse)
      : reader_(reader), base_(std::move(base)), path_(std::move(path)), is_sparse_(is_sparse) {}

  // Takes each item of the source in order, and returns the published entry at its path, if any.
  StatusOr<std::optional<Entry>> MatchItem(const SourceItem& item);

 private:
  // Moves past `name` in the innermost directory and returns its entry.
  StatusOr<std::optional<Entry>> AdvancePast(const std::string& name);

  const TreeReader& reader_;
  const EntryPtr base_;
  TreePath path_;  // Of the innermost open directory.
  const bool is_sparse_;
  std::vector<ListingCursor> cursors_;
  // Absent if is_sparse_.
  std::optional<ShardPrefetcher> prefetcher_;
};

}  // namespace zenith
