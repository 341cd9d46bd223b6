#include "worker/content/catalog_storage.h"

#include <set>

#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kBacklogRetryInterval{10};
constexpr uint64_t kExtentWindowBytes = 256 * kMiB;

Status LoadExtentPages(const TreeReader& reader, const Entry& file) {
  if (file.extent_pages.empty()) return OkStatus();
  for (uint64_t offset = 0; offset < file.size; offset += kExtentWindowBytes) {
    ZENITH_RETURN_IF_ERROR(
        reader.GetExtents(file, offset, std::min(file.size - offset, kExtentWindowBytes)).status());
  }
  return OkStatus();
}

// Appends the shards of `listing`, and of the listings in the same catalog, to `shards`.
Status VisitListing(const TreeReader& reader, const Listing& listing, std::vector<Shard>& shards) {
  shards.insert(shards.end(), listing.shards().begin(), listing.shards().end());
  for (const Entry& entry : listing.entries()) {
    ZENITH_RETURN_IF_ERROR(entry.is_directory() ? VisitListing(reader, *entry.listing, shards)
                                                : LoadExtentPages(reader, entry));
  }
  return OkStatus();
}

}  // namespace

TreeReader MakeStoringReader(CatalogStore& catalogs, BlockStore& blocks,
                             std::function<bool()> is_cancelled) {
  const auto load_object = [&catalogs, &blocks, is_cancelled = std::move(is_cancelled)](
                               const ObjectRef& object) -> StatusOr<std::string> {
    bool is_stored = false;
    const auto try_store = [&](LoadContext& loads) -> Status {
      ZENITH_ASSIGN_OR_RETURN(is_stored,
                              blocks.TryStoreBlocks({{MakeWholeObjectBlock(object)}}, loads));
      return OkStatus();
    };
    while (!is_cancelled()) {
      ZENITH_RETURN_IF_ERROR(RunSynchronously(FetchPriority::kDemand, try_store));
      if (is_stored) return catalogs.WaitForObject(object);
      std::this_thread::sleep_for(kBacklogRetryInterval);
    }
    return CancelledError("the request to store catalog {} was cancelled", object.hash);
  };
  // A hit in the mount's CatalogCache would skip `load_object`.
  return TreeReader(load_object,
                    std::make_shared<CatalogCache>(GetShareBytes(kCatalogMemory) / 16));
}

Status LoadCatalogs(const TreeReader& reader, const ObjectRef& root, const TreePath& path,
                    bool is_recursive) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader.LoadRoot(root));
  ZENITH_ASSIGN_OR_RETURN(entry, reader.LookUpPath(entry, path));
  if (entry == nullptr || !is_recursive) return OkStatus();
  if (!entry->is_directory()) return LoadExtentPages(reader, *entry);
  std::vector<Shard> shards;
  std::set<ObjectRef> visited_catalogs;
  ZENITH_RETURN_IF_ERROR(VisitListing(reader, *entry->listing, shards));
  while (!shards.empty()) {
    const Shard shard = std::move(shards.back());
    shards.pop_back();
    if (!visited_catalogs.insert(shard.catalog).second) continue;
    ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, reader.LoadShard(shard));
    ZENITH_RETURN_IF_ERROR(VisitListing(reader, *listing, shards));
  }
  return OkStatus();
}

}  // namespace zenith
