#include "publish/deduplicator.h"

#include "publish/deltas/match_selection.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

StoredCopy DescribeCopy(const Extent& extent) {
  const BlockRef& block = *extent.block;
  const uint64_t pack_id = block.pack.hash.GetPrefix();
  const double block_fraction = static_cast<double>(extent.length) / block.content_size;
  // A worker fetches a block once, whichever packs hold it. A pack of one block has its hash.
  return {{pack_id, block_fraction * block.stored_size / static_cast<double>(block.pack.size)},
          {block.hash.GetPrefix() + 1, block_fraction}};
}

// Describes an extent that is a part of a piece. Leaving its container costs `size` bytes.
ReuseCandidate MakePartCandidate(const Extent& extent, uint64_t size, bool is_unchanged) {
  return {.content_id = extent.block_offset,
          .size = static_cast<uint32_t>(size),
          .is_unchanged = is_unchanged,
          .copies = {DescribeCopy(extent)}};
}

// Returns the file size that the pack writer sees. A piece that is split gets a block of its own,
// because the origin can index it only as a whole block.
uint64_t GetLayoutSize(const BatchItem& item, const Piece& piece) {
  return piece.start_extents.empty() ? item.source.entry.size : PackWriter::kOwnBlockFileSize;
}

// Appends the start extents of `piece`, and between them the other parts of its copy `whole`.
void AppendExtents(const Piece& piece, const PlannedExtent& whole,
                   std::vector<PlannedExtent>& extents) {
  uint64_t offset = 0;
  const auto append_until = [&](uint64_t end_offset) {
    if (offset == end_offset) return;
    Extent& part = extents.emplace_back(whole).extent;
    part.block_offset += offset;
    part.length = end_offset - offset;
  };
  for (const auto& [start_offset, extent] : piece.start_extents) {
    append_until(start_offset);
    extents.push_back({extent});
    offset = start_offset + extent.length;
  }
  append_until(piece.bytes.size());
}

}  // namespace

Deduplicator::Deduplicator(const ReuseOptions& reuse_options, const LayoutOptions& layout_options,
                           PackWriter& pack_writer, TreeAssembler& assembler, PublishStats& stats)
    : policy_(reuse_options),
      block_bytes_(layout_options.block_bytes),
      region_bytes_(layout_options.pack_bytes * kTypicalCompressionRatio),
      restart_bytes_(layout_options.restart_bytes),
      pack_writer_(pack_writer),
      assembler_(assembler),
      stats_(stats),
      local_pieces_(kPiecesPerGeneration) {}

Status Deduplicator::AddBatch(std::shared_ptr<Batch> batch) {
  open_window_bytes_ += batch->content_bytes + batch->items.size() * kItemOverheadBytes;
  open_window_.push_back(std::move(batch));
  return open_window_bytes_ < kDeduplicationWindowBytes ? OkStatus() : CloseWindow();
}

Status Deduplicator::Finish() {
  if (!open_window_.empty()) ZENITH_RETURN_IF_ERROR(CloseWindow());
  return WriteWindow(std::exchange(closed_window_, {}));
}

Status Deduplicator::CloseWindow() {
  std::vector<Piece*> pieces;
  for (const auto& batch : open_window_) {
    for (BatchItem& item : batch->items) {
      for (Piece& piece : item.pieces) pieces.push_back(&piece);
    }
  }
  RemoveSparseMatches(pieces);
  std::vector<ReuseCandidate> candidates;
  for (const auto& batch : open_window_) {
    for (const BatchItem& item : batch->items) {
      for (const Piece& piece : item.pieces) {
        AppendCandidates(piece, GetLayoutSize(item, piece), candidates);
      }
    }
  }
  policy_.AddWindow(std::move(candidates));
  open_window_bytes_ = 0;
  return WriteWindow(std::exchange(closed_window_, std::exchange(open_window_, {})));
}

// WriteWindow takes one decision for each.
void Deduplicator::AppendCandidates(const Piece& piece, uint64_t file_size,
                                    std::vector<ReuseCandidate>& candidates) {
  if (!piece.NeedsBlock()) {
    // They stay whatever the decision is, but count as uses of their containers.
    for (const auto& [offset, extent] : piece.start_extents) {
      candidates.push_back(MakePartCandidate(extent, 0, /*is_unchanged=*/true));
    }
  } else if (piece.matches.empty()) {
    candidates.push_back(MakeCandidate(piece, file_size));
  } else {
    for (const auto& [offset, extent] : piece.matches) {
      candidates.push_back(MakePartCandidate(extent, extent.length, piece.is_unchanged));
    }
    const uint64_t literal_bytes = piece.bytes.size() - CountMatchedBytes(piece.matches);
    candidates.push_back({.size = static_cast<uint32_t>(literal_bytes)});
    stats_.new_bytes += literal_bytes;
  }
}

ReuseCandidate Deduplicator::MakeCandidate(const Piece& piece, uint64_t file_size) {
  ReuseCandidate candidate{.content_id = piece.hash.GetPrefix(),
                           .size = static_cast<uint32_t>(piece.bytes.size()),
                           .is_unchanged = piece.is_unchanged};
  for (const Extent& copy : piece.copies) candidate.copies.push_back(DescribeCopy(copy));
  const bool shares_block = pack_writer_.IsSharingBlock(candidate.size, file_size);
  if (const LocalPiece* local = local_pieces_.Find(piece.hash)) {
    // Synthetic container ids: even for packs, odd for blocks. They are too small to collide with
    // ids that come from a hash.
    const uint64_t block_number = shares_block ? local->shared_position / block_bytes_ : 0;
    const double size = candidate.size;
    candidate.copies.push_back(
        {{2 * (local->position / region_bytes_), size / static_cast<double>(region_bytes_)},
         shares_block
             ? ContainerShare{2 * block_number + 1, size / static_cast<double>(block_bytes_)}
             : ContainerShare{candidate.content_id, 1}});
  } else if (piece.copies.empty()) {
    local_pieces_.InsertOrAssign(piece.hash,
                                 {.position = new_bytes_, .shared_position = new_shared_bytes_});
    new_bytes_ += candidate.size;
    if (shares_block) new_shared_bytes_ += candidate.size;
    stats_.new_bytes += candidate.size;
  }
  return candidate;
}

Status Deduplicator::WriteWindow(const Window& window) {
  if (window.empty()) return OkStatus();
  const std::vector<int> decisions = policy_.DecideWindow();
  auto decision = decisions.begin();
  for (const auto& batch : window) {
    for (BatchItem& item : batch->items) {
      std::vector<PlannedExtent> extents;
      extents.reserve(item.pieces.size());
      for (uint64_t offset = item.offset; Piece & piece : item.pieces) {
        const uint64_t file_size = GetLayoutSize(item, piece);
        if (!piece.NeedsBlock()) {
          decision += std::ssize(piece.start_extents);
          AppendExtents(piece, PlannedExtent(), extents);
        } else if (piece.matches.empty()) {
          AppendExtents(piece, WritePiece(piece, *decision++, file_size), extents);
        } else {
          const auto next_decision = decision + std::ssize(piece.matches) + 1;
          ApplyDecisions({decision, next_decision}, offset, piece);
          WriteDelta(piece, offset, file_size, extents);
          decision = next_decision;
        }
        offset += piece.bytes.size();
      }
      ZENITH_RETURN_IF_ERROR(assembler_.AddItem(std::move(item), std::move(extents)));
    }
    batch->buffer = nullptr;
  }
  return OkStatus();
}

void Deduplicator::ApplyDecisions(std::span<const int> decisions, uint64_t offset, Piece& piece) {
  const uint64_t matched_bytes = CountMatchedBytes(piece.matches);
  Matches kept_matches;
  for (size_t index = 0; index < piece.matches.size(); ++index) {
    if (decisions[index] != ReusePolicy::kStore) kept_matches.push_back(piece.matches[index]);
  }
  if (piece.is_unchanged && kept_matches.size() == piece.matches.size()) return;
  PreserveScanWindows(piece.bytes, offset, kept_matches);
  piece.matches = IsMostlyMatched(kept_matches, piece.bytes.size()) ? kept_matches : Matches();
  stats_.matched_bytes += CountMatchedBytes(piece.matches);
  stats_.rewritten_bytes += matched_bytes - CountMatchedBytes(piece.matches);
}

void Deduplicator::WriteDelta(const Piece& piece, uint64_t offset, uint64_t file_size,
                              std::vector<PlannedExtent>& extents) {
  if (piece.matches.empty()) {
    return AppendExtents(piece, WritePiece(piece, ReusePolicy::kStore, file_size), extents);
  }
  pack_writer_.SkipPiece(piece.bytes.size(), file_size);
  std::string literals;
  AppendLiterals(piece.matches, offset, piece.bytes, literals);
  const PieceLocation location =
      literals.empty() ? PieceLocation() : pack_writer_.AddLiterals(literals);
  for (const auto& [file_offset, extent] : ListDeltaExtents(
           piece.matches, offset, {std::nullopt, location.block_offset, literals.size()})) {
    extents.push_back({extent, extent.block ? nullptr : location.block});
  }
}

PlannedExtent Deduplicator::WritePiece(const Piece& piece, int decision, uint64_t file_size) {
  const bool is_reused = decision != ReusePolicy::kStore;
  if (is_reused && static_cast<size_t>(decision) < piece.copies.size()) {
    pack_writer_.SkipPiece(piece.bytes.size(), file_size);
    return {.extent = piece.copies[decision]};
  }
  const LocalPiece* found = local_pieces_.Find(piece.hash);
  LocalPiece local = found != nullptr ? *found : LocalPiece{new_bytes_, new_shared_bytes_};
  // Reuse `local` if it was written within the last kNearBlockCount blocks, since a new copy would
  // be no nearer.
  if (local.location.block != nullptr &&
      (is_reused || written_bytes_ - local.written_position <= kNearBlockCount * block_bytes_)) {
    pack_writer_.SkipPiece(piece.bytes.size(), file_size);
  } else {
    if (local.location.block != nullptr || !piece.copies.empty()) {
      stats_.rewritten_bytes += piece.bytes.size();
    }
    // A small publish is cheap to repeat, and keeps its few packs full.
    if (written_bytes_ >= restart_bytes_ / 2 &&
        piece.hash.GetPrefix() % restart_bytes_ < piece.bytes.size()) {
      pack_writer_.Restart();
    }
    local.location = pack_writer_.AddPiece(piece.bytes, file_size);
    local.written_position = written_bytes_;
    written_bytes_ += piece.bytes.size();
    local_pieces_.InsertOrAssign(piece.hash, local);
  }
  return {{.block_offset = local.location.block_offset}, std::move(local.location.block)};
}

}  // namespace zenith
