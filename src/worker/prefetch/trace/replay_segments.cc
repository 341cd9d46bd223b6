#include "worker/prefetch/trace/replay_segments.h"

#include <algorithm>
#include <utility>

namespace zenith {
namespace {

constexpr uint64_t kSegmentBytes = 4 * kMiB;
constexpr size_t kSegmentRangeCount = 128;
constexpr size_t kLookaheadSegmentCount = 16;
constexpr uint64_t kMaxCheckpointBytes = 128 * kKiB;

}  // namespace

void ReplaySegments::AppendRange(std::string_view path, uint64_t offset, uint64_t length,
                                 BlockIndexRange new_blocks) {
  ++range_count_;
  uint64_t checkpoint_bytes = 0;
  if (segments_.empty() || segments_.back().unsubmitted_ranges.content_bytes() >= kSegmentBytes ||
      segments_.back().unsubmitted_ranges.range_count() >= kSegmentRangeCount) {
    segments_.push_back({.blocks = new_blocks});
    needs_checkpoint_ = true;
  }
  // Only the read of a new block is reported.
  if (new_blocks.begin < new_blocks.end && std::exchange(needs_checkpoint_, false)) {
    checkpoint_bytes = std::min(length, kMaxCheckpointBytes);
  }
  Segment& segment = segments_.back();
  segment.blocks.end = new_blocks.end;
  segment.unsubmitted_ranges.AddRange(path, offset + checkpoint_bytes, length - checkpoint_bytes);
}

ReplaySegments::BlockIndexRange ReplaySegments::RecordRead(size_t block_index) {
  auto segment = std::ranges::upper_bound(segments_, block_index, {},
                                          [](const Segment& item) { return item.blocks.end; });
  if (segment == segments_.end()) return {};
  job_segment_index_ = segment - segments_.begin();
  BlockIndexRange passed_blocks{segment->blocks.begin, segment->blocks.begin};
  while (segment != segments_.begin() && std::exchange((--segment)->is_unconfirmed, false)) {
    passed_blocks.begin = segment->blocks.begin;
  }
  return passed_blocks;
}

void ReplaySegments::SubmitDueRanges(const ObjectRef& root, std::span<const BlockRef> blocks,
                                     PreloadQueue& queue) {
  const size_t end_index = std::min(segments_.size(), job_segment_index_ + kLookaheadSegmentCount);
  for (size_t index = job_segment_index_; index < end_index; ++index) {
    Segment& segment = segments_[index];
    if (segment.unsubmitted_ranges.range_count() == 0) continue;
    segment.is_unconfirmed = true;
    queue.Submit(root, std::exchange(segment.unsubmitted_ranges, {}),
                 {blocks.data() + segment.blocks.begin, blocks.data() + segment.blocks.end});
  }
}

}  // namespace zenith
