#include "format/entry.h"

#include <algorithm>

namespace zenith {
namespace {

uint64_t AddSaturating(uint64_t left, uint64_t right) { return left + std::min(right, ~left); }

std::shared_ptr<const EntryMetadata> ShareMetadata(EntryMetadata metadata) {
  if (!metadata.hard_link && metadata.attributes.empty()) return nullptr;
  return std::make_shared<const EntryMetadata>(std::move(metadata));
}

}  // namespace

const EntryMetadata& Entry::GetMetadata() const {
  static const auto* const kEmpty = new EntryMetadata();
  return metadata != nullptr ? *metadata : *kEmpty;
}

void Entry::SetHardLink(const std::optional<HardLink>& link) {
  metadata = ShareMetadata({link, GetMetadata().attributes});
}

void Entry::SetAttributes(ExtendedAttributes attributes) {
  metadata = ShareMetadata({GetMetadata().hard_link, std::move(attributes)});
}

SubtreeCounts& SubtreeCounts::operator+=(const SubtreeCounts& other) {
  entry_count = AddSaturating(entry_count, other.entry_count);
  byte_count = AddSaturating(byte_count, other.byte_count);
  return *this;
}

bool operator==(const Entry& left, const Entry& right) {
  return left.name == right.name && HaveSameAttributesAndContent(left, right) &&
         left.extents == right.extents && left.extent_pages == right.extent_pages &&
         (!left.is_directory() || left.listing == right.listing || *left.listing == *right.listing);
}

ListingPtr Listing::FromEntries(std::vector<Entry> entries) {
  auto listing = std::make_shared<Listing>();
  listing->name_count_ = entries.size();
  for (const Entry& entry : entries) listing->counts_ += GetSubtreeCounts(entry);
  listing->entries_ = std::move(entries);
  return listing;
}

ListingPtr Listing::FromShards(std::vector<Shard> shards) {
  auto listing = std::make_shared<Listing>();
  for (const Shard& shard : shards) {
    listing->name_count_ = AddSaturating(listing->name_count_, shard.name_count);
    listing->counts_ += shard.counts;
  }
  listing->shards_ = std::move(shards);
  return listing;
}

Entry MakeDirectoryEntry(std::string name, Timestamp mtime) {
  return {.name = std::move(name),
          .type = EntryType::kDirectory,
          .mode = 0755,
          .mtime = mtime,
          .listing = Listing::FromEntries({})};
}

Entry MakeSymlinkEntry(std::string name, std::string target, Timestamp mtime) {
  const uint64_t size = target.size();
  return {.name = std::move(name),
          .type = EntryType::kSymlink,
          .mode = 0777,
          .mtime = mtime,
          .size = size,
          .symlink_target = std::move(target)};
}

std::string_view GetTypeName(const Entry& entry) {
  if (entry.is_directory()) return "directory";
  return entry.is_symlink() ? "symlink" : "file";
}

SubtreeCounts GetSubtreeCounts(const Entry& entry) {
  SubtreeCounts counts{.entry_count = 1, .byte_count = entry.is_file() ? entry.size : 0};
  if (entry.is_directory()) counts += entry.listing->counts();
  return counts;
}

bool HaveSameAttributesAndContent(const Entry& left, const Entry& right) {
  return left.type == right.type && left.mode == right.mode && left.uid == right.uid &&
         left.gid == right.gid && left.mtime == right.mtime && left.size == right.size &&
         left.content_hash == right.content_hash && left.symlink_target == right.symlink_target &&
         (left.metadata == right.metadata || left.GetMetadata() == right.GetMetadata());
}

uint64_t GetRequiredFormatVersion(const Listing& listing) {
  const bool has_metadata = std::ranges::any_of(listing.entries(), [](const Entry& entry) {
    return entry.metadata != nullptr ||
           (entry.is_directory() && GetRequiredFormatVersion(*entry.listing) > 1);
  });
  return has_metadata ? kMetadataFormatVersion : 1;
}

Shard MakeShard(const ObjectRef& catalog, const Listing& listing) {
  Shard shard{.catalog = catalog, .name_count = listing.name_count(), .counts = listing.counts()};
  if (listing.shards().empty()) {
    ZENITH_CHECK(!listing.entries().empty());
    shard.first_name = listing.entries().front().name;
    shard.last_name = listing.entries().back().name;
  } else {
    shard.level = listing.shards().front().level + 1;
    shard.first_name = listing.shards().front().first_name;
    shard.last_name = listing.shards().back().last_name;
  }
  return shard;
}

}  // namespace zenith
