#include "publish/deduplicator.h"

namespace zenith {
namespace {

constexpr uint64_t kWindowBytes = 64 * kMiB;
constexpr uint64_t kItemOverheadBytes = 1024;
constexpr uint64_t kTypicalCompressionRatio = 3;
// Just below the load limit of a hash table with 2^20 slots, which takes 65 MiB.
constexpr size_t kPiecesPerGeneration = 900'000;

StoredCopy DescribeCopy(const Extent& extent) {
  const BlockRef& block = *extent.block;
  const double stored_bytes =
      static_cast<double>(extent.length) * block.stored_size / block.content_size;
  return {block.pack.hash.GetPrefix(), stored_bytes / static_cast<double>(block.pack.size)};
}

}  // namespace

Deduplicator::Deduplicator(const ReuseOptions& reuse_options, const LayoutOptions& layout_options,
                           PackWriter& pack_writer, TreeAssembler& assembler, PublishStats& stats)
    : policy_(reuse_options),
      region_bytes_(layout_options.pack_bytes * kTypicalCompressionRatio),
      pack_writer_(pack_writer),
      assembler_(assembler),
      stats_(stats) {}

Status Deduplicator::AddBatch(std::shared_ptr<Batch> batch) {
  open_window_bytes_ += batch->content_bytes + batch->items.size() * kItemOverheadBytes;
  open_window_.push_back(std::move(batch));
  return open_window_bytes_ < kWindowBytes ? OkStatus() : CloseWindow();
}

Status Deduplicator::Finish() {
  if (!open_window_.empty()) ZENITH_RETURN_IF_ERROR(CloseWindow());
  return WriteWindow(std::exchange(closed_window_, {}));
}

Status Deduplicator::CloseWindow() {
  std::vector<ReuseCandidate> candidates;
  for (const auto& batch : open_window_) {
    for (const BatchItem& item : batch->items) {
      for (const Piece& piece : item.pieces) {
        if (!piece.is_zero_run) candidates.push_back(MakeCandidate(piece));
      }
    }
  }
  policy_.AddWindow(std::move(candidates));
  open_window_bytes_ = 0;
  return WriteWindow(std::exchange(closed_window_, std::exchange(open_window_, {})));
}

ReuseCandidate Deduplicator::MakeCandidate(const Piece& piece) {
  const uint64_t position = std::exchange(closed_position_, closed_position_ + piece.bytes.size());
  ReuseCandidate candidate{.content_id = piece.hash.GetPrefix(),
                           .size = static_cast<uint32_t>(piece.bytes.size()),
                           .is_unchanged = piece.is_unchanged};
  for (const Extent& copy : piece.copies) candidate.copies.push_back(DescribeCopy(copy));
  if (const LocalPiece* local = FindLocalPiece(piece.hash)) {
    candidate.copies.push_back(
        {local->position / region_bytes_, candidate.size / static_cast<double>(region_bytes_)});
  } else if (piece.copies.empty()) {
    RememberLocalPiece(piece.hash, {.position = position});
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
      for (const Piece& piece : item.pieces) {
        extents.push_back(piece.is_zero_run ? PlannedExtent() : WritePiece(piece, *decision++));
        extents.back().extent.length = piece.bytes.size();
      }
      ZENITH_RETURN_IF_ERROR(assembler_.AddItem(std::move(item), std::move(extents)));
    }
    batch->buffer = nullptr;
  }
  return OkStatus();
}

PlannedExtent Deduplicator::WritePiece(const Piece& piece, int decision) {
  const uint64_t position =
      std::exchange(written_position_, written_position_ + piece.bytes.size());
  const bool is_reused = decision != ReusePolicy::kStore;
  if (is_reused && static_cast<size_t>(decision) < piece.copies.size()) {
    return {.extent = piece.copies[decision]};
  }
  const LocalPiece* local = FindLocalPiece(piece.hash);
  PieceLocation location = local != nullptr ? local->location : PieceLocation();
  // A copy that this publish has just stored is as near as another one would be.
  if (location.block == nullptr || (!is_reused && position - local->position > region_bytes_)) {
    if (location.block != nullptr || !piece.copies.empty()) {
      stats_.rewritten_bytes += piece.bytes.size();
    }
    location = pack_writer_.AddPiece(piece.bytes);
    RememberLocalPiece(piece.hash, {position, location});
  }
  return {{.block_offset = location.block_offset}, std::move(location.block)};
}

Deduplicator::LocalPiece* Deduplicator::FindLocalPiece(const Hash& hash) {
  for (auto* pieces : {&recent_pieces_, &older_pieces_}) {
    if (const auto found = pieces->find(hash); found != pieces->end()) return &found->second;
  }
  return nullptr;
}

void Deduplicator::RememberLocalPiece(const Hash& hash, LocalPiece piece) {
  if (recent_pieces_.size() == kPiecesPerGeneration) {
    older_pieces_ = std::exchange(recent_pieces_, {});
  }
  recent_pieces_.insert_or_assign(hash, std::move(piece));
}

}  // namespace zenith
