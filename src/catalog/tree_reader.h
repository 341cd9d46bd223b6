#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string_view>
#include <variant>
#include <vector>

#include "base/lru_cache.h"
#include "format/entry.h"
#include "format/path.h"

namespace zenith {

using ExtentPagePtr = std::shared_ptr<const std::vector<Extent>>;

// Decoded catalogs and extent pages. Its capacity is in bytes of memory, about five times the
// stored size.
using CatalogCache = LruCache<ObjectRef, std::variant<ListingPtr, ExtentPagePtr>>;

class WalkBudget;

// An extent and the offset of its first byte in the file.
struct FileExtent {
  uint64_t file_offset = 0;
  Extent extent;
};

// Reads Merkle trees. It verifies every object against its reference, and calls `loader` only for
// objects that are not in the cache. Thread-safe if `loader` is.
//
// Readers may share a cache: one whose loader always fails never blocks, which suits a fast path.
// An absent name is a null EntryPtr and never an error, so no failure can be read as "absent".
// A returned pointer keeps its listing in memory.
class TreeReader {
 public:
  static constexpr uint64_t kDefaultCacheBytes = 64 * kMiB;

  // May replace the results of GetExtents by extents with the same bytes.
  using Relocator = std::function<Status(const TreeReader& reader, std::span<FileExtent> extents)>;

  // Is called for a catalog that failed to load with `error`, and returns its listing or an error.
  // See LoadRedactedCatalog.
  using CatalogFallback =
      std::function<StatusOr<ListingPtr>(const ObjectRef& catalog, const Status& error)>;

  explicit TreeReader(
      ObjectLoader loader,
      std::shared_ptr<CatalogCache> cache = std::make_shared<CatalogCache>(kDefaultCacheBytes),
      Relocator relocator = nullptr, WalkBudget* walk_budget = nullptr,
      CatalogFallback catalog_fallback = nullptr)
      : loader_(std::move(loader)),
        cache_(std::move(cache)),
        relocator_(std::move(relocator)),
        walk_budget_(walk_budget),
        catalog_fallback_(std::move(catalog_fallback)) {}

  // Returns the top listing of a catalog.
  StatusOr<ListingPtr> LoadCatalog(const ObjectRef& catalog) const;
  // Returns the only entry of a root catalog.
  StatusOr<EntryPtr> LoadRoot(const ObjectRef& root_catalog) const;
  // Like LoadCatalog, and checks that `shard` describes the result exactly.
  StatusOr<ListingPtr> LoadShard(const Shard& shard) const;
  StatusOr<ExtentPagePtr> LoadExtentPage(const ExtentPageRef& page) const;

  // Returns the child `name`; null if it is absent or `directory` is no directory.
  StatusOr<EntryPtr> LookUp(const Entry& directory, std::string_view name) const;
  // Follows no symlink. Returns null if `path` does not exist below `root`.
  StatusOr<EntryPtr> LookUpPath(EntryPtr root, std::span<const std::string> path) const;

  // Calls `visit` for the children of `directory` in name order, from the one at `first_index`,
  // until it returns false. Loads only the shards that it visits.
  Status ListDirectory(const Entry& directory, uint64_t first_index,
                       absl::FunctionRef<bool(const Entry&)> visit) const;

  // Calls the loader for each uncached shard of `listing` that has a child with an index in
  // [begin_index, end_index), and ignores the results. A loader that returns pending errors then
  // loads them at the same time.
  void RequestShards(const Listing& listing, uint64_t begin_index, uint64_t end_index) const;

  // Returns, whole and in order, the extents of `file` that overlap `length` bytes at `offset`.
  StatusOr<std::vector<FileExtent>> GetExtents(const Entry& file, uint64_t offset,
                                               uint64_t length) const;

  bool IsCached(const ObjectRef& object) const { return cache_->Contains(object); }
  const std::shared_ptr<CatalogCache>& cache() const { return cache_; }
  // If not null, every ListingCursor charges it, so only one thread at a time may use cursors.
  WalkBudget* walk_budget() const { return walk_budget_; }

 private:
  // Returns false once `visit` has.
  StatusOr<bool> VisitListing(const Listing& listing, uint64_t first_index,
                              absl::FunctionRef<bool(const Entry&)> visit) const;

  ObjectLoader loader_;
  std::shared_ptr<CatalogCache> cache_;
  Relocator relocator_;
  WalkBudget* walk_budget_;
  CatalogFallback catalog_fallback_;
};

}  // namespace zenith
