// Chooses the pages of a slice that are left for the job to request.
#pragma once

#include "worker/prefetch/slice_builder.h"

namespace zenith {

// Returns the percentage of the LAN bytes of the next slice of `stream` that checkpoints should
// prove. Any result keeps the bound on waste: a low one costs lookahead, and a high one requests.
uint64_t ChooseProvenPercent(const PrefetchStream& stream, bool is_unordered = false);

// Takes checkpoints out of the stored pages of `slice`, until their reads and those of its watched
// files would prove the use of `min_stored_bytes` of `blocks`, a subset of `slice.blocks`. Returns
// the hash prefixes of the proven blocks. The pages stay claimed until the job reads them.
//
// In a file that the job is expected to read whole, a checkpoint is one page, preferably one that
// two blocks share. In any other file it includes a few pages on each side. Each page stays in
// `slice.ranges`, with `cache` as its PageRange::checkpoint_cache.
absl::flat_hash_set<uint64_t> ProveBlocks(Slice& slice, std::span<const BlockRef> blocks,
                                          uint64_t min_stored_bytes, BlockCache& cache);

}  // namespace zenith
