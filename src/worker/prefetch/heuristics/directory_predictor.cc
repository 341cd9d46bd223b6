#include "worker/prefetch/heuristics/directory_predictor.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {
namespace {

// Collects the leading blocks of the untraced files of directories.
class BlockCollector {
 public:
  explicit BlockCollector(const DirectoryPredictor::Query& query) : query_(query) {}

  // Adds the ancestor of the read's file that has `depth` names. Returns false, and adds nothing,
  // if the budget is too low or a catalog is not in memory.
  bool TryAddDirectory(size_t depth, bool is_recursive) {
    const TreePath path(query_.event.path.begin(),
                        query_.event.path.begin() + static_cast<ptrdiff_t>(depth));
    const EntryPtr directory = FindEntry(query_.reader, query_.event.root, path);
    if (directory == nullptr) return false;
    const Listing& listing = *directory->listing;
    const uint64_t entry_count = is_recursive ? listing.counts().entry_count : listing.name_count();
    // Walking, and fetching catalogs, is pointless if even the smallest files exceed the budget.
    if (entry_count > std::min(kMaxDirectoryEntries, query_.available_bytes / (4 * kKiB)))
      return false;
    BlockCollector extended = *this;
    if (!extended.AddListing(listing, depth == 0 ? "" : absl::StrJoin(path, "/") + "/",
                             is_recursive))
      return false;
    std::erase_if(extended.blocks, [&](const BlockRef& block) {
      return extended.traced_hashes_.contains(block.hash);
    });
    uint64_t cost_bytes = 0;
    for (const BlockRef& block : extended.blocks) cost_bytes += GetFetchCostBytes(block);
    if (cost_bytes > query_.available_bytes) return false;
    blocks = std::move(extended.blocks);
    hashes_ = std::move(extended.hashes_);
    return true;
  }

  std::vector<BlockRef> blocks;

 private:
  // Returns false if a catalog is not in memory.
  bool AddListing(const Listing& listing, const std::string& prefix, bool is_recursive) {
    bool is_complete = true;
    for (const Shard& shard : listing.shards()) {
      const StatusOr<ListingPtr> child = query_.reader.LoadShard(shard);
      is_complete &= child.ok() && AddListing(**child, prefix, is_recursive);
    }
    for (const Entry& entry : listing.entries()) {
      if (entry.is_directory() && is_recursive)
        is_complete &= AddListing(*entry.listing, prefix + entry.name + "/", true);
      if (entry.is_file()) AddFile(entry, query_.is_traced(prefix + entry.name));
    }
    return is_complete;
  }

  void AddFile(const Entry& file, bool is_traced) {
    uint64_t offset = 0;
    for (const Extent& extent : file.extents) {
      if (std::exchange(offset, offset + extent.length) >= kFileStartBytes) return;
      if (!extent.block || query_.was_read(*extent.block)) continue;
      if (is_traced) traced_hashes_.insert(extent.block->hash);
      if (hashes_.insert(extent.block->hash).second) blocks.push_back(*extent.block);
    }
  }

  const DirectoryPredictor::Query& query_;
  absl::flat_hash_set<Hash> hashes_;
  // The blocks of traced files, which replay fetches instead.
  absl::flat_hash_set<Hash> traced_hashes_;
};

}  // namespace

void DirectoryPredictor::RecordRead(const ReadEvent& event) {
  for (const BlockRef& block : event.new_blocks)
    read_block_ends_.Insert({block.pack.hash, block.pack_offset + block.stored_size});
}

std::vector<BlockRef> DirectoryPredictor::PredictFollowingFiles(const Query& query) {
  const ReadEvent& event = query.event;
  const BlockRef& first = event.new_blocks.front();
  if (!read_block_ends_.Contains({first.pack.hash, first.pack_offset})) {
    sequential_bytes_ /= 2;
    next_window_bytes_ = 0;
    return {};
  }
  sequential_bytes_ +=
      std::clamp<uint64_t>(event.file->size, first.content_size, kMaxSequentialWindowBytes);
  if (!event.is_in_job || sequential_bytes_ < next_window_bytes_) return {};
  const uint64_t window_bytes = std::min(2 * sequential_bytes_, kMaxSequentialWindowBytes);
  next_window_bytes_ = sequential_bytes_ + window_bytes / 4;
  std::vector<BlockRef> blocks;
  uint64_t passed_bytes = event.file->size - event.end_offset;
  const auto add_file = [&](const Entry& file) {
    if (passed_bytes >= window_bytes) return false;
    const auto extents = query.reader.GetExtents(file, 0, window_bytes - passed_bytes);
    if (extents.ok()) std::ranges::copy(ListBlocks(*extents), std::back_inserter(blocks));
    passed_bytes += file.size;
    return extents.ok();
  };
  VisitNeighbours(query.reader, event.root, event.path, event.job_depth, WalkDirection::kForward,
                  kMaxDirectoryEntries, add_file);
  blocks.erase(std::unique(blocks.begin(), blocks.end()), blocks.end());
  return blocks;
}

std::vector<BlockRef> DirectoryPredictor::PredictEnteredDirectories(const Query& query) {
  const ReadEvent& event = query.event;
  std::vector<size_t> keys = {event.root.hash.GetPrefix()};
  for (size_t depth = 1; depth < event.path.size(); ++depth) {
    keys.push_back(absl::HashOf(keys.back(), event.path[depth - 1]));
  }
  // `known_depth` is the depth of the deepest directory on `event.path` that the job has entered
  // before.
  std::optional<size_t> known_depth;
  for (size_t depth = 0; depth < keys.size(); ++depth) {
    if (directories_.Insert(keys[depth])) continue;
    if (directories_.Find(keys[depth])->is_subtree_predicted) return {};
    known_depth = depth;
  }
  DirectoryState* own = directories_.Find(keys.back());
  if (!event.is_in_job || own == nullptr || std::exchange(own->are_files_predicted, true))
    return {};
  BlockCollector collector(query);
  collector.TryAddDirectory(keys.size() - 1, /*is_recursive=*/false);
  for (size_t depth = known_depth.value_or(0); depth < keys.size(); ++depth) {
    DirectoryState* state = directories_.Find(keys[depth]);
    if (state == nullptr || !collector.TryAddDirectory(depth, /*is_recursive=*/true)) continue;
    state->is_subtree_predicted = true;
    break;
  }
  return std::move(collector.blocks);
}

}  // namespace zenith
