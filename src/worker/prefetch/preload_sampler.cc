#include "worker/prefetch/preload_sampler.h"

#include <unistd.h>

namespace zenith {
namespace {

constexpr uint64_t kBlocksPerCheckpoint = 8;
// A large guess is split, because a list is released only once all its blocks are local.
constexpr size_t kMaxRangesPerList = 64;
constexpr uint64_t kMaxBytesPerList = 4 * kMiB;

uint64_t RoundDownToPage(uint64_t offset) { return offset - offset % getpagesize(); }
uint64_t RoundUpToPage(uint64_t offset) { return RoundDownToPage(offset + getpagesize() - 1); }

}  // namespace

bool PreloadSampler::TryHideBlock(const BlockRef& block) {
  if (!known_blocks_.Insert(block.hash)) return !groups_by_checkpoint_.Contains(block.hash);
  if (open_group_.size() + 1 < kBlocksPerCheckpoint) {
    open_group_.push_back(block);
    return true;
  }
  groups_by_checkpoint_.Insert(block.hash, std::exchange(open_group_, {}));
  return false;
}

void PreloadSampler::AddExtent(std::string_view path, const Entry& file, const FileExtent& extent) {
  const std::optional<BlockRef>& block = extent.extent.block;
  if (!should_preload_) should_preload_ = queue_.AcceptsGuesses();
  if (!*should_preload_ || !block) return;
  if (unsubmitted_ranges_.empty() || unsubmitted_ranges_.back().end_offset != extent.file_offset ||
      unsubmitted_ranges_.back().path != path) {
    unsubmitted_ranges_.push_back({std::string(path), file.size, extent.file_offset});
  }
  const uint64_t end_offset = extent.file_offset + extent.extent.length;
  Range& range = unsubmitted_ranges_.back();
  range.blocks.push_back(*block);
  if (TryHideBlock(*block)) {
    range.end_offset = end_offset;
    return;
  }
  // The pages that a checkpoint shares with its neighbours are preloaded with those.
  range.end_offset = std::min(RoundUpToPage(extent.file_offset), end_offset);
  if (end_offset == file.size) return;
  unsubmitted_ranges_.push_back({std::string(path),
                                 file.size,
                                 std::max(RoundDownToPage(end_offset), extent.file_offset),
                                 end_offset,
                                 {*block}});
}

void PreloadSampler::Submit(const ObjectRef& root) {
  should_preload_.reset();
  PreloadList list;
  std::vector<BlockRef> blocks;
  for (const Range& range : std::exchange(unsubmitted_ranges_, {})) {
    // A page that extends beyond the range needs another block.
    const uint64_t begin = RoundUpToPage(range.begin_offset);
    const uint64_t end =
        range.end_offset == range.file_size ? range.end_offset : RoundDownToPage(range.end_offset);
    if (begin >= end) continue;
    list.AddRange(range.path, begin, end - begin);
    blocks.insert(blocks.end(), range.blocks.begin(), range.blocks.end());
    if (list.range_count() >= kMaxRangesPerList || list.content_bytes() >= kMaxBytesPerList) {
      queue_.Submit(root, std::exchange(list, {}), std::exchange(blocks, {}));
    }
  }
  queue_.Submit(root, std::move(list), std::move(blocks));
}

std::vector<BlockRef> PreloadSampler::RecordRead(std::span<const BlockRef> blocks) {
  std::vector<BlockRef> implied_blocks;
  for (const BlockRef& block : blocks) {
    known_blocks_.Insert(block.hash);
    if (const std::vector<BlockRef>* group = groups_by_checkpoint_.Find(block.hash)) {
      implied_blocks.insert(implied_blocks.end(), group->begin(), group->end());
      groups_by_checkpoint_.Erase(block.hash);
    }
  }
  return implied_blocks;
}

void PreloadSampler::Reset() {
  known_blocks_.Clear();
  groups_by_checkpoint_.Clear();
  open_group_.clear();
}

}  // namespace zenith
