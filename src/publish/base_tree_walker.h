#pragma once

#include <optional>
#include <vector>

#include "catalog/listing_cursor.h"
#include "catalog/shard_prefetcher.h"
#include "publish/publish_stats.h"
#include "publish/source.h"

namespace zenith {

// Walks the published subtree that a source will replace in step with that source, to pair their
// entries and count the removed ones. It enters no catalog below a path that the source lacks.
// Not thread-safe.
class BaseTreeWalker {
 public:
  // `base` is the entry at `path`, or null. With `is_overlay`, entries that the source lacks stay.
  BaseTreeWalker(const TreeReader& reader, EntryPtr base, TreePath path, bool is_overlay,
                 PublishStats& stats)
      : reader_(reader),
        base_(std::move(base)),
        path_(std::move(path)),
        is_overlay_(is_overlay),
        stats_(stats) {}

  // Takes each item of the source in order, and returns the published entry at its path, if any.
  // In an overlay, an implied directory takes the attributes of the published one.
  StatusOr<std::optional<Entry>> MatchItem(SourceItem& item);

 private:
  // Moves past `name` in the innermost directory and returns its entry. Null moves to the end.
  StatusOr<std::optional<Entry>> AdvancePast(const std::string* name);
  // Refuses the replacements that would surprise a user of cp: a directory by a single file, and
  // a link such as "latest" by the few files of an overlay.
  Status CheckTopLevelType(const Entry& entry) const;
  Status EnterDirectory(SourceItem& item, const std::optional<Entry>& base);

  const TreeReader& reader_;
  const EntryPtr base_;
  TreePath path_;  // Of the innermost open directory.
  const bool is_overlay_;
  PublishStats& stats_;
  std::vector<ListingCursor> cursors_;
  // Absent in an overlay, which usually visits little of the published subtree.
  std::optional<ShardPrefetcher> prefetcher_;
};

}  // namespace zenith
