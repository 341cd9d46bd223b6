#include "publish/batch_reader.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "publish/chunker.h"
#include "publish/deltas/batch_matches.h"
#include "publish/private_key_detector.h"

namespace zenith {
namespace {

// Returns whether the content hash proves that the published file has the same bytes.
bool HasSameContentAsBase(const BatchItem& item) {
  return item.base != nullptr && item.base->is_file() && item.IsLastSegment() &&
         item.base->content_hash == item.source.entry.content_hash;
}

// Returns whether `extent` holds the bytes of `piece`. The origin names only the newest copies, so
// `extent` need not be one of them.
bool HasCopyInEqualBlock(const Piece& piece, const Extent& extent) {
  return std::ranges::any_of(piece.copies, [&extent](const Extent& copy) {
    return copy.block->hash == extent.block->hash &&
           copy.block->content_size == extent.block->content_size &&
           copy.block_offset == extent.block_offset;
  });
}

Status ReadPreparedSegment(BatchItem& item, char* buffer) {
  const std::vector<PreparedPiece>& prepared = *item.source.prepared_pieces;
  for (auto next = std::ranges::lower_bound(prepared, item.offset, {}, &PreparedPiece::offset);
       next != prepared.end() && next->offset < item.offset + item.length; ++next) {
    item.pieces.emplace_back(next->piece).bytes = {buffer + (next->offset - item.offset),
                                                   next->size};
  }
  if (std::ranges::none_of(item.pieces, &Piece::NeedsBlock)) return OkStatus();
  return item.source.content->Read(item.offset, {buffer, item.length});
}

}  // namespace

Status BatchReader::ReadBatch(Batch& batch) const {
  const Status status = ReadItems(batch);
  // Signal `done` also after an error, since the next segment waits for it.
  if (batch.hash_chain) batch.hash_chain->done.set_value();
  ZENITH_RETURN_IF_ERROR(status);
  ZENITH_RETURN_IF_ERROR(FindCopies(batch));
  return FindBatchMatches(base_reader_, delta_finder_, batch);
}

Status BatchReader::ReadItems(Batch& batch) const {
  HashChainLink* hash_chain = batch.hash_chain ? &*batch.hash_chain : nullptr;
  batch.buffer = std::make_unique_for_overwrite<char[]>(batch.content_bytes + kKeyTextBytes);
  char* position = batch.buffer.get();
  for (BatchItem& item : batch.items) {
    if (item.source.content == nullptr) continue;
    const Status status = ReadSegment(item, position, hash_chain);
    if (!status.ok() && hash_chain != nullptr && hash_chain->previous_done.valid()) {
      hash_chain->previous_done.wait();  // Keeps the segments in order after an error.
    }
    ZENITH_RETURN_IF_ERROR(status);
    item.source.content = nullptr;  // Closes its directory.
    position += item.length;
  }
  return OkStatus();
}

Status BatchReader::ReadSegment(BatchItem& item, char* buffer, HashChainLink* hash_chain) const {
  if (item.source.prepared_pieces != nullptr) return ReadPreparedSegment(item, buffer);
  Entry& entry = item.source.entry;
  const size_t read_bytes = std::min(entry.size - item.offset, item.length + kKeyTextBytes);
  ZENITH_RETURN_IF_ERROR(item.source.content->Read(item.offset, {buffer, read_bytes}));
  ZENITH_RETURN_IF_ERROR(CheckForPrivateKey({buffer, read_bytes}, *item.source.content));
  const std::string_view segment(buffer, item.length);
  size_t offset = 0;
  for (const Chunk& chunk : SplitIntoChunks(segment, chunk_bytes_)) {
    Piece& piece = item.pieces.emplace_back();
    piece.bytes = segment.substr(offset, chunk.size);
    piece.is_zero_run = chunk.is_zero_run;
    if (!chunk.is_zero_run) piece.hash = ComputeHash(piece.bytes);
    offset += chunk.size;
  }
  if (hash_chain != nullptr) {
    if (hash_chain->previous_done.valid()) hash_chain->previous_done.wait();
    hash_chain->hasher->Update(segment);
    if (item.IsLastSegment()) entry.content_hash = hash_chain->hasher->Finish();
  } else if (item.pieces.size() == 1 && !item.pieces.front().is_zero_run) {
    entry.content_hash = item.pieces.front().hash;
  } else {
    entry.content_hash = ComputeHash(segment);
  }
  return OkStatus();
}

Status BatchReader::FindCopies(Batch& batch) const {
  for (BatchItem& item : batch.items) {
    if (HasSameContentAsBase(item)) ZENITH_RETURN_IF_ERROR(MarkUnchangedPieces(item));
  }
  ZENITH_RETURN_IF_ERROR(UnmarkLostPieces(batch));
  std::vector<Hash> hashes;
  std::vector<Piece*> queried_pieces;
  for (BatchItem& item : batch.items) {
    if (item.source.prepared_pieces != nullptr) continue;
    for (Piece& piece : item.pieces) {
      if (piece.is_zero_run || piece.is_unchanged) continue;
      hashes.push_back(piece.hash);
      queried_pieces.push_back(&piece);
    }
  }
  if (hashes.empty()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(auto copies, origin_.FindContent(hashes));
  for (size_t index = 0; index < queried_pieces.size(); ++index) {
    queried_pieces[index]->copies = std::move(copies[index]);
  }
  for (BatchItem& item : batch.items) {
    if (!HasSameContentAsBase(item)) ZENITH_RETURN_IF_ERROR(MarkUnchangedPieces(item));
  }
  return UnmarkLostPieces(batch);
}

Status BatchReader::UnmarkLostPieces(Batch& batch) const {
  std::map<ObjectRef, std::vector<Piece*>> pieces_by_pack;
  std::vector<ObjectRef> packs;
  for (BatchItem& item : batch.items) {
    for (Piece& piece : item.pieces) {
      if (!piece.is_unchanged) continue;
      const auto [found, is_new] = pieces_by_pack.try_emplace(piece.copies.front().block->pack);
      if (is_new) packs.push_back(found->first);
      found->second.push_back(&piece);
    }
  }
  if (packs.empty()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const auto lost_packs, origin_.FindMissingObjects(packs));
  for (const ObjectRef& pack : lost_packs) {
    for (Piece* piece : pieces_by_pack[pack]) {
      piece->is_unchanged = false;
      piece->copies.clear();
    }
  }
  return OkStatus();
}

Status BatchReader::MarkUnchangedPieces(BatchItem& item) const {
  if (item.source.prepared_pieces != nullptr || item.base == nullptr || !item.base->is_file() ||
      item.offset >= item.base->size) {
    return OkStatus();
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<FileExtent> extents,
                          base_reader_.GetExtents(*item.base, item.offset, item.length));
  auto next = extents.begin();
  uint64_t piece_end = item.offset;
  for (Piece& piece : item.pieces) {
    const uint64_t piece_begin = std::exchange(piece_end, piece_end + piece.bytes.size());
    while (next != extents.end() && next->file_offset < piece_begin) ++next;
    if (next == extents.end()) break;
    const Extent& extent = next->extent;
    if (piece.is_zero_run || !extent.block || next->file_offset != piece_begin ||
        extent.length != piece.bytes.size()) {
      continue;
    }
    if (HasSameContentAsBase(item) || HasCopyInEqualBlock(piece, extent)) {
      piece.is_unchanged = true;
      piece.copies = {extent};
    }
  }
  return OkStatus();
}

}  // namespace zenith
