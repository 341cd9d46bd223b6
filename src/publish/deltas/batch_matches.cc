#include "publish/deltas/batch_matches.h"

#include <algorithm>

namespace zenith {
namespace {

struct NewPiece {
  const BatchItem* item = nullptr;
  uint64_t offset = 0;  // In the file.
  Piece* piece = nullptr;
};

void AppendNewPieces(BatchItem& item, std::vector<NewPiece>& new_pieces) {
  for (uint64_t offset = item.offset; Piece & piece : item.pieces) {
    if (!piece.is_zero_run && piece.copies.empty() && piece.start_extents.empty() &&
        piece.bytes.size() >= kMinDeltaBytes) {
      new_pieces.push_back({&item, offset, &piece});
    }
    offset += piece.bytes.size();
  }
}

std::vector<Extent> ListCopies(const Batch& batch) {
  std::vector<Extent> copies;
  for (const BatchItem& item : batch.items) {
    for (const Piece& piece : item.pieces) std::ranges::copy(piece.copies, back_inserter(copies));
  }
  return copies;
}

bool KeepsPublishedExtents(const TreeReader& reader, const NewPiece& next) {
  const Piece& piece = *next.piece;
  return CanBeDeltaBase(next.item->base.get()) &&
         CountMatchedBytes(piece.matches) == piece.bytes.size() &&
         std::ranges::equal(
             piece.matches,
             ListStoredExtents(reader, *next.item->base, next.offset, piece.bytes.size()), {},
             &FileExtent::extent, &FileExtent::extent);
}

}  // namespace

Status FindBatchMatches(const TreeReader& reader, DeltaFinder& finder, Batch& batch) {
  std::vector<NewPiece> new_pieces;
  std::vector<EntryPtr> bases;
  std::vector<DeltaTarget> targets;
  std::vector<Matches*> equal_matches;  // Of the files that equal their bases.
  for (BatchItem& item : batch.items) {
    const auto find_predecessor = std::exchange(item.find_predecessor, nullptr);
    const size_t first_index = new_pieces.size();
    if (find_predecessor) AppendNewPieces(item, new_pieces);
    if (new_pieces.size() == first_index) continue;
    const Entry& entry = item.source.entry;
    const bool is_unchanged = item.base != nullptr && item.base->content_hash == entry.content_hash;
    if (!is_unchanged && !finder.IsEnabled()) continue;
    const Entry* base =
        bases.emplace_back(CanBeDeltaBase(item.base.get()) ? item.base : find_predecessor()).get();
    if (!CanBeDeltaBase(base)) continue;
    for (const auto& [unused, offset, piece] : std::span(new_pieces).subspan(first_index)) {
      // Only the last segment of a file has its content hash.
      if (base->content_hash == entry.content_hash) {
        piece->matches = ListStoredExtents(reader, *base, offset, piece->bytes.size());
        equal_matches.push_back(&piece->matches);
      } else {
        targets.push_back({base, entry.size, offset, piece->bytes, &piece->matches});
      }
    }
  }
  if (!targets.empty() || !equal_matches.empty()) finder.AddLeasedCopies(ListCopies(batch));
  ZENITH_RETURN_IF_ERROR(finder.RemoveLostExtents(equal_matches));
  ZENITH_RETURN_IF_ERROR(finder.FindMatches(targets, Sampling::kSampleFirst));
  for (const NewPiece& next : new_pieces) {
    if (!IsMostlyMatched(next.piece->matches, next.piece->bytes.size())) next.piece->matches = {};
    next.piece->is_unchanged = KeepsPublishedExtents(reader, next);
  }
  return OkStatus();
}

}  // namespace zenith
