#include "publish/review/draft_store.h"

#include "catalog/purge_list.h"
#include "publish/spool_file.h"
#include "publish/tuning.h"

namespace zenith {

DraftStore::DraftStore(OriginClient& origin)
    : origin_(origin),
      reader_(std::bind_front(&DraftStore::LoadObject, this),
              std::make_shared<CatalogCache>(TreeReader::kDefaultCacheBytes), nullptr, nullptr,
              [this](const ObjectRef& catalog, const Status& error) -> StatusOr<ListingPtr> {
                if (!absl::IsNotFound(error)) return error;
                // A transaction reads the tree from before a purge.
                const TreeReader reader(std::bind_front(&DraftStore::LoadObject, this),
                                        reader_.cache());
                const auto load_copy = [&](const Manifest& manifest) {
                  return LoadRedactedCatalog(reader, manifest, catalog).value_or(nullptr);
                };
                ListingPtr listing = load_copy(origin_.base_manifest());
                if (listing != nullptr) return listing;
                // So does a command that a purge overlaps.
                if (const auto manifest = GetLaterManifest()) listing = load_copy(*manifest);
                if (listing != nullptr) return listing;
                const StatusOr<Manifest> current = origin_.PeekCurrentManifest();
                if (current.ok()) listing = load_copy(*current);
                if (listing == nullptr) return error;
                const MutexLock lock(mutex_);
                later_manifest_ = *current;
                return listing;
              }),
      writer_(std::bind_front(&DraftStore::KeepObject, this)) {}

StatusOr<EntryPtr> DraftStore::LookUpBase(const TreePath& path) const {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader_.LoadRoot(origin_.base_manifest().root));
  return reader_.LookUpPath(std::move(root), path);
}

std::optional<Manifest> DraftStore::GetLaterManifest() {
  const MutexLock lock(mutex_);
  return later_manifest_;
}

Status DraftStore::KeepObject(const ObjectRef& object, std::string bytes) {
  const MutexLock lock(mutex_);
  if (memory_bytes_ + bytes.size() <= publish_tuning::kMaxDraftMemoryBytes) {
    memory_bytes_ += bytes.size();
    memory_objects_.try_emplace(object, std::move(bytes));
    return OkStatus();
  }
  if (spool_ == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(spool_, CreateSpoolFile());
  }
  ZENITH_RETURN_IF_ERROR(spool_->WriteAt(spool_bytes_, bytes));
  spool_offsets_.try_emplace(object, spool_bytes_);
  spool_bytes_ += bytes.size();
  return OkStatus();
}

StatusOr<std::string> DraftStore::LoadObject(const ObjectRef& object) {
  MutexLock lock(mutex_);
  if (const auto found = memory_objects_.find(object); found != memory_objects_.end()) {
    return found->second;
  }
  if (const auto found = spool_offsets_.find(object); found != spool_offsets_.end()) {
    std::string bytes(object.size, '\0');
    ZENITH_RETURN_IF_ERROR(spool_->ReadAt(found->second, bytes).status());
    return bytes;
  }
  lock.unlock();
  const auto is_withdrawn = [&](const Manifest& manifest) {
    return FindRedactedCatalog(*reader_.cache(), manifest, object) != nullptr;
  };
  if (const auto later = GetLaterManifest();
      is_withdrawn(origin_.base_manifest()) || (later && is_withdrawn(*later))) {
    return NotFoundError("a purge has withdrawn catalog {}", object.hash);
  }
  return origin_.GetObject(object);
}

}  // namespace zenith
