#include "catalog/tree_reader.h"

#include <algorithm>

#include "catalog/listing_cursor.h"
#include "format/catalog_codec.h"

namespace zenith {
namespace {

uint64_t EstimateMemoryBytes(const Listing& listing) {
  constexpr uint64_t kAllocationOverheadBytes = 16;
  uint64_t bytes = sizeof(Listing) + 2 * kAllocationOverheadBytes;
  for (const Shard& shard : listing.shards()) {
    bytes += sizeof(Shard) + shard.first_name.size() + shard.last_name.size();
  }
  for (const Entry& entry : listing.entries()) {
    bytes += sizeof(Entry) + 2 * kAllocationOverheadBytes + entry.name.size() +
             entry.symlink_target.size() + entry.extents.capacity() * sizeof(Extent) +
             entry.extent_pages.capacity() * sizeof(ExtentPageRef);
    if (entry.metadata != nullptr) {
      const ExtendedAttributes& attributes = entry.metadata->attributes;
      bytes +=
          CountAttributeBytes(attributes) + (attributes.size() + 1) * 2 * sizeof(EntryMetadata);
    }
    if (entry.is_directory()) bytes += EstimateMemoryBytes(*entry.listing);
  }
  return bytes;
}

// Returns null unless the cache holds `object` decoded as a `Pointer`.
template <typename Pointer>
Pointer FindDecoded(CatalogCache& cache, const ObjectRef& object) {
  auto cached = cache.Find(object);
  Pointer* pointer = cached ? std::get_if<Pointer>(&*cached) : nullptr;
  return pointer == nullptr ? nullptr : std::move(*pointer);
}

// Appends those of `extents`, which start at file offset `position`, that overlap [begin, end).
void AppendOverlapping(std::span<const Extent> extents, uint64_t position, uint64_t begin,
                       uint64_t end, std::vector<FileExtent>& output) {
  for (const Extent& extent : extents) {
    if (position >= end) return;
    if (position + extent.length > begin) output.push_back({position, extent});
    position += extent.length;
  }
}

}  // namespace

StatusOr<ListingPtr> TreeReader::LoadCatalog(const ObjectRef& catalog) const {
  if (auto cached = FindDecoded<ListingPtr>(*cache_, catalog)) return cached;
  const StatusOr<std::string> bytes = LoadVerifiedObject(loader_, catalog);
  // The fallback's listing is not that of `catalog`, so other readers of the cache must not get it.
  if (!bytes.ok())
    return catalog_fallback_ ? catalog_fallback_(catalog, bytes.status()) : bytes.status();
  StatusOr<ListingPtr> listing = DecodeCatalog(*bytes);
  if (!listing.ok()) return AddContext(listing.status(), GetObjectPath(catalog.hash));
  cache_->Insert(catalog, *listing, EstimateMemoryBytes(**listing));
  return listing;
}

StatusOr<EntryPtr> TreeReader::LoadRoot(const ObjectRef& root_catalog) const {
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, LoadCatalog(root_catalog));
  return GetRootEntry(listing);
}

StatusOr<ListingPtr> TreeReader::LoadShard(const Shard& shard) const {
  ZENITH_ASSIGN_OR_RETURN(ListingPtr listing, LoadCatalog(shard.catalog));
  if (MakeShard(shard.catalog, *listing) != shard) {
    return DataLossError("catalog {} does not match the names, level or counts of its shard",
                         shard.catalog.hash);
  }
  return listing;
}

StatusOr<ExtentPagePtr> TreeReader::LoadExtentPage(const ExtentPageRef& page) const {
  auto extents = FindDecoded<ExtentPagePtr>(*cache_, page.object);
  if (extents == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, LoadVerifiedObject(loader_, page.object));
    StatusOr<std::vector<Extent>> decoded = DecodeExtentPage(bytes);
    if (!decoded.ok()) return AddContext(decoded.status(), GetObjectPath(page.object.hash));
    extents = std::make_shared<const std::vector<Extent>>(*std::move(decoded));
    cache_->Insert(page.object, extents, extents->capacity() * sizeof(Extent));
  }
  if (GetTotalLength(*extents) != page.length) {
    return DataLossError("extent page {} does not cover {} bytes", page.object.hash, page.length);
  }
  return extents;
}

StatusOr<EntryPtr> TreeReader::LookUp(const Entry& directory, std::string_view name) const {
  if (!directory.is_directory()) return nullptr;
  ListingPtr listing = directory.listing;
  while (!listing->shards().empty()) {
    const Shard* shard = FindShard(*listing, name);
    if (shard == nullptr) return nullptr;
    ZENITH_ASSIGN_OR_RETURN(listing, LoadShard(*shard));
  }
  const auto entry = std::ranges::lower_bound(listing->entries(), name, {}, &Entry::name);
  if (entry == listing->entries().end() || entry->name != name) return nullptr;
  return EntryPtr(listing, &*entry);
}

StatusOr<EntryPtr> TreeReader::LookUpPath(EntryPtr root, std::span<const std::string> path) const {
  EntryPtr entry = std::move(root);
  for (const std::string& name : path) {
    if (entry == nullptr) break;
    ZENITH_ASSIGN_OR_RETURN(entry, LookUp(*entry, name));
  }
  return entry;
}

Status TreeReader::ListDirectory(const Entry& directory, uint64_t first_index,
                                 absl::FunctionRef<bool(const Entry&)> visit) const {
  if (!directory.is_directory()) {
    return FailedPreconditionError("{} is not a directory", Quote(directory.name));
  }
  return VisitListing(*directory.listing, first_index, visit).status();
}

StatusOr<bool> TreeReader::VisitListing(const Listing& listing, uint64_t first_index,
                                        absl::FunctionRef<bool(const Entry&)> visit) const {
  for (uint64_t i = first_index; i < listing.entries().size(); ++i) {
    if (!visit(listing.entries()[i])) return false;
  }
  for (const Shard& shard : listing.shards()) {
    if (first_index < shard.name_count) {
      ZENITH_ASSIGN_OR_RETURN(const ListingPtr child, LoadShard(shard));
      ZENITH_ASSIGN_OR_RETURN(const bool continues, VisitListing(*child, first_index, visit));
      if (!continues) return false;
    }
    first_index -= std::min(first_index, shard.name_count);
  }
  return true;
}

void TreeReader::RequestShards(const Listing& listing, uint64_t begin_index,
                               uint64_t end_index) const {
  for (const Shard& shard : listing.shards()) {
    if (end_index == 0) return;
    if (begin_index < shard.name_count) {
      if (shard.level == 0) {
        if (!IsCached(shard.catalog)) loader_(shard.catalog).IgnoreError();
      } else if (const StatusOr<ListingPtr> child = LoadShard(shard); child.ok()) {
        RequestShards(**child, begin_index, end_index);
      }
    }
    begin_index -= std::min(begin_index, shard.name_count);
    end_index -= std::min(end_index, shard.name_count);
  }
}

StatusOr<std::vector<FileExtent>> TreeReader::GetExtents(const Entry& file, uint64_t offset,
                                                         uint64_t length) const {
  std::vector<FileExtent> extents;
  if (offset >= file.size || length == 0) return extents;
  const uint64_t end = offset + std::min(length, file.size - offset);
  AppendOverlapping(file.extents, 0, offset, end, extents);
  uint64_t position = 0;
  for (const ExtentPageRef& page : file.extent_pages) {
    if (position >= end) break;
    if (position + page.length > offset) {
      ZENITH_ASSIGN_OR_RETURN(const ExtentPagePtr page_extents, LoadExtentPage(page));
      AppendOverlapping(*page_extents, position, offset, end, extents);
    }
    position += page.length;
  }
  if (relocator_) ZENITH_RETURN_IF_ERROR(relocator_(*this, extents));
  return extents;
}

}  // namespace zenith
