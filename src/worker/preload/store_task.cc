#include "worker/preload/store_task.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "base/byte_stream.h"
#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

using PieceState = PreloadSlot::PieceState;

std::vector<StoredBlock> ReadBlocks(ByteReader& reader, std::string_view pool_bytes) {
  std::vector<StoredBlock> blocks;
  while (reader.remaining_size() > 0) {
    StoredBlock& stored = blocks.emplace_back();
    stored.block.hash = reader.ReadHash();
    stored.block.content_size = reader.ReadVarint();
    const uint64_t size = stored.block.stored_size = reader.ReadVarint();
    const uint64_t pool_position = reader.ReadVarint();
    stored.bytes.view =
        pool_position == 0 ? reader.ReadBytes(size) : pool_bytes.substr(pool_position - 1, size);
  }
  return blocks;
}

// Provides the content of the blocks of one task. The pieces of a block are adjacent, so it keeps
// the last block and accesses the shared cache once per block instead of once per file.
class ExtentDecoder {
 public:
  ExtentDecoder(std::vector<StoredBlock> blocks, BlockCache& cache)
      : blocks_(std::move(blocks)), cache_(cache) {}
  ExtentDecoder(const ExtentDecoder&) = delete;
  ~ExtentDecoder() { ReleaseBlock(); }

  // `block_number` is 0 for zeros.
  StatusOr<SharedBytes> DecodeExtent(uint64_t block_number, uint64_t offset, uint64_t length) {
    if (block_number == 0) return SharedBytes::FromString(std::string(length, '\0'));
    const StoredBlock& stored = blocks_.at(block_number - 1);
    if (!stored.block.IsCompressed()) return stored.bytes.GetSlice(offset, length);
    if (&stored != last_block_) {
      ReleaseBlock();
      if ((decoded_ = cache_.Find(stored.block)) == nullptr) {
        ZENITH_ASSIGN_OR_RETURN(decoded_, cache_.Decode(stored));
        decoded_bytes_ += stored.block.content_size;
      }
      last_block_ = &stored;
    }
    consumed_bytes_ += length;
    return SharedBytes{decoded_, {decoded_->content.get() + offset, length}};
  }

  uint64_t decoded_bytes() const { return decoded_bytes_; }

 private:
  void ReleaseBlock() {
    if (last_block_ == nullptr) return;
    cache_.Consume(last_block_->block, *decoded_, std::exchange(consumed_bytes_, 0));
    last_block_ = nullptr;
    decoded_ = nullptr;
  }

  const std::vector<StoredBlock> blocks_;
  BlockCache& cache_;
  const StoredBlock* last_block_ = nullptr;
  DecodedBlockPtr decoded_;      // The content of `last_block_`.
  uint64_t consumed_bytes_ = 0;  // Of `last_block_`.
  uint64_t decoded_bytes_ = 0;
};

bool WriteStoreMessage(int device_descriptor, fuse_notify_store_out store,
                       std::span<const SharedBytes> parts) {
  fuse_out_header header = {.error = FUSE_NOTIFY_STORE};
  absl::InlinedVector<iovec, 4> vectors = {{&header, sizeof(header)}, {&store, sizeof(store)}};
  for (const SharedBytes& part : parts) {
    vectors.push_back({const_cast<char*>(part.view.data()), part.view.size()});
    store.size += part.view.size();
  }
  header.len = sizeof(header) + sizeof(store) + store.size;
  return store.size > 0 &&
         writev(device_descriptor, vectors.data(), static_cast<int>(vectors.size())) > 0;
}

size_t GetResultSize(const PageRange& piece) {
  return piece.checkpoint_cache != nullptr ? piece.end_offset - piece.begin_offset : 0;
}

// Returns false unless `parts` fill `output`.
bool CopyParts(std::span<const SharedBytes> parts, std::span<char> output) {
  for (const SharedBytes& part : parts)
    output = output.subspan(part.view.copy(output.data(), output.size()));
  return output.empty();
}

}  // namespace

std::vector<PageRange> CutIntoPieces(std::span<const PageRange> ranges) {
  static const uint64_t kPageBytes = getpagesize();
  struct Cut {
    size_t pack_rank;
    uint32_t pack_offset;
    const PageRange* range;
    uint64_t begin_offset;
    uint64_t end_offset;
    std::span<const FileExtent> extents;
  };
  absl::flat_hash_map<uint64_t, size_t> ranks_by_pack;
  std::vector<Cut> cuts;
  cuts.reserve(ranges.size());
  for (const PageRange& range : ranges) {
    uint64_t begin_offset = range.begin_offset;
    const FileExtent* first_item = range.extents.data();
    for (const FileExtent& item : range.extents) {
      const uint64_t extent_end = item.file_offset + item.extent.length;
      const uint64_t end_offset =
          extent_end >= range.end_offset ? range.end_offset : extent_end - extent_end % kPageBytes;
      if (end_offset <= begin_offset) continue;
      const BlockRef block = item.extent.block.value_or(BlockRef());
      const size_t rank =
          ranks_by_pack.try_emplace(block.pack.hash.GetPrefix(), ranks_by_pack.size())
              .first->second;
      cuts.push_back(
          {rank, block.pack_offset, &range, begin_offset, end_offset, {first_item, &item + 1}});
      begin_offset = end_offset;
      first_item = extent_end > end_offset ? &item : &item + 1;
    }
  }
  std::ranges::sort(cuts, {}, [](const Cut& cut) {
    return std::tuple(cut.pack_rank, cut.pack_offset, cut.range, cut.begin_offset);
  });
  std::vector<PageRange> pieces;
  pieces.reserve(cuts.size());
  for (const Cut& cut : cuts) {
    pieces.push_back({cut.range->file,
                      cut.begin_offset,
                      cut.end_offset,
                      {cut.extents.begin(), cut.extents.end()},
                      cut.range->checkpoint_cache});
  }
  return pieces;
}

// A task is the records of its pieces, as one string, and then its blocks. A record holds the node
// ID, the offset, the size of the piece if it is a checkpoint or else 0, the number of extents, and
// for each extent the number of its block (0 for zeros), an offset and a length. A block is its
// hash, its two sizes, and either its offset in the pool plus 1, or 0 and its bytes. The result
// follows the task in the slot: the pages of the checkpoints, in order.
bool EncodeStoreTask(std::span<const PageRange> pieces, std::span<const uint64_t> node_ids,
                     const BlockBytesMap& blocks, const BufferPool& pool, PreloadSlot& slot) {
  std::vector<const BlockRef*> used_blocks;
  // A raw block and a compressed one may have the same stored bytes.
  absl::flat_hash_map<std::pair<Hash, uint32_t>, size_t> block_numbers;
  const auto get_block_number = [&](const BlockRef& block) {
    if (!used_blocks.empty() && *used_blocks.back() == block) return used_blocks.size();
    size_t& number = block_numbers[{block.hash, block.content_size}];
    if (number == 0) {
      used_blocks.push_back(&block);
      number = used_blocks.size();
    }
    return number;
  };
  ByteWriter records;
  size_t result_size = 0;
  for (size_t index = 0; index < pieces.size(); ++index) {
    const PageRange& piece = pieces[index];
    const auto extents = std::span(piece.extents).first(node_ids[index] ? piece.extents.size() : 0);
    records.WriteVarint(node_ids[index]);
    records.WriteVarint(piece.begin_offset);
    records.WriteVarint(GetResultSize(piece));
    records.WriteVarint(extents.size());
    result_size += GetResultSize(piece);
    for (const auto& [file_offset, extent] : extents) {
      const uint64_t begin_offset = std::max(piece.begin_offset, file_offset);
      records.WriteVarint(extent.block ? get_block_number(*extent.block) : 0);
      records.WriteVarint(extent.block_offset + (begin_offset - file_offset));
      records.WriteVarint(std::min(piece.end_offset, file_offset + extent.length) - begin_offset);
    }
  }
  ByteWriter header;
  header.WriteString(records.bytes());
  return slot.AppendBytes(header.bytes()) &&
         std::ranges::all_of(used_blocks,
                             [&](const BlockRef* block) {
                               const auto found = blocks.find(block->hash);
                               if (found == blocks.end()) return false;
                               const std::string_view bytes = found->second.view;
                               const std::optional<size_t> pool_offset = pool.FindOffset(bytes);
                               ByteWriter fields;
                               fields.WriteHash(block->hash);
                               fields.WriteVarint(block->content_size);
                               fields.WriteVarint(block->stored_size);
                               fields.WriteVarint(pool_offset ? *pool_offset + 1 : 0);
                               return bytes.size() == block->stored_size &&
                                      slot.AppendBytes(fields.bytes()) &&
                                      (pool_offset || slot.AppendBytes(bytes));
                             }) &&
         result_size <= slot.data.size() - slot.size;
}

void ReadCheckpointPages(std::span<const PageRange> pieces, const PreloadSlot& slot,
                         size_t task_size) {
  const char* page = slot.data.data() + task_size;
  for (size_t index = 0; index < pieces.size(); page += GetResultSize(pieces[index++])) {
    const PageRange& piece = pieces[index];
    if (piece.checkpoint_cache == nullptr || slot.piece_states[index] != PieceState::kStored)
      continue;
    for (const auto& [file_offset, extent] : piece.extents) {
      if (!extent.block) continue;
      const uint64_t begin = std::max(piece.begin_offset, file_offset);
      const uint64_t length = std::min(piece.end_offset, file_offset + extent.length) - begin;
      piece.checkpoint_cache->InsertPart(
          {*extent.block, extent.block_offset + (begin - file_offset), length},
          {page + (begin - piece.begin_offset), length});
    }
  }
}

void RunStoreTask(PreloadSlot& slot, std::string_view pool_bytes, int device_descriptor,
                  BlockCache& cache) {
  ByteReader task(slot.GetBytes());
  ByteReader records(task.ReadString());
  ExtentDecoder decoder(ReadBlocks(task, pool_bytes), cache);
  std::span<char> result = std::span(slot.data).subspan(slot.size);
  for (size_t index = 0; records.remaining_size() > 0; ++index) {
    std::atomic<PieceState>& state = slot.piece_states.at(index);
    fuse_notify_store_out store = {};
    store.nodeid = records.ReadVarint();
    store.offset = records.ReadVarint();
    const std::span<char> checkpoint_page = result.first(records.ReadVarint());
    result = result.subspan(checkpoint_page.size());
    absl::InlinedVector<SharedBytes, 2> parts;
    for (uint64_t extent_count = records.ReadVarint(); extent_count > 0; --extent_count) {
      const uint64_t block_number = records.ReadVarint();
      const uint64_t offset = records.ReadVarint();
      const uint64_t length = records.ReadVarint();
      if (state != PieceState::kQueued) continue;
      StatusOr<SharedBytes> part = decoder.DecodeExtent(block_number, offset, length);
      if (!part.ok()) state = PieceState::kCancelled;
      parts.push_back(std::move(part).value_or(SharedBytes()));
    }
    if (state != PieceState::kQueued) continue;
    if (!checkpoint_page.empty()) {
      if (CopyParts(parts, checkpoint_page)) state = PieceState::kStored;
    } else if (WriteStoreMessage(device_descriptor, store, parts)) {
      // Store the pages twice, because the kernel activates a page on its second access. Otherwise
      // reclaim would evict the pages that a job has yet to read, and keep those that it has read.
      if (IsMemoryScarce()) WriteStoreMessage(device_descriptor, store, parts);
      state = PieceState::kStored;
    }
  }
  slot.decoded_bytes = decoder.decoded_bytes();
}

}  // namespace zenith
