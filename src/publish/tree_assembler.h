#pragma once

#include <deque>
#include <vector>

#include "catalog/tree_builder.h"
#include "publish/batch.h"
#include "publish/pack_writer.h"
#include "publish/publish_stats.h"

namespace zenith {

// An extent whose block is known already, or is `pending_block`.
struct PlannedExtent {
  Extent extent;
  std::shared_ptr<PendingBlock> pending_block;
};

// Holds each item until the packs of its content are complete, then adds it to the catalogs and to
// the counts. The number of items held is bounded. Not thread-safe.
class TreeAssembler {
 public:
  // `pack_writer` and `stats` must outlive the assembler.
  TreeAssembler(PackWriter& pack_writer, ObjectWriter catalog_writer, PublishStats& stats)
      : pack_writer_(pack_writer), builder_(std::move(catalog_writer)), stats_(stats) {}

  // Takes the items in source order. `extents` cover the item's segment.
  Status AddItem(BatchItem item, std::vector<PlannedExtent> extents);
  // Returns the root catalog.
  StatusOr<ObjectRef> Finish();

 private:
  struct PendingItem {
    BatchItem item;
    std::vector<PlannedExtent> extents;
  };

  Status AssembleOldestItem();
  void CountEntry(const Entry& entry);

  PackWriter& pack_writer_;
  TreeBuilder builder_;
  PublishStats& stats_;
  std::deque<PendingItem> pending_items_;
  uint64_t pending_weight_ = 0;       // Items plus extents.
  std::vector<Extent> file_extents_;  // Of the segments assembled so far.
};

}  // namespace zenith
