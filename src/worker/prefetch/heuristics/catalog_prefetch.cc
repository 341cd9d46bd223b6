#include "worker/prefetch/heuristics/catalog_prefetch.h"

#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {
namespace {

// About 6 MB stored and 35 MB decoded.
constexpr uint64_t kMaxSubtreeEntries = 100'000;
constexpr uint64_t kMaxHintedSubtreeEntries = 1'000'000;
constexpr uint64_t kEntryBytes = 80;  // Stored; a high estimate.
constexpr SpeculationBudget::Limits kBudget{
    .initial_bytes = 6 * kMiB, .waste_ratio = 0.1, .max_bytes = 16 * kMiB};

}  // namespace

CatalogPrefetch::CatalogPrefetch(const HeuristicContext& context)
    : context_(context), budget_(kBudget), hint_budget_(kBudget) {}

void CatalogPrefetch::HandleRead(const ReadEvent& event) {
  {
    const std::lock_guard lock(mutex_);
    for (const BlockRef& block : event.new_blocks) budget_.RecordUse(block.stored_size, false);
  }
  if (!event.is_in_job || !event.is_first_read || !context_.prefetcher.IsSiteCold()) return;
  PrefetchSubtree(event.root, event.path, event.job_depth);
}

void CatalogPrefetch::HandleTreeWalk(const ObjectRef& root, const TreePath& path,
                                     size_t common_depth) {
  if (const EntryPtr directory = FindEntry(context_.non_blocking_reader, root, path);
      directory != nullptr && directory->is_directory()) {
    const std::lock_guard lock(mutex_);
    budget_.RecordUse(std::min(directory->listing->name_count(), kMaxSubtreeEntries) * kEntryBytes,
                      true);
  }
  PrefetchSubtree(root, path, common_depth);
}

// Takes the largest directory on `path` that is at least `min_depth` deep and small enough.
void CatalogPrefetch::PrefetchSubtree(const ObjectRef& root, const TreePath& path,
                                      size_t min_depth) {
  const TreeReader& reader = context_.non_blocking_reader;
  TreePath prefix(path.begin(), path.begin() + static_cast<ptrdiff_t>(min_depth));
  EntryPtr directory = FindEntry(reader, root, prefix);
  const auto claim_directory = [&] {
    const std::lock_guard lock(mutex_);
    return directories_.Insert({root.hash, prefix});
  };
  while (directory != nullptr && directory->is_directory() &&
         directory->listing->counts().entry_count > kMaxSubtreeEntries) {
    if (prefix.size() == min_depth && claim_directory()) PrefetchOwnShards(*directory->listing);
    if (prefix.size() == path.size()) return;
    prefix.push_back(path[prefix.size()]);
    directory = reader.LookUp(*directory, prefix.back()).value_or(nullptr);
  }
  if (directory == nullptr || !directory->is_directory()) return;
  if (claim_directory()) PrefetchListing(*directory->listing);
}

// The job is likely to visit more children of a directory that is too large to prefetch whole.
// Their first catalogs are only hinted, which costs the worker neither LAN bytes nor memory.
void CatalogPrefetch::PrefetchOwnShards(const Listing& listing) {
  const bool should_hint = listing.counts().entry_count <= kMaxHintedSubtreeEntries;
  if (should_hint && listing.shards().empty()) HintNestedCatalogs(listing);
  for (const Shard& shard : listing.shards()) {
    if (const std::lock_guard lock(mutex_); !budget_.TrySpend(shard.catalog.size)) return;
    context_.prefetcher.PrefetchMetadata(
        shard.catalog, context_.BindToJob([this, shard, should_hint] {
          if (!should_hint) return;
          context_.Submit([this, shard] {
            const StatusOr<ListingPtr> child = context_.non_blocking_reader.LoadShard(shard);
            if (child.ok()) HintNestedCatalogs(**child);
          });
        }));
  }
}

void CatalogPrefetch::HintNestedCatalogs(const Listing& listing) {
  std::vector<ObjectRef> hints;
  {
    const std::lock_guard lock(mutex_);
    CollectHints(listing, hints);
  }
  context_.prefetcher.HintInBackground(hints);
}

void CatalogPrefetch::CollectHints(const Listing& listing, std::vector<ObjectRef>& hints) {
  for (const Shard& shard : listing.shards()) {
    if (!context_.IsCached(shard.catalog) && hint_budget_.TrySpend(shard.catalog.size)) {
      hints.push_back(shard.catalog);
    }
  }
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory()) CollectHints(*entry.listing, hints);
  }
}

void CatalogPrefetch::PrefetchListing(const Listing& listing) {
  for (const Shard& shard : listing.shards()) {
    PrefetchObject(shard.catalog, [this, shard] {
      context_.Submit([this, shard] {
        const StatusOr<ListingPtr> child = context_.non_blocking_reader.LoadShard(shard);
        if (child.ok()) PrefetchListing(**child);
      });
    });
  }
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory()) PrefetchListing(*entry.listing);
    if (entry.extent_pages.empty()) continue;
    // A library's dynamic section and an archive's index are near the end.
    PrefetchObject(entry.extent_pages.front().object, {});
    PrefetchObject(entry.extent_pages.back().object, {});
  }
}

void CatalogPrefetch::PrefetchObject(const ObjectRef& object, std::function<void()> on_cached) {
  {
    const std::lock_guard lock(mutex_);
    if (requested_.Contains(object.hash) ||
        (!context_.IsCached(object) && !budget_.TrySpend(object.size))) {
      return;
    }
    requested_.Insert(object.hash);
  }
  context_.prefetcher.PrefetchMetadata(object, context_.BindToJob(std::move(on_cached)));
}

}  // namespace zenith
