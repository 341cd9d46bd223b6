#include "worker/prefetch/checkpoints.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

// In a file that is only mapped, a checkpoint has this many further pages on each side, so that the
// job probably touches one. See journal/real-programs.md.
constexpr uint64_t kMarginPageCount = 4;

// The stored sizes of the blocks that have no proof yet, by their hash prefixes.
using StoredSizes = absl::flat_hash_map<uint64_t, uint64_t>;

struct Candidate {
  const PageRange* range = nullptr;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  std::vector<BlockRef> blocks;  // Those whose use a read of these pages proves.
  uint64_t stored_bytes = 0;     // Of `blocks`.
};

// Returns the pages of `range` that hold only `item`, or if there are none, all that hold it.
std::pair<uint64_t, uint64_t> FindExtentPages(const PageRange& range, const FileExtent& item) {
  const uint64_t page_bytes = getpagesize();
  const uint64_t begin = std::max(item.file_offset, range.begin_offset);
  const uint64_t end = std::min(GetEndOffset(item), range.end_offset);
  const uint64_t inner_end = end < range.end_offset ? RoundDown(end, page_bytes) : end;
  if (RoundUp(begin, page_bytes) < inner_end) return {RoundUp(begin, page_bytes), inner_end};
  return {RoundDown(begin, page_bytes), std::min(RoundUp(end, page_bytes), range.end_offset)};
}

void AddCandidates(const PageRange& range, const StoredSizes& unproven_sizes,
                   std::vector<Candidate>& candidates) {
  const uint64_t page_bytes = getpagesize();
  const uint64_t margin_bytes = range.file->is_read_whole ? 0 : kMarginPageCount * page_bytes;
  const BlockRef* previous_block = nullptr;
  for (const FileExtent& item : range.extents) {
    if (!item.extent.block || !unproven_sizes.contains(item.extent.block->hash.GetPrefix())) {
      previous_block = nullptr;
      continue;
    }
    const BlockRef& block = *item.extent.block;
    const auto [begin, end] = FindExtentPages(range, item);
    const uint64_t end_offset = std::min(end, begin + page_bytes + 2 * margin_bytes);
    candidates.push_back({&range, begin, end_offset, {block}, block.stored_size});
    const uint64_t shared_offset = RoundDown(item.file_offset, page_bytes);
    if (previous_block != nullptr && previous_block->hash != block.hash &&
        shared_offset != item.file_offset) {
      candidates.push_back(
          {&range,
           shared_offset - std::min(margin_bytes, shared_offset - range.begin_offset),
           std::min(range.end_offset, shared_offset + page_bytes + margin_bytes),
           {*previous_block, block},
           uint64_t{previous_block->stored_size} + block.stored_size});
    }
    previous_block = &block;
  }
}

// `checkpoints` refer to `slice.ranges`. Two of them may share a page.
void CutOutCheckpoints(Slice& slice, std::vector<Candidate> checkpoints, BlockCache& cache) {
  std::ranges::sort(checkpoints, {},
                    [](const Candidate& item) { return std::pair(item.range, item.begin_offset); });
  std::vector<PageRange> ranges;
  auto checkpoint = checkpoints.begin();
  for (PageRange& range : slice.ranges) {
    uint64_t offset = range.begin_offset;
    const auto add_range = [&](uint64_t end_offset, BlockCache* checkpoint_cache) {
      if (end_offset <= offset) return;
      ranges.push_back(MakePageRange(range.file, range.extents, offset, end_offset));
      ranges.back().checkpoint_cache = checkpoint_cache;
      offset = end_offset;
    };
    for (; checkpoint != checkpoints.end() && checkpoint->range == &range; ++checkpoint) {
      add_range(checkpoint->begin_offset, nullptr);
      while (offset < checkpoint->end_offset)
        add_range(std::min(offset + getpagesize(), checkpoint->end_offset), &cache);
    }
    if (offset == range.begin_offset) {
      ranges.push_back(std::move(range));
    } else {
      add_range(range.end_offset, nullptr);
    }
  }
  slice.ranges = std::move(ranges);
}

}  // namespace

uint64_t ChooseProvenPercent(const PrefetchStream& stream, bool is_unordered) {
  // Only the urgent slices of such a job are read while its budget still limits it.
  if (is_unordered) return stream.is_urgent ? 100 : kSteadyProvenPercent;
  const bool has_spare_budget = stream.HasSpareBudget();
  // A job that misses needs a growing budget, since it leaves predictions unread.
  if (stream.is_urgent) return has_spare_budget ? kSteadyProvenPercent : 100;
  // The job is small, or follows the replay so closely that its own requests prove enough.
  if (has_spare_budget) return 0;
  const bool lacks_lookahead =
      stream.GetAvailableBytes() + stream.budget->GetLookaheadBytes() < stream.limits.initial_bytes;
  return lacks_lookahead ? 100 : kSteadyProvenPercent;
}

absl::flat_hash_set<uint64_t> ProveBlocks(Slice& slice, std::span<const BlockRef> blocks,
                                          uint64_t min_stored_bytes, BlockCache& cache) {
  StoredSizes unproven_sizes;
  for (const BlockRef& block : blocks)
    unproven_sizes.emplace(block.hash.GetPrefix(), block.stored_size);
  absl::flat_hash_set<uint64_t> proven_keys;
  uint64_t proven_bytes = 0;
  const auto prove_block = [&](uint64_t key) {
    if (const auto block = unproven_sizes.extract(key)) {
      proven_bytes += block.mapped();
      proven_keys.insert(key);
    }
  };
  for (const WatchRequest::Item& item : slice.watch_items)
    std::ranges::for_each(item.proven_blocks, prove_block);
  if (proven_bytes >= min_stored_bytes) return proven_keys;
  std::vector<Candidate> candidates;
  for (const PageRange& range : slice.ranges) AddCandidates(range, unproven_sizes, candidates);
  // A file that is read whole is a certain proof, and larger blocks need fewer requests.
  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& item) {
    return std::pair(item.range->file->is_read_whole, item.stored_bytes);
  });
  const auto is_unproven = [&](const BlockRef& block) {
    return unproven_sizes.contains(block.hash.GetPrefix());
  };
  std::vector<Candidate> checkpoints;
  for (Candidate& candidate : candidates) {
    if (proven_bytes >= min_stored_bytes) break;
    if (!std::ranges::all_of(candidate.blocks, is_unproven)) continue;
    for (const BlockRef& block : candidate.blocks) prove_block(block.hash.GetPrefix());
    checkpoints.push_back(std::move(candidate));
  }
  CutOutCheckpoints(slice, std::move(checkpoints), cache);
  return proven_keys;
}

}  // namespace zenith
