#include "worker/prefetch/heuristics/pack_predictor.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "worker/prefetch/heuristics/library_predictor.h"
#include "worker/prefetch/heuristics/tuning.h"

namespace zenith {
namespace {

std::string_view GetFileExtension(const std::string& name) {
  if (IsSharedLibraryName(name)) return ".so";
  return std::string_view(name).substr(std::min(name.rfind('.'), name.size()));
}

// A large library fills packs of its own, and its name says nothing about who loads it.
bool IsLargeElfFile(const Entry& file) { return MayBeElfFile(file) && !file.extent_pages.empty(); }

// Returns one block from each nearby pack that holds a file of the same kind, nearest first.
std::vector<BlockRef> ListNeighbours(const TreeReader& reader, const ReadEvent& event,
                                     WalkDirection direction, uint64_t reach_bytes) {
  const std::string_view kind = GetFileExtension(event.file->name);
  std::vector<BlockRef> blocks;
  absl::flat_hash_set<Hash> passed_packs;
  absl::flat_hash_set<Hash> listed_packs = {event.new_packs.front().hash};
  uint64_t passed_bytes = 0;
  const auto visit = [&](const Entry& file) {
    const bool is_same_kind = GetFileExtension(file.name) == kind && !IsLargeElfFile(file);
    if (!is_same_kind && !file.extent_pages.empty()) {
      passed_bytes += file.size / kCostPerFetchedByte;
      return passed_bytes < reach_bytes;
    }
    for (const BlockRef& block : ListRangeBlocks(reader, file, 0, kBackwardFileBytes)) {
      if (passed_packs.insert(block.pack.hash).second) passed_bytes += block.pack.size;
      if (is_same_kind && listed_packs.insert(block.pack.hash).second) blocks.push_back(block);
    }
    return passed_bytes < reach_bytes;
  };
  VisitNeighbours(reader, event.root, event.path, event.job_depth, direction, kMaxNeighbourEntries,
                  visit);
  return blocks;
}

}  // namespace

std::vector<BlockRef> PredictPacksOfFile(const TreeReader& reader, const ReadEvent& event) {
  // Leave an ELF file to LibraryPredictor, unless this is a later read of it that was not
  // predicted.
  if (MayBeElfFile(*event.file) && (event.is_first_read || !event.is_unpredicted)) return {};
  std::vector<BlockRef> blocks =
      ListRangeBlocks(reader, *event.file, event.end_offset, kForwardFileBytes);
  const uint64_t backward_bytes = std::min(event.offset, kBackwardFileBytes);
  std::ranges::copy(
      ListRangeBlocks(reader, *event.file, event.offset - backward_bytes, backward_bytes),
      std::back_inserter(blocks));
  return blocks;
}

std::vector<BlockRef> PredictNearbyPacks(const TreeReader& reader, const ReadEvent& event,
                                         const SiteModel& site, uint64_t reach_bytes) {
  if (!event.is_in_job || !event.is_first_read || event.is_executed || event.new_packs.empty() ||
      IsLargeElfFile(*event.file)) {
    return {};
  }
  // A tiny pack hardly moves the window, which may hold thousands of them.
  if (!event.is_unpredicted && event.new_packs.front().size < kMaxTinyPackBytes) return {};
  uint64_t window_bytes = kMinPackWindowBytes;
  std::multimap<uint64_t, BlockRef> blocks_by_distance;
  for (const WalkDirection direction : {WalkDirection::kForward, WalkDirection::kBackward}) {
    uint64_t distance_bytes = 0;
    for (const BlockRef& block : ListNeighbours(reader, event, direction, reach_bytes)) {
      if (site.WasRead(block.pack.hash)) window_bytes += block.pack.size;
      blocks_by_distance.emplace(distance_bytes, block);
      distance_bytes += block.pack.size;
    }
  }
  std::vector<BlockRef> blocks;
  for (const auto& [distance_bytes, block] : blocks_by_distance) {
    if (distance_bytes < window_bytes) blocks.push_back(block);
  }
  return blocks;
}

}  // namespace zenith
