#include "worker/prefetch/slice_builder.h"

#include <unistd.h>

#include <algorithm>

#include "worker/content/block_store.h"

namespace zenith {
namespace {

// The work of a step, apart from its content, in bytes of content that take as long.
constexpr uint64_t kStepCostBytes = 8 * kKiB;

bool HaveSameDirectory(std::string_view left, std::string_view right) {
  return left.substr(0, left.rfind('/') + 1) == right.substr(0, right.rfind('/') + 1);
}

class SliceBuilder {
 public:
  SliceBuilder(const TreeReader& reader, PreloadTarget* target)
      : reader_(reader), target_(target) {}

  void AddBlock(const BlockRef& block) {
    if (!added_blocks_.insert(block.hash).second) return;
    slice.blocks.push_back(block);
    cost_bytes += block.content_size;
  }

  // `step` is a range that lies within its file.
  Status AddRange(const PrefetchStep& step) {
    const bool should_store = target_ != nullptr && !step.is_checkpoint;
    const uint64_t page_bytes = target_ != nullptr ? getpagesize() : 1;
    const uint64_t offset = step.offset / page_bytes * page_bytes;
    const uint64_t end_offset =
        (step.offset + step.length + page_bytes - 1) / page_bytes * page_bytes;
    ZENITH_ASSIGN_OR_RETURN(const auto extents,
                            reader_.GetExtents(*step.entry, offset, end_offset - offset));
    std::vector<PageRange> ranges = should_store
                                        ? target_->ClaimPages(step)
                                        : std::vector<PageRange>{{nullptr, offset, end_offset}};
    const uint64_t initial_cost_bytes = cost_bytes;
    for (PageRange& range : ranges) {
      for (const FileExtent& item : extents) {
        if (item.file_offset >= range.end_offset) break;
        if (item.file_offset + item.extent.length <= range.begin_offset) continue;
        if (should_store) range.extents.push_back(item);
        if (!item.extent.block) continue;
        AddBlock(*item.extent.block);
        if (target_ != nullptr && step.is_checkpoint)
          slice.checkpoint_blocks.push_back(*item.extent.block);
      }
      if (should_store) slice.ranges.push_back(std::move(range));
    }
    // Zeros, and repetitions of one block, must not make a slice arbitrarily large.
    cost_bytes = std::max(cost_bytes, initial_cost_bytes + step.length / 4);
    return OkStatus();
  }

  Slice slice;
  uint64_t cost_bytes = 0;

 private:
  const TreeReader& reader_;
  PreloadTarget* const target_;
  absl::flat_hash_set<Hash> added_blocks_;
};

}  // namespace

Slice TakeSlice(const PrefetchBatch& batch, BatchPosition& position, uint64_t max_bytes,
                const TreeReader& reader, PreloadTarget* target) {
  SliceBuilder builder(reader, target);
  while (position.object_index < batch.objects.size() && builder.cost_bytes < max_bytes) {
    builder.AddBlock(MakeWholeObjectBlock(batch.objects[position.object_index++]));
  }
  if (!builder.slice.is_empty()) return std::move(builder.slice);
  const size_t first_index = position.step_index;
  for (size_t& index = position.step_index; index < batch.steps.size();) {
    const PrefetchStep& step = batch.steps[index];
    // The small files of a directory share blocks, which two slices would both decompress.
    const bool may_share_blocks = index > first_index && position.step_offset == 0 &&
                                  HaveSameDirectory(step.path, batch.steps[index - 1].path);
    if (builder.cost_bytes >= (may_share_blocks ? 3 * max_bytes : max_bytes)) break;
    uint64_t remaining_bytes = 0;
    if (step.kind == PrefetchStep::Kind::kRange && step.entry->is_file() &&
        step.offset < step.entry->size) {
      remaining_bytes =
          std::min(step.length, step.entry->size - step.offset) - position.step_offset;
    }
    if (remaining_bytes > 0) {
      PrefetchStep part = step;
      part.offset += position.step_offset;
      part.length = std::min(remaining_bytes, max_bytes);
      builder.slice.status = builder.AddRange(part);
      if (!builder.slice.status.ok()) break;
    }
    builder.cost_bytes += kStepCostBytes;
    builder.slice.steps = std::span(batch.steps).subspan(first_index, index + 1 - first_index);
    position.step_offset = remaining_bytes > max_bytes ? position.step_offset + max_bytes : 0;
    if (position.step_offset == 0) ++index;
  }
  return std::move(builder.slice);
}

void SortForMerging(std::vector<BlockRef>& blocks) {
  absl::flat_hash_map<Hash, size_t> pack_ranks;
  for (const BlockRef& block : blocks) pack_ranks.try_emplace(block.pack.hash, pack_ranks.size());
  std::ranges::sort(blocks, {}, [&](const BlockRef& block) {
    return std::pair(pack_ranks.at(block.pack.hash), block.pack_offset);
  });
  blocks.erase(std::unique(blocks.begin(), blocks.end()), blocks.end());
}

}  // namespace zenith
