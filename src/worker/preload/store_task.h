// Decompresses blocks and writes their pages into the page cache with FUSE_NOTIFY_STORE.
#pragma once

#include <span>
#include <vector>

#include "base/buffer_pool.h"
#include "worker/content/block_cache.h"
#include "worker/prefetch/preload_target.h"
#include "worker/preload/preload_slot.h"

namespace zenith {

// Cuts `ranges` at the last page boundary of each extent, so that a piece is stored while its block
// is still in the CPU's cache. The pieces are in the order of their packs: then those of one block
// are adjacent, and follow the block that holds the start of their first page.
std::vector<PageRange> CutIntoPieces(std::span<const PageRange> ranges);

// Writes a task to the empty `slot` that stores each of `pieces` whose node ID is not 0. Returns
// false if it does not fit, or `blocks` lacks a block. Blocks outside `pool` are copied.
bool EncodeStoreTask(std::span<const PageRange> pieces, std::span<const uint64_t> node_ids,
                     const BlockBytesMap& blocks, const BufferPool& pool, PreloadSlot& slot);

// Stores the pieces in `slot` that are still queued when their turn comes, and marks them as
// stored. `cache` keeps the blocks of which later tasks may need the rest. Thread-safe.
void RunStoreTask(PreloadSlot& slot, std::string_view pool_bytes, int device_descriptor,
                  BlockCache& cache);

// Passes the checkpoints among `pieces` from the finished task in `slot` to their caches.
// `task_size` is the size of `slot` after EncodeStoreTask.
void ReadCheckpointPages(std::span<const PageRange> pieces, const PreloadSlot& slot,
                         size_t task_size);

}  // namespace zenith
