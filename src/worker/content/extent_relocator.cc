#include "worker/content/extent_relocator.h"

#include <algorithm>

#include "catalog/purge_list.h"

namespace zenith {
namespace {

// Each pack that is purged, published again and deleted adds a step. Beyond it, the read fails.
constexpr int kMaxUnlistedStepCount = 16;

bool HasFailedLoad(const FileExtent& item, const LoadContext& loads) {
  const auto outcome = item.extent.block ? loads.FindOutcome(*item.extent.block) : std::nullopt;
  return outcome && !outcome->ok();
}

// Returns an extent with the bytes of `extent` outside every purged pack, or nullopt if they are
// purged. It leaves a pack that is no longer listed only for a cached block, or after a failure.
StatusOr<std::optional<Extent>> FindRetainedExtent(const TreeReader& reader,
                                                   const Manifest& manifest, const Extent& extent,
                                                   BlockStore& blocks, const LoadContext& loads) {
  ZENITH_ASSIGN_OR_RETURN(Extent relocated, RelocateExtent(reader, manifest, extent));
  for (int step = 0; step < kMaxUnlistedStepCount; ++step) {
    ZENITH_ASSIGN_OR_RETURN(const Extent moved,
                            RelocateUnlistedExtent(reader, manifest, relocated));
    if (!moved.block || moved == relocated ||
        (!HasFailedLoad({.extent = relocated}, loads) &&
         blocks.Locate(*moved.block) != BlockStore::Location::kLocal)) {
      break;
    }
    ZENITH_ASSIGN_OR_RETURN(const Extent next, RelocateExtent(reader, manifest, moved));
    ZENITH_ASSIGN_OR_RETURN(
        const bool is_next_purged,
        IsPackPurged(reader, manifest, next.block.value_or(BlockRef()).pack.hash));
    if (is_next_purged) break;
    relocated = next;
  }
  const Hash pack = relocated.block.value_or(BlockRef()).pack.hash;
  ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPackPurged(reader, manifest, pack));
  return is_purged ? std::nullopt : std::optional(relocated);
}

}  // namespace

bool ExtentRelocator::IsRefreshPending(LoadContext& loads) {
  const auto refresh = [this]() -> StatusOr<bool> { return source_.refresh().ok(); };
  const auto try_submit = std::bind_front(&ThreadPool::TrySubmit, &refresh_pool_);
  return !loads.HasTransientFailure() && loads.priority() == FetchPriority::kDemand &&
         IsPending(loads.AwaitTask<bool>("a refresh", try_submit, refresh).status());
}

StatusOr<ListingPtr> ExtentRelocator::RelocateCatalog(const TreeReader& reader,
                                                      const ObjectRef& catalog, const Status& error,
                                                      LoadContext& loads) {
  std::shared_ptr<const VerifiedManifest> verified = source_.get_manifest();
  // Format 1 has no attributes.
  if (verified == nullptr || verified->manifest.format_version < 2) return error;
  if (absl::IsNotFound(error) && IsRefreshPending(loads)) return MakePendingError();
  verified = source_.get_manifest();
  const TreeReader cache_reader = source_.make_cache_reader(loads);
  StatusOr<ListingPtr> listing = LoadRedactedCatalog(
      loads.HasTransientFailure() ? cache_reader : reader, verified->manifest, catalog);
  if (!listing.ok() && !IsPending(listing.status())) {
    // An adoption fetches the purge list, but not the revision index that names the copy.
    for (const auto& earlier : source_.list_purge_manifests()) {
      listing = ReuseRedactedCatalog(cache_reader, verified->manifest, earlier->manifest, catalog);
      if (!listing.ok() || *listing != nullptr) break;
    }
  }
  return IsPending(listing.status()) || listing.value_or(nullptr) != nullptr ? listing : error;
}

ListingPtr ExtentRelocator::FindRelocatedCatalog(CatalogCache& cache,
                                                 const ObjectRef& catalog) const {
  const std::shared_ptr<const VerifiedManifest> verified = source_.get_manifest();
  return verified != nullptr ? FindRedactedCatalog(cache, verified->manifest, catalog) : nullptr;
}

Status ExtentRelocator::RelocateExtents(const TreeReader& reader,
                                        const TreeReader& prefetching_reader,
                                        std::span<FileExtent> extents, LoadContext& loads) {
  const auto has_failed = [&](const FileExtent& item) { return HasFailedLoad(item, loads); };
  if (std::ranges::any_of(extents, has_failed) && IsRefreshPending(loads))
    return MakePendingError();
  const std::shared_ptr<const VerifiedManifest> verified = source_.get_manifest();
  const Manifest& manifest = verified->manifest;
  if (manifest.purge_revision == 0) return OkStatus();
  const bool is_outage = loads.HasTransientFailure() || !source_.is_online();
  const uint64_t list_id = manifest.purge_list.hash.GetPrefix();
  for (FileExtent& item : extents) {
    const std::optional<BlockRef>& block = item.extent.block;
    if (!block || (blocks_.Locate(*block) == BlockStore::Location::kLocal && !has_failed(item)))
      continue;
    if (is_outage) {
      StatusOr<Extent> cached = FindCachedRelocation(item.extent, loads);
      if (!absl::IsNotFound(cached.status())) {
        ZENITH_ASSIGN_OR_RETURN(item.extent, std::move(cached));
        continue;
      }
    }
    const bool waits_for_list = unavailable_list_id_ != list_id || has_failed(item);
    const StatusOr<std::optional<Extent>> retained = FindRetainedExtent(
        waits_for_list ? reader : prefetching_reader, manifest, item.extent, blocks_, loads);
    if (waits_for_list && IsPending(retained.status())) return retained.status();
    if (!retained.ok()) {
      unavailable_list_id_ = list_id;
    } else if (retained->has_value()) {
      item.extent = retained->value_or(item.extent);
      // A purge that this worker has not adopted may have deleted the replacement too.
      if (has_failed(item) && IsRefreshPending(loads)) return MakePendingError();
    } else {
      return DataLossError(
          "its content was purged; restart the job, or a mount that follows a tag, to get a tree "
          "without this file");
    }
  }
  return OkStatus();
}

bool ExtentRelocator::MayBePurged(const TreeReader& reader, const Hash& pack) const {
  const std::shared_ptr<const VerifiedManifest> verified = source_.get_manifest();
  return verified != nullptr && IsPackPurged(reader, verified->manifest, pack).value_or(true);
}

StatusOr<Extent> ExtentRelocator::FindCachedRelocation(const Extent& extent,
                                                       LoadContext& loads) const {
  const TreeReader cache_reader = source_.make_cache_reader(loads);
  for (const auto& verified : source_.list_purge_manifests()) {
    StatusOr<Extent> relocated = RelocateExtent(cache_reader, verified->manifest, extent);
    if (IsPending(relocated.status())) return relocated;
    const std::optional<BlockRef> block = relocated.value_or(Extent()).block;
    if (block && block != extent.block && blocks_.Locate(*block) == BlockStore::Location::kLocal)
      return relocated;
  }
  return NotFoundError("no relocated block is cached");
}

}  // namespace zenith
