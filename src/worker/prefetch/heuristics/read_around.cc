#include "worker/prefetch/heuristics/read_around.h"

#include <algorithm>

#include "worker/prefetch/heuristics/library_prefetch.h"

namespace zenith {
namespace {

// In bytes of content after the read. Half as many before it are in the window too.
constexpr uint64_t kFirstWindowBytes = 512 * kKiB;
constexpr uint64_t kMaxWindowBytes = 4 * kMiB;
// ReadAhead fetches a smaller file whole.
constexpr uint64_t kMinDataFileBytes = kMiB;

constexpr SpeculationBudget::Limits kLibraryBudget{
    .initial_bytes = kMiB / 2, .waste_ratio = 0.05, .max_bytes = 32 * kMiB};
constexpr SpeculationBudget::Limits kDataBudget{
    .initial_bytes = kMiB, .waste_ratio = 0.3, .max_bytes = 32 * kMiB};

}  // namespace

ReadAround::ReadAround(const HeuristicContext& context)
    : context_(context),
      library_budget_(kLibraryBudget.CapAt(context.max_lookahead_bytes)),
      data_budget_(kDataBudget.CapAt(context.max_lookahead_bytes)) {}

void ReadAround::HandleRead(const ReadEvent& event, bool may_prefetch) {
  const bool is_library = MayBeElfFile(*event.file);
  if (!is_library && event.file->size < kMinDataFileBytes) return;
  SpeculationBudget& budget = is_library ? library_budget_ : data_budget_;
  uint64_t window_bytes = kFirstWindowBytes;
  for (const BlockRef& block : event.new_blocks) {
    budget.RecordUse(block.stored_size, !window_bytes_by_block_.Insert(block.hash));
    window_bytes = std::max(window_bytes, 2 * *window_bytes_by_block_.Find(block.hash));
  }
  if (may_prefetch) OpenWindow(event, std::min(window_bytes, kMaxWindowBytes), budget);
}

void ReadAround::OpenWindow(const ReadEvent& event, uint64_t forward_bytes,
                            SpeculationBudget& budget) {
  const uint64_t begin_offset = event.offset - std::min(event.offset, forward_bytes / 2);
  const auto extents = context_.non_blocking_reader.GetExtents(
      *event.file, begin_offset, event.end_offset + forward_bytes - begin_offset);
  if (!extents.ok()) return;
  std::vector<BlockRef> blocks;
  const auto try_request = [&](const FileExtent& item) {
    const std::optional<BlockRef>& block = item.extent.block;
    if (!block || window_bytes_by_block_.Contains(block->hash)) return true;
    if (!budget.TrySpend(block->stored_size)) return false;
    window_bytes_by_block_.Insert(block->hash, forward_bytes);
    blocks.push_back(*block);
    return true;
  };
  // The nearest blocks get the budget first.
  auto first = std::ranges::lower_bound(*extents, event.offset, {}, &FileExtent::file_offset);
  auto last = first;
  while (last != extents->end() && try_request(*last)) ++last;
  while (first != extents->begin() && try_request(first[-1])) --first;

  context_.prefetcher.PrefetchBlocks(std::move(blocks), true);
}

}  // namespace zenith
