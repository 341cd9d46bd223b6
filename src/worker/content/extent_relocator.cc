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
  if (manifest.purge_revision == 0 || !(has_adopted_purge || has_failed_load_)) return OkStatus();

  for (FileExtent& item : extents) {
    const std::optional<BlockRef>& block = item.extent.block;
    if (!block || (blocks_.Locate(*block) == BlockStore::Location::kLocal && !has_failed(item))) {
      continue;
    }
    const StatusOr<Extent> relocated = RelocateExtent(reader, manifest, item.extent);
    if (IsPending(relocated.status())) return relocated.status();
    if (relocated.ok()) item.extent = *relocated;
  }
  return OkStatus();
}

}  // namespace zenith
