#include "catalog/listing_builder.h"

#include <algorithm>

#include "catalog/tuning.h"
#include "format/catalog_codec.h"
#include "format/path.h"

namespace zenith {
namespace {

using namespace catalog_tuning;

constexpr size_t kMaxExtentPages = 16384;

uint64_t GetWeight(const Shard& shard) {
  return kReferenceWeight + (shard.first_name.size() + shard.last_name.size()) / 2;
}

uint64_t GetWeight(const Entry& entry) {
  uint64_t weight = kEntryWeight + (entry.name.size() + entry.symlink_target.size()) / 2 +
                    entry.extent_pages.size() * kReferenceWeight;
  if (const EntryMetadata* metadata = entry.metadata.get()) {
    weight += CountAttributeBytes(metadata->attributes) + (metadata->hard_link ? kLinkWeight : 0);
  }
  for (const Extent& extent : entry.extents) {
    const bool owns_block = extent.block && extent.length >= extent.block->content_size / 2;
    weight += owns_block ? kReferenceWeight : kExtentWeight;
  }
  if (!entry.is_directory()) return weight;
  for (const Shard& shard : entry.listing->shards()) weight += GetWeight(shard);
  for (const Entry& child : entry.listing->entries()) weight += GetWeight(child);
  return weight;
}

// Decides whether a catalog ends after the item `name`. An item's chance follows its weight.
bool IsBoundary(std::string_view name, uint32_t level, uint64_t item_weight,
                uint64_t total_weight) {
  if (total_weight < kMinCatalogWeight) return false;
  return total_weight >= kMaxCatalogWeight ||
         MixBits(ComputeHash(name).GetPrefix() + level) % kMeanBoundarySpacing < item_weight;
}

// Decodes what it has encoded, so that no invalid entry can yield an unreadable or different tree.
StatusOr<Shard> WriteCatalog(const ObjectWriter& writer, const Listing& listing) {
  std::string bytes = EncodeCatalog(listing);
  const StatusOr<ListingPtr> decoded = DecodeCatalog(bytes);
  if (!decoded.ok() || **decoded != listing) {
    const Shard shard = MakeShard({}, listing);
    return InvalidArgumentError(
        "cannot store the entries from {} to {}: {}", Quote(shard.first_name),
        Quote(shard.last_name),
        decoded.ok() ? "inconsistent fields" : GetMessage(decoded.status()));
  }
  ZENITH_ASSIGN_OR_RETURN(const ObjectRef catalog, WriteObject(writer, std::move(bytes)));
  return MakeShard(catalog, listing);
}

// Stores `shards` in catalogs, and returns the shards of the next level.
StatusOr<std::vector<Shard>> WriteShardLevel(const ObjectWriter& writer,
                                             const std::vector<Shard>& shards) {
  std::vector<Shard> parents;
  uint64_t weight = 0;
  for (auto first = shards.begin(), shard = first; shard != shards.end(); ++shard) {
    weight += GetWeight(*shard);
    if (shard + 1 == shards.end() ||
        IsBoundary(shard->last_name, shard->level + 1, GetWeight(*shard), weight)) {
      ZENITH_ASSIGN_OR_RETURN(parents.emplace_back(),
                              WriteCatalog(writer, *Listing::FromShards({first, shard + 1})));
      first = shard + 1;
      weight = 0;
    }
  }
  return parents;
}

StatusOr<ListingPtr> WriteShardLevels(const ObjectWriter& writer, std::vector<Shard> shards) {
  while (shards.size() > kMaxInlineShards) {
    ZENITH_ASSIGN_OR_RETURN(shards, WriteShardLevel(writer, shards));
  }
  return Listing::FromShards(std::move(shards));
}

// Returns `listing` as a ListingBuilder would have cut it.
StatusOr<ListingPtr> RebuildListing(const ObjectWriter& writer, const Listing& listing) {
  if (!listing.shards().empty()) return WriteShardLevels(writer, listing.shards());
  ListingBuilder builder(writer);
  for (const Entry& entry : listing.entries()) ZENITH_RETURN_IF_ERROR(builder.AddEntry(entry));
  return builder.Finish();
}

Status MoveExtentsToPages(const ObjectWriter& writer, Entry& file) {
  if (file.extents.size() <= kMaxInlineExtents) return OkStatus();
  if (file.extents.size() > kExtentsPerPage * kMaxExtentPages) {
    return InvalidArgumentError("file {} has {} extents; the limit is {}", Quote(file.name),
                                file.extents.size(), kExtentsPerPage * kMaxExtentPages);
  }
  const std::vector<Extent> extents = std::exchange(file.extents, {});
  for (size_t first = 0; first < extents.size(); first += kExtentsPerPage) {
    const auto page =
        std::span(extents).subspan(first, std::min(kExtentsPerPage, extents.size() - first));
    std::string bytes = EncodeExtentPage(page);
    if (!std::ranges::equal(DecodeExtentPage(bytes).value_or(std::vector<Extent>()), page)) {
      return InvalidArgumentError("file {} has invalid extents", Quote(file.name));
    }
    ZENITH_ASSIGN_OR_RETURN(const ObjectRef object, WriteObject(writer, std::move(bytes)));
    file.extent_pages.push_back({object, GetTotalLength(page)});
  }
  return OkStatus();
}

}  // namespace

Status ListingBuilder::AddEntry(Entry entry) {
  if (!IsValidName(entry.name)) return InvalidArgumentError("invalid name {}", Quote(entry.name));
  if (!IsEmpty()) {
    const std::string& last_name =
        IsAtBoundary() ? leaves_.back().last_name : pending_entries_.back().name;
    if (entry.name <= last_name) {
      return InvalidArgumentError("name {} does not sort after {}", Quote(entry.name),
                                  Quote(last_name));
    }
  }
  ZENITH_RETURN_IF_ERROR(MoveExtentsToPages(writer_, entry));
  uint64_t weight = GetWeight(entry);
  // A publisher's catalog may inline so much that its parent would have no room for other names.
  if (entry.is_directory() && weight >= kMinCatalogWeight) {
    ZENITH_ASSIGN_OR_RETURN(entry.listing, RebuildListing(writer_, *entry.listing));
    weight = GetWeight(entry);
  }
  pending_weight_ += weight;
  const bool is_boundary = IsBoundary(entry.name, 0, weight, pending_weight_);
  pending_entries_.push_back(std::move(entry));
  return is_boundary ? WritePendingEntries() : OkStatus();
}

void ListingBuilder::AddLeaf(const Shard& leaf) {
  ZENITH_CHECK(IsAtBoundary() && leaf.level == 0);
  leaves_.push_back(leaf);
}

StatusOr<ListingPtr> ListingBuilder::Finish() {
  if (leaves_.empty() && pending_weight_ < kMinCatalogWeight) {
    return Listing::FromEntries(std::move(pending_entries_));
  }
  if (!IsAtBoundary()) ZENITH_RETURN_IF_ERROR(WritePendingEntries());
  return WriteShardLevels(writer_, std::move(leaves_));
}

Status ListingBuilder::WritePendingEntries() {
  const ListingPtr listing = Listing::FromEntries(std::exchange(pending_entries_, {}));
  pending_weight_ = 0;
  ZENITH_ASSIGN_OR_RETURN(Shard leaf, WriteCatalog(writer_, *listing));
  leaves_.push_back(std::move(leaf));
  return OkStatus();
}

StatusOr<ObjectRef> WriteRootCatalog(const ObjectWriter& writer, Entry root) {
  ZENITH_RETURN_IF_ERROR(MoveExtentsToPages(writer, root));
  root.name = kRootEntryName;
  ZENITH_ASSIGN_OR_RETURN(const Shard shard,
                          WriteCatalog(writer, *Listing::FromEntries({std::move(root)})));
  return shard.catalog;
}

}  // namespace zenith
