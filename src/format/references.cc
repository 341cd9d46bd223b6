#include "format/references.h"

#include <absl/container/flat_hash_set.h>

#include "format/catalog_codec.h"
#include "format/key_list.h"

namespace zenith {
namespace {

class ReferenceCollector {
 public:
  explicit ReferenceCollector(std::vector<Extent>* extents = nullptr) : extents_(extents) {}

  void AddObject(ObjectKind kind, const ObjectRef& object) {
    if (seen_.emplace(kind, object).second) references_.push_back({kind, object});
  }

  void AddExtents(std::span<const Extent> extents) {
    for (const Extent& extent : extents) {
      if (extent.block) AddObject(ObjectKind::kPack, extent.block->pack);
      if (extent.block && extents_ != nullptr) extents_->push_back(extent);
    }
  }

  void AddListing(const Listing& listing) {
    for (const Shard& shard : listing.shards()) AddObject(ObjectKind::kCatalog, shard.catalog);
    for (const Entry& entry : listing.entries()) {
      if (entry.is_directory()) AddListing(*entry.listing);
      AddExtents(entry.extents);
      for (const ExtentPageRef& page : entry.extent_pages) {
        AddObject(ObjectKind::kExtentPage, page.object);
      }
    }
  }

  std::vector<Reference> TakeReferences() { return std::move(references_); }

 private:
  std::vector<Extent>* const extents_;
  absl::flat_hash_set<std::pair<ObjectKind, ObjectRef>> seen_;
  std::vector<Reference> references_;
};

}  // namespace

std::vector<Reference> ListReferences(const Manifest& manifest) {
  ReferenceCollector collector;
  collector.AddObject(ObjectKind::kKeyList, manifest.key_list);
  collector.AddObject(ObjectKind::kCatalog, manifest.root);
  collector.AddObject(ObjectKind::kCatalog, manifest.revision_index);
  return collector.TakeReferences();
}

std::vector<Reference> ListReferences(const Listing& listing, std::vector<Extent>* extents) {
  ReferenceCollector collector(extents);
  collector.AddListing(listing);
  return collector.TakeReferences();
}

StatusOr<std::vector<Reference>> ListReferences(ObjectKind kind, std::string_view bytes,
                                                std::vector<Extent>* extents) {
  ReferenceCollector collector(extents);
  if (kind == ObjectKind::kCatalog) {
    ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, DecodeCatalog(bytes));
    collector.AddListing(*listing);
  } else if (kind == ObjectKind::kExtentPage) {
    ZENITH_ASSIGN_OR_RETURN(const std::vector<Extent> page, DecodeExtentPage(bytes));
    collector.AddExtents(page);
  } else if (kind == ObjectKind::kKeyList) {
    ZENITH_ASSIGN_OR_RETURN(const KeyList list, DecodeKeyList(bytes));
    if (list.previous) collector.AddObject(ObjectKind::kKeyList, *list.previous);
  }
  return collector.TakeReferences();
}

}  // namespace zenith
