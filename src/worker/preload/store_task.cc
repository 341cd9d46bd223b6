#include "worker/preload/store_task.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "base/byte_stream.h"
#include "base/compression.h"

namespace zenith {

std::vector<PageRange> CutIntoPieces(std::span<const PageRange> ranges) {
  static const uint64_t kPageBytes = getpagesize();
  absl::flat_hash_map<Hash, size_t> ranks_by_block;
  std::vector<std::vector<PageRange>> pieces_by_rank;
  for (const PageRange& range : ranges) {
    PageRange piece{range.file, range.begin_offset};
    for (const FileExtent& item : range.extents) {
      piece.extents.push_back(item);
      const uint64_t extent_end = item.file_offset + item.extent.length;
      const uint64_t end_offset =
          extent_end >= range.end_offset ? range.end_offset : extent_end - extent_end % kPageBytes;
      if (end_offset <= piece.begin_offset) continue;
      piece.end_offset = end_offset;
      const Hash hash = item.extent.block.value_or(BlockRef()).hash;
      const size_t rank = ranks_by_block.try_emplace(hash, ranks_by_block.size()).first->second;
      pieces_by_rank.resize(ranks_by_block.size());
      pieces_by_rank[rank].push_back(std::exchange(piece, {range.file, end_offset}));
      if (extent_end > end_offset) piece.extents.push_back(item);
    }
  }
  std::vector<PageRange> pieces;
  for (auto& group : pieces_by_rank) std::ranges::move(group, std::back_inserter(pieces));
  return pieces;
}

// A task is the records of its pieces, as one string, and then its blocks. A record holds the node
// ID, the offset, and for each extent the number of its block (0 for zeros), an offset and a
// length.
bool EncodeStoreTask(std::span<const PageRange> pieces, std::span<const uint64_t> node_ids,
                     const BlockBytesMap& blocks, PreloadSlot& slot) {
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
  for (size_t index = 0; index < pieces.size(); ++index) {
    const PageRange& piece = pieces[index];
    ByteWriter record;
    record.WriteVarint(node_ids[index]);
    record.WriteVarint(piece.begin_offset);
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
         std::ranges::all_of(used_blocks, [&](const BlockRef* block) {
           const auto found = blocks.find(block->hash);
           ByteWriter sizes;
           sizes.WriteVarint(block->content_size);
           sizes.WriteVarint(block->stored_size);
           return found != blocks.end() && found->second.view.size() == block->stored_size &&
                  slot.AppendBytes(sizes.bytes()) && slot.AppendBytes(found->second.view);
         });
}

void StoreTaskRunner::RunTask(PreloadSlot& slot) {
  ByteReader task(slot.GetBytes());
  ByteReader records(task.ReadString());
  blocks_.clear();
  while (task.remaining_size() > 0) {
    const uint64_t content_size = task.ReadVarint();
    blocks_.push_back({task.ReadString(), content_size});
  }
  for (Buffer& buffer : buffers_) buffer.block_index = SIZE_MAX;
  for (size_t index = 0; records.remaining_size() > 0; ++index) {
    auto& state = slot.piece_states.at(index);
    if (StorePiece(records.ReadString(), state, slot)) state = PreloadSlot::PieceState::kStored;
  }
}

const char* StoreTaskRunner::DecodeBlock(size_t block_index, PreloadSlot& slot) {
  const Block& block = blocks_.at(block_index);
  if (block.stored_bytes.size() == block.content_size) return block.stored_bytes.data();
  Buffer& buffer = buffers_.front();
  if (buffer.block_index != block_index) std::swap(buffer, buffers_.back());
  if (buffer.block_index == block_index) return buffer.content.data();
  buffer.content.resize(std::max(buffer.content.size(), block.content_size));
  const bool is_valid =
      DecompressInto(block.stored_bytes, {buffer.content.data(), block.content_size}).ok();
  slot.decoded_bytes += block.content_size;
  buffer.block_index = is_valid ? block_index : SIZE_MAX;
  return is_valid ? buffer.content.data() : nullptr;
}

bool StoreTaskRunner::StorePiece(std::string_view record,
                                 std::atomic<PreloadSlot::PieceState>& state, PreloadSlot& slot) {
  if (state != PreloadSlot::PieceState::kQueued) return false;
  ByteReader reader(record);
  fuse_notify_store_out store = {};
  store.nodeid = reader.ReadVarint();
  store.offset = reader.ReadVarint();
  head_.clear();
  std::string_view tail;
  while (reader.remaining_size() > 0) {
    const uint64_t block_number = reader.ReadVarint();
    const uint64_t offset = reader.ReadVarint();
    const uint64_t length = reader.ReadVarint();
    head_.append(std::exchange(tail, {}));
    if (block_number == 0) {
      head_.append(length, '\0');
    } else if (const char* content = DecodeBlock(block_number - 1, slot)) {
      tail = {content + offset, length};
    } else {
      return false;
    }
  }
  store.size = head_.size() + tail.size();
  fuse_out_header header = {
      .len = static_cast<uint32_t>(sizeof(header) + sizeof(store) + store.size),
      .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 4> vectors = {{{&header, sizeof(header)},
                                         {&store, sizeof(store)},
                                         {head_.data(), head_.size()},
                                         {const_cast<char*>(tail.data()), tail.size()}}};
  return store.size > 0 && state == PreloadSlot::PieceState::kQueued &&
         writev(device_descriptor_, vectors.data(), vectors.size()) > 0;
}

}  // namespace zenith
