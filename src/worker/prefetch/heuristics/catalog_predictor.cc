#include "worker/prefetch/heuristics/catalog_predictor.h"

#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {

void CatalogPredictor::PredictSubtree(const ObjectRef& root, const TreePath& path,
                                      size_t min_depth) {
  for (size_t depth = min_depth; depth <= path.size(); ++depth) {
    const TreePath prefix(path.begin(), path.begin() + static_cast<ptrdiff_t>(depth));
    const EntryPtr directory = FindEntry(context_.catalogs().prefetching_reader(), root, prefix);
    if (!IsDirectory(directory.get())) return;
    const Listing& listing = *directory->listing;
    const uint64_t entry_count = listing.counts().entry_count;
    if (entry_count > kMaxSubtreeEntries && depth > min_depth) continue;
    MutexLock lock(mutex_);
    const bool is_new = directories_.Insert({root.hash, prefix});
    lock.unlock();
    if (entry_count <= kMaxSubtreeEntries) {
      if (is_new) VisitListing(listing, Action::kFetchChildren);
      return;
    }
    if (!is_new) continue;
    // The job is likely to visit more children of a directory that is too large to fetch whole.
    // Their first catalogs are only hinted, which costs the worker neither LAN bytes nor memory.
    const Action action =
        entry_count <= kMaxHintedSubtreeEntries ? Action::kHintChildren : Action::kNone;
    if (listing.shards().empty()) VisitListing(listing, action);
    for (const Shard& shard : listing.shards()) FetchShard(shard, action);
  }
}

void CatalogPredictor::FetchShard(const Shard& shard, Action action) {
  if (const MutexLock lock(mutex_); !shards_.Insert({shard.catalog.hash, action})) return;
  context_.SubmitGuess(stream_, {{MakeWholeObjectBlock(shard.catalog)}}, [=, this] {
    if (action == Action::kNone) return;
    const StatusOr<ListingPtr> child = context_.catalogs().local_reader().LoadShard(shard);
    if (child.ok()) VisitListing(**child, action);
  });
}

void CatalogPredictor::VisitListing(const Listing& listing, Action action) {
  if (action == Action::kNone) return;
  std::vector<BlockRef> objects;
  for (std::vector<const Listing*> listings = {&listing}; !listings.empty();) {
    const Listing& current = *listings.back();
    listings.pop_back();
    for (const Shard& shard : current.shards()) {
      if (action == Action::kFetchChildren) FetchShard(shard, action);
      if (action == Action::kHintChildren) objects.push_back(MakeWholeObjectBlock(shard.catalog));
    }
    for (const Entry& entry : current.entries()) {
      if (entry.is_directory()) listings.push_back(entry.listing.get());
      if (action != Action::kFetchChildren || entry.extent_pages.empty()) continue;
      // A library's dynamic section and an archive's index are near the end.
      objects.push_back(MakeWholeObjectBlock(entry.extent_pages.front().object));
      objects.push_back(MakeWholeObjectBlock(entry.extent_pages.back().object));
    }
  }
  context_.SubmitGuess(action == Action::kFetchChildren ? stream_ : hint_stream_, objects);
}

}  // namespace zenith
