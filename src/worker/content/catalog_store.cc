#include "worker/content/catalog_store.h"

#include <algorithm>

#include "catalog/purge_list.h"

namespace zenith {
namespace {

StatusOr<std::string> CopyBytes(const StatusOr<SharedBytes>& bytes) {
  if (!bytes.ok()) return bytes.status();
  return std::string(bytes->view);
}

}  // namespace

CatalogStore::CatalogStore(BlockStore& blocks, std::shared_ptr<CatalogCache> cache,
                           ThreadPool& pool, ExtentRelocator* relocator, const ExportReader* store)
    : blocks_(blocks),
      cache_(std::move(cache)),
      pool_(pool),
      relocator_(relocator),
      store_(store),
      blocking_reader_([this](const ObjectRef& object) { return WaitForObject(object); }, cache_,
                       nullptr, nullptr,
                       [this](const ObjectRef& catalog, const Status& error) {
                         StatusOr<ListingPtr> listing = error;
                         if (!absl::IsNotFound(error)) return listing;
                         RunSynchronously(FetchPriority::kDemand, [&](LoadContext& loads) {
                           listing = RelocateCatalog(catalog, error, loads);
                           return listing.status();
                         }).IgnoreError();
                         return listing;
                       }),
      local_reader_(
          [this](const ObjectRef& object) -> StatusOr<std::string> {
            if (blocks_.Locate(MakeWholeObjectBlock(object)) != BlockStore::Location::kLocal) {
              return UnavailableError("catalog {} is not cached", object.hash);
            }
            return WaitForObject(object);
          },
          cache_, nullptr, nullptr, std::bind_front(&CatalogStore::FindRelocatedCatalog, this)),
      memory_reader_(
          [this](const ObjectRef& object) -> StatusOr<std::string> {
            const auto bytes = blocks_.FindInMemory(MakeWholeObjectBlock(object));
            if (!bytes) return UnavailableError("catalog {} is not in memory", object.hash);
            return CopyBytes(*bytes);
          },
          cache_, nullptr, nullptr, std::bind_front(&CatalogStore::FindRelocatedCatalog, this)),
      prefetching_reader_(
          [this](const ObjectRef& object) -> StatusOr<std::string> {
            if (const auto bytes = blocks_.FindInMemory(MakeWholeObjectBlock(object)))
              return CopyBytes(*bytes);
            ZENITH_RETURN_IF_ERROR(CheckNotRelocated(object));
            StartLoad(object, FetchPriority::kSpeculative);
            return MakePendingError();
          },
          cache_, nullptr, nullptr, std::bind_front(&CatalogStore::FindRelocatedCatalog, this)) {}

StatusOr<SharedBytes> CatalogStore::LoadObject(const ObjectRef& object, LoadContext& loads) {
  const BlockRef block = MakeWholeObjectBlock(object);
  if (auto outcome = loads.FindOutcome(block)) return *std::move(outcome);
  if (auto bytes = blocks_.FindInMemory(block)) return *std::move(bytes);
  ZENITH_RETURN_IF_ERROR(CheckNotRelocated(object));
  blocks_.Load({block}, loads);
  return MakePendingError();
}

StatusOr<std::string> CatalogStore::WaitForObject(const ObjectRef& object, FetchPriority priority) {
  StatusOr<SharedBytes> bytes;
  RunSynchronously(priority, [&](LoadContext& loads) {
    bytes = LoadObject(object, loads);
    return bytes.status();
  }).IgnoreError();
  return CopyBytes(bytes);
}

void CatalogStore::StartLoad(const ObjectRef& object, FetchPriority priority) {
  blocks_.Load({{MakeWholeObjectBlock(object)}}, priority, nullptr);
}

bool CatalogStore::HasCachedContent(const Entry& entry) const {
  const auto is_cached = [this](const std::optional<BlockRef>& block) {
    return block && blocks_.Locate(*block) == BlockStore::Location::kLocal;
  };
  return std::ranges::any_of(entry.extents, is_cached, &Extent::block) ||
         std::ranges::any_of(entry.extent_pages, [&](const ExtentPageRef& page) {
           return is_cached(MakeWholeObjectBlock(page.object));
         });
}

bool CatalogStore::MayBePurged(const Hash& pack) const {
  return relocator_ != nullptr && relocator_->MayBePurged(prefetching_reader_, pack);
}

StatusOr<ListingPtr> CatalogStore::FindRelocatedCatalog(const ObjectRef& catalog,
                                                        const Status& error) const {
  ListingPtr listing = relocator_ ? relocator_->FindRelocatedCatalog(*cache_, catalog) : nullptr;
  return listing != nullptr ? StatusOr<ListingPtr>(std::move(listing)) : error;
}

Status CatalogStore::CheckNotRelocated(const ObjectRef& object) const {
  if (relocator_ == nullptr || !relocator_->FindRelocatedCatalog(*cache_, object))
    return OkStatus();
  return NotFoundError("a purge has withdrawn catalog {}", object.hash);
}

StatusOr<ListingPtr> CatalogStore::RelocateCatalog(const ObjectRef& catalog, const Status& error,
                                                   LoadContext& loads) {
  if (relocator_ == nullptr || IsPending(error)) return error;
  if (auto listing = FindRelocatedCatalog(catalog, error); listing.ok()) return listing;
  // A purge that this worker has yet to adopt may have deleted it. `error` is never kNotFound then.
  if (const auto outcome = loads.FindOutcome(MakeWholeObjectBlock(catalog));
      outcome && !outcome->ok() && relocator_->IsRefreshPending(loads))
    return MakePendingError();
  const TreeReader reader(
      [this, &loads](const ObjectRef& object) { return CopyBytes(LoadObject(object, loads)); },
      cache_);
  StatusOr<ListingPtr> listing = relocator_->RelocateCatalog(reader, catalog, error, loads);
  const MutexLock lock(mutex_);
  if (listing.ok()) redacted_catalogs_.insert(catalog.hash);
  return listing;
}

Status CatalogStore::LoadPurgeList(const Manifest& manifest) {
  StartLoad(manifest.purge_list, FetchPriority::kSpeculative);
  MutexLock lock(mutex_);
  const std::set<Hash> catalogs = redacted_catalogs_;
  lock.unlock();
  if (catalogs.empty()) return OkStatus();
  return RunSynchronously(FetchPriority::kDemand, [&](LoadContext& loads) {
    const TreeReader reader(
        [&](const ObjectRef& object) { return CopyBytes(LoadObject(object, loads)); }, cache_);
    Status status = ListPurgedContentIds(reader, manifest, 0).status();
    for (const Hash& catalog : catalogs)
      status.Update(IsPackPurged(reader, manifest, catalog).status());
    // A list that the sources have lost must not stop the adoption.
    return IsPending(status) || loads.HasTransientFailure() ? status : OkStatus();
  });
}

// A store keeps purged packs until it is pruned, and may lack the replacements of those that only
// expired revisions use. So only the extents of absent packs are relocated.
Status CatalogStore::CheckStoreExtents(const TreeReader& reader, std::span<FileExtent> extents,
                                       LoadContext& loads) {
  for (FileExtent& item : extents) {
    if (Status status = store_->CheckExtent(item.extent); !status.ok())
      return relocator_->IsRefreshPending(loads) ? MakePendingError() : status;
    if (store_->HasPack(item.extent)) continue;
    ZENITH_RETURN_IF_ERROR(
        relocator_->RelocateExtents(reader, prefetching_reader_, {&item, 1}, loads));
  }
  return OkStatus();
}

TreeReader CatalogStore::MakeReader(LoadContext& loads) {
  return TreeReader(
      [this, &loads](const ObjectRef& object) { return CopyBytes(LoadObject(object, loads)); },
      cache_,
      [this, &loads](const TreeReader& reader, std::span<FileExtent> extents) -> Status {
        if (store_ != nullptr) return CheckStoreExtents(reader, extents, loads);
        return relocator_ ? relocator_->RelocateExtents(reader, prefetching_reader_, extents, loads)
                          : OkStatus();
      },
      /*walk_budget=*/nullptr,
      [this, &loads](const ObjectRef& catalog, const Status& error) -> StatusOr<ListingPtr> {
        return RelocateCatalog(catalog, error, loads);
      });
}

TreeReader CatalogStore::MakeCacheReader(LoadContext& loads) {
  const auto load = [this, &loads](const ObjectRef& object) -> StatusOr<std::string> {
    if (blocks_.Locate(MakeWholeObjectBlock(object)) != BlockStore::Location::kLocal)
      return UnavailableError("catalog {} is not cached", object.hash);
    return CopyBytes(LoadObject(object, loads));
  };
  return TreeReader(load, cache_, nullptr, nullptr,
                    std::bind_front(&CatalogStore::FindRelocatedCatalog, this));
}

void CatalogStore::RunOperation(FetchPriority priority,
                                std::function<Status(const TreeReader&, LoadContext&)> attempt,
                                std::function<void(const Status&)> on_done) {
  const auto run_attempt = [this, attempt = std::move(attempt)](LoadContext& loads) {
    return attempt(MakeReader(loads), loads);
  };
  RunAsynchronously(priority, pool_, run_attempt, std::move(on_done));
}

}  // namespace zenith
