#include "origin/purge/catalog_redactor.h"

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "format/catalog_codec.h"
#include "format/catalog_columns.h"
#include "replication/repository_head.h"

namespace zenith {

ListingPtr RedactListing(const ListingPtr& listing, const std::set<Hash>& content_hashes) {
  std::vector<Entry> entries = listing->entries();
  bool has_changed = false;
  for (Entry& entry : entries) {
    if (entry.is_directory()) {
      const ListingPtr old_listing = entry.listing;
      entry.listing = RedactListing(old_listing, content_hashes);
      has_changed |= entry.listing != old_listing;
    } else if (entry.is_file() && !entry.GetMetadata().attributes.empty() &&
               content_hashes.contains(entry.content_hash)) {
      entry.SetAttributes({});
      has_changed = true;
    }
  }
  return has_changed ? Listing::FromEntries(std::move(entries)) : listing;
}

namespace {

// Returns null unless `object.hash` is a stored catalog of a version that can hold attributes, and
// then sets `object.size`.
StatusOr<ListingPtr> LoadCandidate(ObjectStore& objects, ObjectRef& object) {
  const Hash& hash = object.hash;
  StatusOr<std::string> bytes = objects.ReadRange(hash, 0, kCatalogMagic.size() + 1);
  if (bytes.ok()) {
    if (!bytes->starts_with(kCatalogMagic) || GetCatalogVersion(*bytes) < 2) return nullptr;
    bytes = objects.ReadUnverified(hash);
  }
  if (IsAbsentOrCorrupt(bytes.status())) return nullptr;
  ZENITH_RETURN_IF_ERROR(bytes.status());
  object.size = bytes->size();
  return ComputeHash(*bytes) == hash ? DecodeCatalog(*bytes).value_or(nullptr) : nullptr;
}

}  // namespace

Status CatalogRedactor::RedactCatalogs(std::vector<Hash> hashes,
                                       const std::stop_token& stop_token) {
  std::erase_if(hashes, [&](const Hash& hash) {
    return !examined_objects_.insert(GetHashPrefix(hash)).second;
  });
  Mutex mutex;
  const auto redact_catalog = [&](size_t index) -> Status {
    if (stop_token.stop_requested()) return UnavailableError("the origin is stopping");
    ObjectRef original{.hash = hashes[index]};
    ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, LoadCandidate(objects_, original));
    const ListingPtr redacted = listing ? RedactListing(listing, content_hashes_) : nullptr;
    if (redacted == listing) return OkStatus();
    const MutexLock lock(mutex);
    ZENITH_ASSIGN_OR_RETURN(redacted_catalogs_[hashes[index]],
                            WriteObject(writer_, EncodeCatalog(*redacted)));
    original_catalogs_.insert(original);
    return OkStatus();
  };
  return RunInParallel(hashes.size(), GetCoreCount(), redact_catalog);
}

}  // namespace zenith
