#include "worker/content/extent_relocator.h"

#include <algorithm>

#include "catalog/purge_list.h"

namespace zenith {

Status ExtentRelocator::RelocateExtents(const TreeReader& reader, std::span<FileExtent> extents,
                                        LoadContext& loads) {
  const auto has_failed = [&](const FileExtent& item) {
    const auto outcome = item.extent.block ? loads.FindOutcome(*item.extent.block) : std::nullopt;
    return outcome && !outcome->ok();
  };
  if (std::ranges::any_of(extents, has_failed)) {
    has_failed_load_ = true;
    // The servers may have deleted the pack before this worker has adopted the purge.
    const auto refresh = [this]() -> StatusOr<bool> { return source_.refresh().ok(); };
    const auto try_submit = std::bind_front(&ThreadPool::TrySubmit, &refresh_pool_);
    if (!loads.HasTransientFailure() && loads.priority() == FetchPriority::kDemand &&
        IsPending(loads.AwaitTask<bool>("a refresh", try_submit, refresh).status())) {
      return MakePendingError();
    }
  }
  const std::shared_ptr<const VerifiedManifest> verified = source_.get_manifest();
  const Manifest& manifest = verified->manifest;
  uint64_t first_revision = kUnknownRevision;
  const bool is_first_read =
      first_purge_revision_.compare_exchange_strong(first_revision, manifest.purge_revision);
  const bool has_adopted_purge = !is_first_read && first_revision != manifest.purge_revision;
  if (manifest.purge_revision == 0) return OkStatus();
  const bool needs_purge_list = has_adopted_purge || has_failed_load_;
  const bool is_outage = loads.HasTransientFailure() || !source_.is_online();
  if (!needs_purge_list && !is_outage) return OkStatus();

  for (FileExtent& item : extents) {
    const std::optional<BlockRef>& block = item.extent.block;
    if (!block || (blocks_.Locate(*block) == BlockStore::Location::kLocal && !has_failed(item))) {
      continue;
    }
    StatusOr<Extent> relocated =
        is_outage ? FindCachedRelocation(item.extent, loads) : Status(StatusCode::kNotFound, {});
    if (needs_purge_list && absl::IsNotFound(relocated.status()))
      relocated = RelocateExtent(reader, manifest, item.extent);
    if (IsPending(relocated.status())) return relocated.status();
    if (relocated.ok()) item.extent = *relocated;
  }
  return OkStatus();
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
