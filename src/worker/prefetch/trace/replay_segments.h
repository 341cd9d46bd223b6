#pragma once

#include <span>
#include <vector>

#include "worker/prefetch/preload_queue.h"

namespace zenith {

// Preloads the ranges of a profile a bounded distance ahead of the job.
//
// The client never sees a read of a preloaded range. So the ranges are cut into segments, and the
// first range of each, its checkpoint, is left for the job to request. Blocks are numbered in the
// order of their first use. Not thread-safe.
class ReplaySegments {
 public:
  struct BlockIndexRange {
    size_t begin = 0;
    size_t end = 0;
  };

  // Appends a range of at most a few blocks. `new_blocks` are those that it is the first to use.
  void AppendRange(std::string_view path, uint64_t offset, uint64_t length,
                   BlockIndexRange new_blocks);

  // Records that the job has read block `block_index`. Returns the preloaded blocks that it has
  // thereby passed, once.
  BlockIndexRange RecordRead(size_t block_index);

  // Submits the ranges that follow the last read. `blocks` are all the numbered blocks.
  void SubmitDueRanges(const ObjectRef& root, std::span<const BlockRef> blocks,
                       PreloadQueue& queue);

  size_t range_count() const { return range_count_; }

 private:
  struct Segment {
    BlockIndexRange blocks;
    PreloadList unsubmitted_ranges;
    bool is_unconfirmed = false;  // It was submitted, and the job has not passed it.
  };

  std::vector<Segment> segments_;
  size_t job_segment_index_ = 0;
  size_t range_count_ = 0;
  bool needs_checkpoint_ = false;  // The last segment has none yet.
};

}  // namespace zenith
