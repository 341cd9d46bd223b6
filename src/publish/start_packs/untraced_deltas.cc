#include "publish/start_packs/untraced_deltas.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "publish/tuning.h"

namespace zenith {

using namespace publish_tuning;

void AddUntracedFragments(const MappedTraces& traces, std::span<TracedFile* const> files,
                          std::vector<Fragment>& fragments) {
  absl::flat_hash_set<const PreparedPiece*> traced_pieces;
  for (const Fragment& fragment : fragments) traced_pieces.insert(fragment.piece);
  for (size_t path_index = 0; path_index < files.size(); ++path_index) {
    if (files[path_index] == nullptr) continue;
    for (PreparedPiece& piece : files[path_index]->pieces) {
      if (fragments.size() >= kMaxFragmentCount) return;
      if (piece.piece.is_zero_run || !piece.piece.copies.empty() ||
          traced_pieces.contains(&piece)) {
        continue;
      }
      fragments.push_back({.file = files[path_index],
                           .piece = &piece,
                           .predecessor = traces.histories[path_index].predecessor.get(),
                           .offset = piece.offset,
                           .size = static_cast<uint32_t>(piece.size)});
    }
  }
}

bool RemoveSparseUntracedMatches(std::span<Fragment* const> fragments) {
  absl::flat_hash_map<Hash, uint64_t> used_bytes;
  for (const Fragment* fragment : fragments) {
    fragment->VisitKeptExtents(
        [&](const Extent& extent) { used_bytes[extent.block->hash] += extent.length; });
  }
  bool has_removed = false;
  for (Fragment* fragment : fragments) {
    if (fragment->traces != 0) continue;
    const size_t match_count = fragment->matches.size();
    std::erase_if(fragment->matches, [&](const FileExtent& match) {
      const BlockRef& block = *match.extent.block;
      return used_bytes.at(block.hash) < kSufficientUtilization * block.content_size;
    });
    if (CountMatchedBytes(fragment->matches) < kMinMatchedFraction * fragment->size) {
      fragment->matches.clear();
    }
    has_removed |= fragment->matches.size() < match_count;
  }
  return has_removed;
}

}  // namespace zenith
