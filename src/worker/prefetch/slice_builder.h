// Cuts a batch into slices, which are small enough to be fetched and stored as a whole.
#pragma once

#include <vector>

#include "worker/content/block_cache.h"
#include "worker/prefetch/preload_target.h"

namespace zenith {

// The first part of a batch that no slice covers yet.
struct BatchPosition {
  bool IsAtEnd(const PrefetchBatch& batch) const {
    return block_index >= batch.blocks.size() && step_index >= batch.steps.size();
  }

  size_t block_index = 0;
  size_t step_index = 0;
  uint64_t step_offset = 0;  // From the start of the step's range.
};

struct Slice {
  bool is_empty() const { return steps.empty() && blocks.empty(); }
  uint64_t CountClaimedBytes() const;

  std::span<const PrefetchStep> steps;          // Those that it covers wholly or in part.
  std::vector<PageRange> ranges;                // Claimed.
  std::vector<BlockRef> blocks;                 // In order of first use.
  uint64_t stored_bytes = 0;                    // Of the fetch units of `blocks`.
  std::vector<WatchRequest::Item> watch_items;  // The listings, and the steps that have `ranges`.
  // Why the slice ends before a step whose extents could not be loaded. May be a pending error.
  Status status;
};

inline uint64_t RoundDown(uint64_t offset, uint64_t multiple) { return offset - offset % multiple; }
inline uint64_t RoundUp(uint64_t offset, uint64_t multiple) {
  return RoundDown(offset + multiple - 1, multiple);
}
inline uint64_t GetEndOffset(const FileExtent& item) {
  return item.file_offset + item.extent.length;
}

uint64_t CountStoredBytes(std::span<const BlockRef> blocks);

// Returns the range with those of `extents` that overlap it.
PageRange MakePageRange(std::shared_ptr<const PreloadFile> file,
                        std::span<const FileExtent> extents, uint64_t begin_offset,
                        uint64_t end_offset);

// Returns what loading `block` would transfer: the block, or its whole pack.
using FetchUnitFinder = absl::FunctionRef<BlockRef(const BlockRef& block)>;

// Takes about `max_bytes` of content, in about `max_stored_bytes` of fetch units at most, from
// `position`, and advances that. If `target` is not null, the pages are claimed there, and the
// slice holds only the blocks that are needed.
Slice TakeSlice(const PrefetchBatch& batch, BatchPosition& position, uint64_t max_bytes,
                uint64_t max_stored_bytes, const TreeReader& reader, PreloadTarget* target,
                FetchUnitFinder find_fetch_unit);

// Groups `blocks` by pack, in order of first appearance, sorts each group by offset and removes
// repetitions.
void SortForMerging(std::vector<BlockRef>& blocks);

}  // namespace zenith
