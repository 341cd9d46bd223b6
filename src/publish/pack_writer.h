#pragma once

#include <array>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <string_view>

#include "base/thread_pool.h"
#include "format/entry.h"

namespace zenith {

// Readers depend on none of these. journal/object-layout.md has the measurements behind them.
struct LayoutOptions {
  uint64_t block_bytes = 128 * kKiB;  // Of content; also the mean size of a large file's chunks.
  uint64_t pack_bytes = 2 * kMiB;     // Stored.
  int zstd_level = 3;
  // The mean content between the pieces at which all packs end. A publish that is repeated with a
  // changed source thus writes the same packs again from the next of those on.
  uint64_t restart_bytes = 128 * kMiB;
  // Workers decompress real software 22% faster at level 3, but fetch 10% more bytes, so it is off.
  // It suits workers with few cores on a fast network (journal/cold-start-cpu.md).
  bool has_raw_literals = false;
};

// A block whose pack may be incomplete. Only its PackWriter uses the fields.
struct PendingBlock {
  BlockRef ref;
  std::shared_future<ObjectRef> pack;  // Valid once the block is in a pack.
};

struct PieceLocation {
  std::shared_ptr<PendingBlock> block;
  uint32_t block_offset = 0;
};

// Groups pieces into blocks, compresses those in parallel, and concatenates them in order into
// packs. The packs depend only on the sequence of calls. Not thread-safe.
//
// A later release needs the whole of a pack that it uses a part of, so a pack should hold
// content that is replaced together. Large files therefore get packs of their own, and a pack ends
// early where the source continues after a long stretch of deduplicated content.
class PackWriter {
 public:
  // Receives each pack, on any thread. It may block to slow the writer down.
  using PackConsumer = std::function<void(const ObjectRef& ref, std::string bytes)>;

  // As `file_size`, gives a piece a block of its own.
  static constexpr uint64_t kOwnBlockFileSize = kMaxFileBytes;

  PackWriter(const LayoutOptions& options, int thread_count, PackConsumer consumer);

  // Copies `bytes`, at most kMaxBlockContentBytes of a file of `file_size` bytes, into a block.
  PieceLocation AddPiece(std::string_view bytes, uint64_t file_size);
  // Likewise for the literals of a delta. The next release usually replaces them, so they share
  // blocks and packs only with each other.
  PieceLocation AddLiterals(std::string_view bytes);
  // Likewise for a published block, which stays as it is and thus keeps its hash.
  std::shared_ptr<PendingBlock> AddStoredBlock(const BlockRef& block, std::string stored,
                                               uint64_t file_size);
  // Notes that the next piece of the source is stored elsewhere.
  void SkipPiece(uint64_t size, uint64_t file_size);
  // True if a piece of this size shares its block with its neighbors.
  bool IsSharingBlock(uint64_t size, uint64_t file_size) const {
    return size < options_.block_bytes / 2 && !IsLargeFile(file_size);
  }

  // Makes the next block of each kind begin a pack.
  void EndPacks();

  // Ends all blocks and packs, so that the later ones depend on no earlier call.
  void Restart();

  // True if ResolveBlock would neither wait nor end a pack early.
  static bool IsResolved(const PendingBlock& block);
  // Returns the final reference, and ends the block and its pack if they are still open.
  BlockRef ResolveBlock(const PendingBlock& block);

  // Returns once the consumer has received everything.
  void Finish();

 private:
  struct OpenBlock {
    std::shared_ptr<PendingBlock> block;
    std::string content;
  };
  enum class Boundary : uint8_t { kNone, kGap, kEndOfPack };
  // A sequence of packs.
  struct Stream {
    OpenBlock shared_block;               // Collects small pieces.
    uint64_t skipped_bytes = 0;           // Since the last piece that was added.
    Boundary boundary = Boundary::kNone;  // Before the next block.
    std::string pack_bytes;
    std::vector<std::shared_ptr<PendingBlock>> pack_blocks;
  };
  struct CompressingBlock {
    Stream* stream;
    Boundary boundary;
    std::shared_ptr<PendingBlock> block;
    std::future<std::string> stored;
  };

  bool IsLargeFile(uint64_t file_size) const { return file_size >= options_.pack_bytes / 2; }
  Stream& GetStream(uint64_t file_size);
  PieceLocation AppendToSharedBlock(Stream& stream, std::string_view bytes, uint64_t block_bytes);
  std::promise<std::string> QueueBlock(Stream& stream, std::shared_ptr<PendingBlock> block);
  void CompressBlock(Stream& stream, OpenBlock open_block);
  void PackOldestBlock();
  void SealPack(Stream& stream);
  void FlushOpenBlocks();

  const LayoutOptions options_;
  const size_t max_compressing_count_;
  const PackConsumer consumer_;

  std::array<Stream, 3> streams_;  // For small files, large files and literals.
  std::deque<CompressingBlock> compressing_blocks_;
  ThreadPool pool_;
};

}  // namespace zenith
