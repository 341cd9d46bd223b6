// Lets a tree that was mounted before a purge read the files that shared a pack with purged ones.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "catalog/tree_reader.h"
#include "format/trust.h"
#include "worker/content/block_store.h"

namespace zenith {

// A relocated extent has the same bytes, so relocation is correct in any tree, and optional. Trees
// that are mounted after a purge do not need it. The purge list is therefore loaded only once a
// purge has been adopted while running, or a load has failed. Thread-safe.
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

  // Changes those of `extents` whose block is neither cached nor available any more. The only error
  // is a pending one. `reader` loads through `loads`.
  Status RelocateExtents(const TreeReader& reader, std::span<FileExtent> extents,
                         LoadContext& loads);

  void Stop() { refresh_pool_.WaitUntilIdle(); }

 private:
  static constexpr uint64_t kUnknownRevision = UINT64_MAX;

  // An earlier read may have cached the bytes of `extent` in the block that an earlier purge list
  // names. Returns that extent, or kNotFound. Fetches nothing.
  StatusOr<Extent> FindCachedRelocation(const Extent& extent, LoadContext& loads) const;

  BlockStore& blocks_;
  const ManifestSource source_;
  std::atomic<uint64_t> first_purge_revision_ = kUnknownRevision;  // At the first read.
  std::atomic<bool> has_failed_load_ = false;
  ThreadPool refresh_pool_{"purge-refresh", /*max_threads=*/4, /*max_queued_tasks=*/1024};
};

}  // namespace zenith
