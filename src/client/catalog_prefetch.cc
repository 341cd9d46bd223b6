#include "client/catalog_prefetch.h"

#include "client/tree_walk.h"

namespace zenith {
namespace {

// About 6 MB stored and 35 MB decoded.
constexpr uint64_t kMaxSubtreeEntries = 100'000;
constexpr uint64_t kEntryBytes = 80;  // Stored; a high estimate.
constexpr SpeculationBudget::Limits kBudget{
    .initial_bytes = 6 * kMiB, .waste_ratio = 0.1, .max_credit_bytes = 16 * kMiB};

}  // namespace

CatalogPrefetch::CatalogPrefetch(const SpeculationContext& context)
    : context_(context), budget_(kBudget) {}

void CatalogPrefetch::Reset() {
  const std::lock_guard lock(mutex_);
  budget_.Reset();
  requested_.Clear();
  directories_.Clear();
}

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
  while (directory != nullptr && directory->is_directory() &&
         directory->listing->counts().entry_count > kMaxSubtreeEntries) {
    if (prefix.size() == min_depth) PrefetchOwnShards(*directory->listing);
    if (prefix.size() == path.size()) return;
    prefix.push_back(path[prefix.size()]);
    directory = reader.LookUp(*directory, prefix.back()).value_or(nullptr);
  }
  if (directory == nullptr || !directory->is_directory()) return;
  if (const std::lock_guard lock(mutex_); !directories_.Insert({root.hash, prefix})) return;
  PrefetchListing(*directory->listing);
}

// The job is likely to visit more children of a directory that is too large to prefetch whole.
void CatalogPrefetch::PrefetchOwnShards(const Listing& listing) {
  for (const Shard& shard : listing.shards()) {
    const std::lock_guard lock(mutex_);
    // Under another key, so that a later walk of this shard is not skipped.
    if (directories_.Insert({shard.catalog.hash, {}}) && budget_.TrySpend(shard.catalog.size)) {
      context_.prefetcher.PrefetchMetadata(shard.catalog, {});
    }
  }
}

void CatalogPrefetch::PrefetchListing(const Listing& listing) {
  for (const Shard& shard : listing.shards()) {
    PrefetchObject(shard.catalog, [this, shard] {
      context_.pool.TrySubmit([this, shard] {
        const StatusOr<ListingPtr> child = context_.non_blocking_reader.LoadShard(shard);
        if (child.ok()) PrefetchListing(**child);
      });
    });
  }
  for (const Entry& entry : listing.entries()) {
    if (entry.is_directory()) PrefetchListing(*entry.listing);
    if (!entry.extent_pages.empty()) PrefetchObject(entry.extent_pages.front().object, {});
  }
}

void CatalogPrefetch::PrefetchObject(const ObjectRef& object, std::function<void()> on_cached) {
  {
    const std::lock_guard lock(mutex_);
    if (requested_.Contains(object.hash) ||
        (!context_.objects.Contains(object.hash) && !budget_.TrySpend(object.size))) {
      return;
    }
    requested_.Insert(object.hash);
  }
  context_.prefetcher.PrefetchMetadata(object, std::move(on_cached));
}

}  // namespace zenith
