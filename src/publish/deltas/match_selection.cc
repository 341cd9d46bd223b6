#include "publish/deltas/match_selection.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// Sizes are bytes of content.
struct BlockUsage {
  double GetUtilization() const { return std::min((kept_bytes + matched_bytes) / size, 1.0); }

  double size = 0;
  double kept_bytes = 0;  // In extents that need no new delta.
  double matched_bytes = 0;
};

absl::flat_hash_map<Hash, BlockUsage> MeasureBlocks(std::span<Piece* const> pieces) {
  absl::flat_hash_map<Hash, BlockUsage> blocks;
  absl::flat_hash_set<std::pair<Hash, uint32_t>> counted_extents;
  const auto add_extent = [&](const Extent& extent, bool is_kept) {
    if (!counted_extents.emplace(extent.block->hash, extent.block_offset).second) return;
    BlockUsage& usage = blocks[extent.block->hash];
    usage.size = extent.block->content_size;
    (is_kept ? usage.kept_bytes : usage.matched_bytes) += static_cast<double>(extent.length);
  };
  for (const Piece* piece : pieces) {
    for (const Extent& copy : piece->copies) add_extent(copy, true);
    for (const FileExtent& next : piece->start_extents) add_extent(next.extent, true);
    for (const FileExtent& match : piece->matches) add_extent(match.extent, piece->is_unchanged);
  }
  return blocks;
}

absl::flat_hash_set<Hash> SelectSparseBlocks(std::span<Piece* const> pieces) {
  const auto blocks = MeasureBlocks(pieces);
  std::vector<std::pair<double, Hash>> ranking;
  for (const auto& [hash, usage] : blocks) {
    // The release would also need such a block without its matches.
    if (usage.kept_bytes >= kSufficientBlockUtilization * usage.size) continue;
    if (usage.matched_bytes > 0) ranking.emplace_back(usage.GetUtilization(), hash);
  }
  std::ranges::sort(ranking, std::greater());
  double budget_bytes = 0;
  for (const Piece* piece : pieces) {
    if (!piece->is_zero_run) budget_bytes += kMaxUntracedMatchOverhead * piece->bytes.size();
  }
  absl::flat_hash_set<Hash> sparse_blocks;
  for (const auto& [utilization, hash] : ranking) {
    budget_bytes -= (1 - utilization) * blocks.at(hash).size;
    if (budget_bytes < 0 || utilization < kMinMatchedBlockUtilization) sparse_blocks.insert(hash);
  }
  return sparse_blocks;
}

}  // namespace

void RemoveSparseMatches(std::span<Piece* const> pieces) {
  const auto has_new_matches = [](const Piece* piece) {
    return !piece->matches.empty() && !piece->is_unchanged;
  };
  for (int round = 0; round < kMaxMatchRemovalRounds; ++round) {
    if (std::ranges::none_of(pieces, has_new_matches)) return;
    const absl::flat_hash_set<Hash> sparse_blocks = SelectSparseBlocks(pieces);
    bool has_other_sparse_blocks = false;
    for (Piece* piece : pieces) {
      if (!has_new_matches(piece)) continue;
      std::erase_if(piece->matches, [&](const FileExtent& match) {
        return sparse_blocks.contains(match.extent.block->hash);
      });
      if (piece->matches.empty() || IsMostlyMatched(piece->matches, piece->bytes.size())) continue;
      piece->matches.clear();
      has_other_sparse_blocks = true;
    }
    if (!has_other_sparse_blocks) return;
  }
}

}  // namespace zenith
