#include "worker/prefetch/slice_builder.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "worker/content/file_reader.h"
#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

// The work of a step, apart from its content, in bytes of content that take as long.
constexpr uint64_t kStepWorkBytes = 8 * kKiB;

// Returns the blocks, and their packs, that a mount without prefetching would fetch for any read of
// `file`. `extents` are some of its extents.
BlockKeys ListProvenBlocks(const Entry& file, std::span<const FileExtent> extents) {
  if (extents.front().file_offset > 0 || GetEndOffset(extents.back()) < file.size) return {};
  const bool is_one_page = std::cmp_less_equal(file.size, getpagesize());
  BlockKeys keys;
  for (const auto& [file_offset, extent] : extents) {
    if (!is_one_page && extent.block != extents.front().extent.block) return {};
    if (extent.block && std::ranges::count(keys, extent.block->hash.GetPrefix()) == 0)
      keys.insert(keys.end(),
                  {extent.block->hash.GetPrefix(), extent.block->pack.hash.GetPrefix()});
  }
  return keys;
}

class SliceBuilder {
 public:
  SliceBuilder(const TreeReader& reader, PreloadTarget* target, FetchUnitFinder find_fetch_unit)
      : reader_(reader), target_(target), find_fetch_unit_(find_fetch_unit) {}

  void AddBlock(const BlockRef& block) {
    if (!slice.blocks.empty() && slice.blocks.back().hash == block.hash) return;
    if (!added_blocks_.insert(block.hash).second) return;
    slice.blocks.push_back(block);
    if (const BlockRef unit = find_fetch_unit_(block); added_units_.insert(unit.hash).second)
      slice.stored_bytes += unit.stored_size;
    cost_bytes += block.content_size;
  }

  // The range lies within the file of `step`.
  Status AddRange(const PrefetchStep& step, uint64_t offset, uint64_t length) {
    const uint64_t page_bytes = target_ != nullptr ? getpagesize() : 1;
    uint64_t end_offset = std::min(RoundUp(offset + length, page_bytes), step.entry->size);
    offset = RoundDown(offset, page_bytes);
    ZENITH_ASSIGN_OR_RETURN(const auto extents,
                            reader_.GetExtents(*step.entry, offset, end_offset - offset));
    const uint64_t initial_cost_bytes = cost_bytes;
    if (target_ == nullptr) {
      for (const BlockRef& block : ListBlocks(extents)) AddBlock(block);
    } else {
      if (extents.front().extent.block) {
        offset = std::min(offset, RoundUp(extents.front().file_offset, page_bytes));
      }
      if (const uint64_t extent_end = GetEndOffset(extents.back()); extents.back().extent.block) {
        end_offset = extent_end == step.entry->size
                         ? extent_end
                         : std::max(end_offset, RoundDown(extent_end, page_bytes));
      }
      for (PageRange& claimed : target_->ClaimPages(step, offset, end_offset)) {
        if (slice.watch_items.empty() || slice.watch_items.back().step->entry != step.entry)
          slice.watch_items.push_back({&step, ListProvenBlocks(*step.entry, extents)});
        const PageRange& range = slice.ranges.emplace_back(MakePageRange(
            std::move(claimed.file), extents, claimed.begin_offset, claimed.end_offset));
        for (const FileExtent& item : range.extents) {
          if (item.extent.block) AddBlock(*item.extent.block);
        }
      }
    }
    // Zeros, and repetitions of one block, must not make a slice arbitrarily large.
    cost_bytes = std::max(cost_bytes, initial_cost_bytes + length / 4);
    return OkStatus();
  }

  Slice slice;
  uint64_t cost_bytes = 0;

 private:
  const TreeReader& reader_;
  PreloadTarget* const target_;
  const FetchUnitFinder find_fetch_unit_;
  absl::flat_hash_set<Hash> added_blocks_;
  absl::flat_hash_set<Hash> added_units_;
};

}  // namespace

uint64_t Slice::CountClaimedBytes() const {
  uint64_t byte_count = 0;
  for (const PageRange& range : ranges) byte_count += range.end_offset - range.begin_offset;
  return byte_count;
}

uint64_t CountStoredBytes(std::span<const BlockRef> blocks) {
  uint64_t byte_count = 0;
  for (const BlockRef& block : blocks) byte_count += block.stored_size;
  return byte_count;
}

PageRange MakePageRange(std::shared_ptr<const PreloadFile> file,
                        std::span<const FileExtent> extents, uint64_t begin_offset,
                        uint64_t end_offset) {
  PageRange range{std::move(file), begin_offset, end_offset};
  for (const FileExtent& item : extents) {
    if (item.file_offset < end_offset && GetEndOffset(item) > begin_offset)
      range.extents.push_back(item);
  }
  return range;
}

Slice TakeSlice(const PrefetchBatch& batch, BatchPosition& position, uint64_t max_bytes,
                uint64_t max_stored_bytes, const TreeReader& reader, PreloadTarget* target,
                FetchUnitFinder find_fetch_unit) {
  SliceBuilder builder(reader, target, find_fetch_unit);
  while (position.block_index < batch.blocks.size() && builder.cost_bytes < max_bytes) {
    builder.AddBlock(batch.blocks[position.block_index++]);
  }
  if (!builder.slice.is_empty()) return std::move(builder.slice);
  const size_t first_index = position.step_index;
  for (size_t& index = position.step_index; index < batch.steps.size();) {
    const PrefetchStep& step = batch.steps[index];
    // The small files of a directory share blocks, which two slices would both decompress.
    const bool may_share_blocks = index > first_index && position.step_offset == 0 &&
                                  step.directory == batch.steps[index - 1].directory;
    if (builder.cost_bytes >= (may_share_blocks ? 3 * max_bytes : max_bytes)) break;
    if (builder.slice.stored_bytes >= max_stored_bytes) break;  // Bounds the overdraft of a budget.
    uint64_t remaining_bytes = 0;
    if (step.kind == PrefetchStep::Kind::kRange && step.entry->is_file() &&
        step.offset < step.entry->size) {
      remaining_bytes =
          std::min(step.length, step.entry->size - step.offset) - position.step_offset;
    }
    if (remaining_bytes > 0) {
      builder.slice.status = builder.AddRange(step, step.offset + position.step_offset,
                                              std::min(remaining_bytes, max_bytes));
      if (!builder.slice.status.ok()) break;
    }
    if (step.kind == PrefetchStep::Kind::kListing && batch.is_unordered)
      builder.slice.watch_items.push_back({&step});
    builder.cost_bytes += kStepWorkBytes;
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
