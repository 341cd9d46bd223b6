#include "worker/prefetch/heuristics/neighbour_prefetch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "worker/prefetch/heuristics/library_prefetch.h"

namespace zenith {
namespace {

constexpr SpeculationBudget::Limits kFileBudget{
    .initial_bytes = 64 * kMiB, .waste_ratio = 0.3, .max_bytes = 512 * kMiB};
constexpr SpeculationBudget::Limits kNeighbourBudget{
    .initial_bytes = 20 * kMiB, .waste_ratio = 0.7, .max_bytes = 256 * kMiB};

// In bytes of content. A file is read from its start far more often than backwards.
constexpr uint64_t kForwardFileWindowBytes = 256 * kMiB;
constexpr uint64_t kBackwardFileWindowBytes = 32 * kMiB;

// In bytes of packs on each side. The window grows by each pack in reach that the job has read.
constexpr uint64_t kMinNeighbourWindowBytes = 4 * kMiB;
constexpr uint64_t kNearReachBytes = 24 * kMiB;
constexpr uint64_t kFarReachBytes = 96 * kMiB;
constexpr uint64_t kTypicalCompressionRatio = 3;
constexpr size_t kMaxVisitedEntries = 20'000;

std::string_view GetFileExtension(const std::string& name) {
  if (IsSharedLibraryName(name)) return ".so";
  return std::string_view(name).substr(std::min(name.rfind('.'), name.size()));
}

// A large library fills packs of its own, and its name says nothing about who loads it.
bool IsLargeElfFile(const Entry& file) { return MayBeElfFile(file) && !file.extent_pages.empty(); }

}  // namespace

NeighbourPrefetch::NeighbourPrefetch(const HeuristicContext& context)
    : context_(context),
      file_budget_(context, kFileBudget),
      neighbour_budget_(context, kNeighbourBudget) {}

void NeighbourPrefetch::HandleRead(const ReadEvent& event) {
  file_budget_.RecordUse(event.new_packs);
  neighbour_budget_.RecordUse(event.new_packs);
  const bool has_unread_part = event.offset > 0 || event.end_offset < event.file->size;
  // LibraryPrefetch knows better which parts of a program matter, unless it has let this read miss.
  const bool prefetches_file =
      has_unread_part &&
      (MayBeElfFile(*event.file) ? event.is_unpredicted && !event.is_first_read
                                 : event.is_first_read || !event.new_packs.empty());
  const bool prefetches_neighbours = event.is_in_job && event.is_first_read &&
                                     !event.new_packs.empty() && !IsLargeElfFile(*event.file) &&
                                     !event.is_executed;
  if ((!prefetches_file && !prefetches_neighbours) || !context_.prefetcher.IsSiteCold()) return;
  context_.Submit([=, this] {
    if (prefetches_file) PrefetchRestOfFile(event);
    if (!prefetches_neighbours) return;
    // The longer walk may wait for catalogs, which must not delay the nearest packs.
    PrefetchNeighbours(event, kNearReachBytes);
    PrefetchNeighbours(event, kFarReachBytes);
  });
}

void NeighbourPrefetch::PrefetchRestOfFile(const ReadEvent& event) {
  const auto prefetch = [&](uint64_t offset, uint64_t size) {
    const auto extents = context_.blocking_reader.GetExtents(*event.file, offset, size);
    if (extents.ok()) file_budget_.Prefetch(ListBlocks(*extents));
  };
  prefetch(event.end_offset, kForwardFileWindowBytes);
  const uint64_t backward_size = std::min(event.offset, kBackwardFileWindowBytes);
  prefetch(event.offset - backward_size, backward_size);
}

std::vector<BlockRef> NeighbourPrefetch::ListNeighbours(const ReadEvent& event,
                                                        WalkDirection direction,
                                                        uint64_t reach_bytes) const {
  const std::string_view kind = GetFileExtension(event.file->name);
  std::vector<BlockRef> blocks;
  absl::flat_hash_set<Hash> passed_packs;
  uint64_t passed_bytes = 0;
  const auto visit = [&](const Entry& file) {
    const bool is_same_kind = GetFileExtension(file.name) == kind && !IsLargeElfFile(file);
    std::vector<FileExtent> extents;
    if (file.extent_pages.empty() || is_same_kind) {
      extents = context_.blocking_reader.GetExtents(file, 0, kBackwardFileWindowBytes)
                    .value_or(std::vector<FileExtent>());
    } else {
      passed_bytes += file.size / kTypicalCompressionRatio;
    }
    for (const BlockRef& block : ListBlocks(extents)) {
      if (passed_packs.insert(block.pack.hash).second) passed_bytes += block.pack.size;
      if (is_same_kind && block.pack != event.new_packs.front() &&
          std::ranges::count(blocks, block.pack, &BlockRef::pack) == 0) {
        blocks.push_back(block);
      }
    }
    return passed_bytes < reach_bytes;
  };
  VisitNeighbours(context_.blocking_reader, event.root, event.path, event.job_depth, direction,
                  kMaxVisitedEntries, visit);
  return blocks;
}

void NeighbourPrefetch::PrefetchNeighbours(const ReadEvent& event, uint64_t reach_bytes) {
  const std::array sides = {ListNeighbours(event, WalkDirection::kForward, reach_bytes),
                            ListNeighbours(event, WalkDirection::kBackward, reach_bytes)};
  uint64_t window_bytes = kMinNeighbourWindowBytes;
  std::multimap<uint64_t, BlockRef> blocks_by_distance;
  for (const std::vector<BlockRef>& side : sides) {
    uint64_t distance_bytes = 0;
    for (const BlockRef& block : side) {
      if (context_.prefetcher.WasPackRead(block.pack.hash)) window_bytes += block.pack.size;
      blocks_by_distance.emplace(distance_bytes, block);
      distance_bytes += block.pack.size;
    }
  }
  std::vector<BlockRef> blocks;
  for (const auto& [distance_bytes, block] : blocks_by_distance) {
    if (distance_bytes < window_bytes) blocks.push_back(block);
  }
  neighbour_budget_.Prefetch(blocks);
}

}  // namespace zenith
