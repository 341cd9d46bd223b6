// Decompresses blocks and writes their pages into the page cache with FUSE_NOTIFY_STORE.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "worker/prefetch/preload_target.h"
#include "worker/preload/preload_slot.h"

namespace zenith {

// Cuts `ranges` at the last page boundary of each extent. A piece is stored while its block is
// still in the CPU's cache, and pieces of one block are made adjacent, so that it is decompressed
// once. Otherwise the order is kept.
std::vector<PageRange> CutIntoPieces(std::span<const PageRange> ranges);

// Writes a task to the empty `slot` that stores each of `pieces` whose node ID is not 0. Returns
// false if it does not fit, or `blocks` lacks a block.
bool EncodeStoreTask(std::span<const PageRange> pieces, std::span<const uint64_t> node_ids,
                     const BlockBytesMap& blocks, PreloadSlot& slot);

// Not thread-safe.
class StoreTaskRunner {
 public:
  explicit StoreTaskRunner(int device_descriptor) : device_descriptor_(device_descriptor) {}

  // Stores the pieces that are still queued when their turn comes, and marks them as stored.
  void RunTask(PreloadSlot& slot);

 private:
  struct Block {
    std::string_view stored_bytes;
    uint64_t content_size = 0;
  };
  struct Buffer {
    size_t block_index = SIZE_MAX;
    std::vector<char> content;
  };

  // Returns null if the block is malformed. The result survives one further call.
  const char* DecodeBlock(size_t block_index, PreloadSlot& slot);
  bool StorePiece(std::string_view record, std::atomic<PreloadSlot::PieceState>& state,
                  PreloadSlot& slot);

  const int device_descriptor_;
  std::vector<Block> blocks_;
  std::array<Buffer, 2> buffers_;  // The most recently used first.
  std::string head_;               // A piece's bytes before its last extent.
};

}  // namespace zenith
