#include "worker/preload/store_task.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <map>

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

// Returns the bytes of the next extent in `record`.
StatusOr<SharedBytes> DecodeExtent(ByteReader& record, const std::vector<StoredBlock>& blocks,
                                   BlockCache& cache, uint64_t& decoded_bytes) {
  const uint64_t block_number = record.ReadVarint();
  const uint64_t offset = record.ReadVarint();
  const uint64_t length = record.ReadVarint();
  if (block_number == 0) return SharedBytes::FromString(std::string(length, '\0'));
  const StoredBlock& stored = blocks.at(block_number - 1);
  if (!stored.block.IsCompressed()) return stored.bytes.GetSlice(offset, length);
  DecodedBlockPtr decoded = cache.Find(stored.block);
  if (decoded == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(decoded, cache.Decode(stored));
    decoded_bytes += stored.block.content_size;
  }
  cache.Consume(stored.block, *decoded, length);
  return SharedBytes{decoded, {decoded->content.get() + offset, length}};
}

bool WriteStoreMessage(int device_descriptor, fuse_notify_store_out store,
                       std::span<const SharedBytes> parts) {
  fuse_out_header header = {.error = FUSE_NOTIFY_STORE};
  std::vector<iovec> vectors = {{&header, sizeof(header)}, {&store, sizeof(store)}};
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
  absl::flat_hash_map<Hash, size_t> ranks_by_pack;
  std::map<std::pair<size_t, uint32_t>, std::vector<PageRange>> pieces_by_position;
  for (const PageRange& range : ranges) {
    PageRange piece{.file = range.file,
                    .begin_offset = range.begin_offset,
                    .checkpoint_cache = range.checkpoint_cache};
    for (const FileExtent& item : range.extents) {
      piece.extents.push_back(item);
      const uint64_t extent_end = item.file_offset + item.extent.length;
      const uint64_t end_offset =
          extent_end >= range.end_offset ? range.end_offset : extent_end - extent_end % kPageBytes;
      if (end_offset <= piece.begin_offset) continue;
      piece.end_offset = end_offset;
      const BlockRef block = item.extent.block.value_or(BlockRef());
      const size_t rank =
          ranks_by_pack.try_emplace(block.pack.hash, ranks_by_pack.size()).first->second;
      pieces_by_position[{rank, block.pack_offset}].push_back(
          std::exchange(piece, {range.file, end_offset}));
      if (extent_end > end_offset) piece.extents.push_back(item);
    }
  }
  std::vector<PageRange> pieces;
  for (auto& [position, group] : pieces_by_position)
    std::ranges::move(group, std::back_inserter(pieces));
  return pieces;
}

// A task is the records of its pieces, as one string, and then its blocks. A record holds the node
// ID, the offset, the size of the piece if it is a checkpoint or else 0, and for each extent the
// number of its block (0 for zeros), an offset and a length. A block is its hash, its two sizes,
// and either its offset in the pool plus 1, or 0 and its bytes. The result follows the task in the
// slot: the pages of the checkpoints, in order.
bool EncodeStoreTask(std::span<const PageRange> pieces, std::span<const uint64_t> node_ids,
                     const BlockBytesMap& blocks, const BufferPool& pool, PreloadSlot& slot) {
  std::vector<const BlockRef*> used_blocks;
  // A raw block and a compressed one may have the same stored bytes.
  absl::flat_hash_map<std::pair<Hash, uint32_t>, size_t> block_numbers;
  const auto get_block_number = [&](const BlockRef& block) {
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
    ByteWriter record;
    record.WriteVarint(node_ids[index]);
    record.WriteVarint(piece.begin_offset);
    record.WriteVarint(GetResultSize(piece));
    result_size += GetResultSize(piece);
    for (const auto& [file_offset, extent] : piece.extents) {
      if (node_ids[index] == 0) break;
      const uint64_t begin_offset = std::max(piece.begin_offset, file_offset);
      record.WriteVarint(extent.block ? get_block_number(*extent.block) : 0);
      record.WriteVarint(extent.block_offset + (begin_offset - file_offset));
      record.WriteVarint(std::min(piece.end_offset, file_offset + extent.length) - begin_offset);
    }
    records.WriteString(record.bytes());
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
  const std::vector<StoredBlock> blocks = ReadBlocks(task, pool_bytes);
  std::span<char> result = std::span(slot.data).subspan(slot.size);
  for (size_t index = 0; records.remaining_size() > 0; ++index) {
    std::atomic<PieceState>& state = slot.piece_states.at(index);
    ByteReader record(records.ReadString());
    fuse_notify_store_out store = {};
    store.nodeid = record.ReadVarint();
    store.offset = record.ReadVarint();
    const std::span<char> checkpoint_page = result.first(record.ReadVarint());
    result = result.subspan(checkpoint_page.size());
    std::vector<SharedBytes> parts;
    while (state == PieceState::kQueued && record.remaining_size() > 0) {
      const StatusOr<SharedBytes> part = DecodeExtent(record, blocks, cache, slot.decoded_bytes);
      if (!part.ok()) state = PieceState::kCancelled;
      parts.push_back(part.value_or(SharedBytes()));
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
}

}  // namespace zenith
