// Applies the adopted purge list to the extents that a worker reads.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "catalog/tree_reader.h"
#include "format/trust.h"
#include "worker/content/block_store.h"

namespace zenith {

// A tree that was mounted before a purge still names the purged packs, which a lagging replica or a
// cache may still serve. The files that only shared such a pack are read from their new blocks,
// and the purged ones are refused. Cached blocks are read without the purge list. Thread-safe.
class ExtentRelocator {
 public:
  struct ManifestSource {
    std::function<std::shared_ptr<const VerifiedManifest>()> get_manifest;
    std::function<Status()> refresh;  // Blocks.
    std::function<bool()> is_online;
    // Returns the recently adopted manifests that have distinct purge lists.
    std::function<std::vector<std::shared_ptr<const VerifiedManifest>>()> list_purge_manifests;
    // See CatalogStore::MakeCacheReader.
    std::function<TreeReader(LoadContext& loads)> make_cache_reader;
  };

  ExtentRelocator(BlockStore& blocks, ManifestSource source)
      : blocks_(blocks), source_(std::move(source)) {}

  // Relocates those of `extents` whose block is not cached and lies in a purged pack. Fails if such
  // an extent is purged itself. `reader` loads through `loads`.
  //
  // A site's cache may hold a block but not the purge list, so extents stay unchanged if that list
  // cannot be loaded. Later calls then use `prefetching_reader`, unless the load of a block fails.
  Status RelocateExtents(const TreeReader& reader, const TreeReader& prefetching_reader,
                         std::span<FileExtent> extents, LoadContext& loads);

  // A TreeReader::CatalogFallback for the catalogs that a purge has withdrawn. `reader` loads
  // through `loads`.
  StatusOr<ListingPtr> RelocateCatalog(const TreeReader& reader, const ObjectRef& catalog,
                                       const Status& error, LoadContext& loads);

  // Returns the copy that RelocateCatalog has found under the adopted purge list, or null.
  ListingPtr FindRelocatedCatalog(CatalogCache& cache, const ObjectRef& catalog) const;

  // False only if `reader` shows that the adopted purge list lacks `pack`.
  bool MayBePurged(const TreeReader& reader, const Hash& pack) const;

  // Refreshes the manifest once for `loads`, and returns true until that has ended. The source may
  // have deleted or added an object since this worker last asked it.
  bool IsRefreshPending(LoadContext& loads);

  void Stop() { refresh_pool_.WaitUntilIdle(); }

 private:
  // An earlier read may have cached the bytes of `extent` in the block that an earlier purge list
  // names. Returns that extent, or kNotFound. Fetches nothing.
  StatusOr<Extent> FindCachedRelocation(const Extent& extent, LoadContext& loads) const;

  BlockStore& blocks_;
  const ManifestSource source_;
  std::atomic<uint64_t> unavailable_list_id_ = 0;  // The hash prefix of a list that failed to load.
  ThreadPool refresh_pool_{"purge-refresh", /*max_threads=*/4, /*max_queued_tasks=*/1024};
};

}  // namespace zenith
