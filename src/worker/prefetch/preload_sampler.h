#pragma once

#include "base/recent_map.h"
#include "catalog/tree_reader.h"
#include "worker/prefetch/preload_queue.h"

namespace zenith {

// Preloads the extents that predictors guess, and estimates which of them the job reads.
//
// The client never sees a read of preloaded content. So one block of each group, its checkpoint, is
// left for the job to request, and a read of it stands for the whole group. Not thread-safe.
class PreloadSampler {
 public:
  explicit PreloadSampler(PreloadQueue& queue) : queue_(queue) {}

  // Adds an extent of `file`, which is at `path`, to those that the next Submit preloads.
  void AddExtent(std::string_view path, const Entry& file, const FileExtent& extent);
  // The caller must have requested the blocks of the added extents, whose paths start at `root`.
  void Submit(const ObjectRef& root);

  // Records that a job reads `blocks`, and returns the preloaded blocks that they stand for, once.
  std::vector<BlockRef> RecordRead(std::span<const BlockRef> blocks);
  void Reset();

 private:
  struct Range {
    std::string path;
    uint64_t file_size = 0;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
    std::vector<BlockRef> blocks;
  };

  // Assigns a block that is new to a group. Returns false if `block` is an unread checkpoint.
  bool TryHideBlock(const BlockRef& block);

  PreloadQueue& queue_;
  // Decided once per Submit, before sampling: checkpoints for blocks that are not preloaded would
  // overstate the hit rate.
  std::optional<bool> should_preload_;
  std::vector<Range> unsubmitted_ranges_;
  RecentSet<Hash> known_blocks_{16384};
  RecentMap<Hash, std::vector<BlockRef>> groups_by_checkpoint_{1024};
  std::vector<BlockRef> open_group_;  // Has no checkpoint yet.
};

}  // namespace zenith
