#include "publish/tree_assembler.h"

#include <algorithm>

#include "publish/tuning.h"

namespace zenith {
namespace {

bool IsResolved(const PlannedExtent& extent) {
  return extent.pending_block == nullptr || PackWriter::IsResolved(*extent.pending_block);
}

}  // namespace

Status TreeAssembler::AddItem(BatchItem item, std::vector<PlannedExtent> extents) {
  item.pieces = std::vector<Piece>();
  pending_weight_ += 1 + extents.size();
  pending_items_.push_back({std::move(item), std::move(extents)});
  while (!pending_items_.empty() &&
         (pending_weight_ > publish_tuning::kMaxPendingWeight ||
          std::ranges::all_of(pending_items_.front().extents, IsResolved))) {
    ZENITH_RETURN_IF_ERROR(AssembleOldestItem());
  }
  return OkStatus();
}

StatusOr<ObjectRef> TreeAssembler::Finish() {
  while (!pending_items_.empty()) ZENITH_RETURN_IF_ERROR(AssembleOldestItem());
  return builder_.Finish();
}

Status TreeAssembler::AssembleOldestItem() {
  auto [item, extents] = std::move(pending_items_.front());
  pending_items_.pop_front();
  pending_weight_ -= 1 + extents.size();
  if (item.source.ends_directory) return builder_.EndDirectory();
  for (auto& [extent, pending_block] : extents) {
    if (pending_block != nullptr) extent.block = pack_writer_.ResolveBlock(*pending_block);
    if (!extent.block && !file_extents_.empty() && !file_extents_.back().block) {
      file_extents_.back().length += extent.length;  // A run of zeros that spans segments.
    } else {
      file_extents_.push_back(extent);
    }
  }
  stats_.content_bytes += item.length;
  if (!item.IsLastSegment()) return OkStatus();
  Entry& entry = item.source.entry;
  if (item.source.is_published) return builder_.AddEntry(std::move(entry));
  CountEntry(entry);
  if (entry.is_directory()) return builder_.BeginDirectory(std::move(entry));
  entry.extents = std::exchange(file_extents_, {});
  return builder_.AddEntry(std::move(entry));
}

void TreeAssembler::CountEntry(const Entry& entry) {
  if (entry.is_file()) ++stats_.file_count;
  if (entry.is_directory()) ++stats_.directory_count;
  if (entry.is_symlink()) ++stats_.symlink_count;
}

}  // namespace zenith
