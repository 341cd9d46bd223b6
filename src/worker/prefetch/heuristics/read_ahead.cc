#include "worker/prefetch/heuristics/read_ahead.h"

#include <algorithm>

#include "worker/prefetch/heuristics/library_prefetch.h"
#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {
namespace {

// In bytes of content.
constexpr uint64_t kFirstWindowBytes = 256 * kKiB;
constexpr uint64_t kFileStartWindowBytes = kMiB;
constexpr uint64_t kMaxWindowBytes = 8 * kMiB;

constexpr size_t kMaxVisitedEntries = 16384;
constexpr SpeculationBudget::Limits kBudget{.initial_bytes = 3 * kMiB / 2,
                                            .waste_ratio = 0.01,
                                            .trusted_hit_rate = 0.88,
                                            .max_bytes = 32 * kMiB};

}  // namespace

ReadAhead::ReadAhead(const HeuristicContext& context)
    : context_(context), budget_(kBudget.CapAt(context.max_lookahead_bytes)) {}

bool ReadAhead::HandleRead(const ReadEvent& event) {
  const BlockRef& first = event.new_blocks.front();
  const bool* is_neighbour_in_stream = read_block_ends_.Find({first.pack.hash, first.pack_offset});
  const bool follows_read =
      is_neighbour_in_stream != nullptr && (*is_neighbour_in_stream || event.offset == 0);
  const bool is_in_window = unread_blocks_.Contains(first.hash);
  // A library is mapped, so its stream ends after the header, unless a large one is being copied.
  const bool is_in_stream =
      follows_read || is_in_window ||
      (event.offset == 0 && (!MayBeElfFile(*event.file) || event.file->size > kMaxWindowBytes));
  uint64_t window_bytes = RecordBlocks(event, is_in_stream);
  if (follows_read && !is_in_window) window_bytes = std::max(window_bytes, kFirstWindowBytes);
  if (event.offset == 0 && event.end_offset < event.file->size &&
      window_bytes < kFileStartWindowBytes && !MayBeElfFile(*event.file)) {
    OpenWindow(event, kFileStartWindowBytes, false);
  } else if (window_bytes > 0) {
    OpenWindow(event, window_bytes, event.is_in_job);
  }
  return is_in_stream;
}

uint64_t ReadAhead::RecordBlocks(const ReadEvent& event, bool is_in_stream) {
  uint64_t window_bytes = 0;
  for (const BlockRef& block : event.new_blocks) {
    read_block_ends_.Insert({block.pack.hash, block.pack_offset + block.stored_size}, is_in_stream);
    const std::shared_ptr<Window>* window = unread_blocks_.Find(block.hash);
    budget_.RecordUse(block.stored_size, window != nullptr);
    if (window == nullptr) continue;
    if (!std::exchange((*window)->has_successor, true)) {
      window_bytes = std::min(2 * (*window)->content_bytes, kMaxWindowBytes);
    }
    unread_blocks_.Erase(block.hash);
  }
  return window_bytes;
}

void ReadAhead::OpenWindow(const ReadEvent& event, uint64_t content_bytes, bool may_leave_file) {
  const auto window = std::make_shared<Window>();
  std::vector<BlockRef> blocks;
  // The previous window, half as large, lies between the read and this one.
  uint64_t remaining_scan_bytes = 2 * content_bytes;
  const auto add_blocks = [&](const Entry& file, uint64_t offset) {
    const auto extents =
        context_.non_blocking_reader.GetExtents(file, offset, remaining_scan_bytes);
    if (!extents.ok()) return false;
    remaining_scan_bytes -= std::min(remaining_scan_bytes, file.size - offset);
    for (const BlockRef& block : ListBlocks(*extents)) {
      if (unread_blocks_.Contains(block.hash) ||
          read_block_ends_.Contains({block.pack.hash, block.pack_offset + block.stored_size})) {
        continue;
      }
      if (window->content_bytes >= content_bytes || !budget_.TrySpend(block.stored_size)) {
        return false;
      }
      unread_blocks_.Insert(block.hash, window);
      window->content_bytes += block.content_size;
      blocks.push_back(block);
    }
    return remaining_scan_bytes > 0;
  };
  if (add_blocks(*event.file, event.end_offset) && may_leave_file) {
    VisitNeighbours(context_.non_blocking_reader, event.root, event.path, event.job_depth,
                    WalkDirection::kForward, kMaxVisitedEntries,
                    [&](const Entry& file) { return add_blocks(file, 0); });
  }
  context_.prefetcher.PrefetchBlocks(std::move(blocks), true);
}

}  // namespace zenith
