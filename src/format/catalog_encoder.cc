// The encoding half of format/catalog_codec.h.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

#include "format/catalog_codec.h"
#include "format/catalog_columns.h"

namespace zenith {
namespace {

class CatalogEncoder {
 public:
  explicit CatalogEncoder(uint64_t version = 1) { columns_.version = version; }

  void WriteListing(const Listing& listing) {
    const bool has_shards = !listing.shards().empty();
    columns_.structure.WriteVarint(2 * (listing.entries().size() + listing.shards().size()) +
                                   has_shards);
    if (has_shards) columns_.structure.WriteVarint(listing.shards().front().level);
    for (const Shard& shard : listing.shards()) WriteShard(shard);
    for (const Entry& entry : listing.entries()) WriteEntry(entry);
  }

  void WriteExtentPage(std::span<const Extent> extents) {
    const uint64_t length = GetTotalLength(extents);
    columns_.sizes.WriteVarint(length);
    WriteExtents(extents, length);
  }

  std::string Finish(std::string_view magic) { return EncodeColumns(magic, columns_); }

 private:
  // A pack or block that the object has defined, and where its last use ended.
  struct Definition {
    uint64_t index = 0;
    int64_t end_offset = 0;
  };

  void WriteText(std::string_view text) {
    columns_.text.WriteBytes(text);
    columns_.text.WriteVarint(0);
  }

  void WriteObjectRef(const ObjectRef& object) {
    columns_.hashes.WriteHash(object.hash);
    columns_.blocks.WriteVarint(object.size);
  }

  void WriteShard(const Shard& shard) {
    WriteObjectRef(shard.catalog);
    WriteText(shard.first_name);
    WriteText(shard.last_name);
    columns_.sizes.WriteVarint(shard.name_count);
    columns_.sizes.WriteVarint(shard.counts.entry_count);
    columns_.sizes.WriteVarint(shard.counts.byte_count);
  }

  void WriteEntry(const Entry& entry) {
    const uint64_t kind =
        entry.extent_pages.empty() ? static_cast<uint64_t>(entry.type) : kStoredPagedFile;
    WriteText(entry.name);
    columns_.structure.WriteVarint(4 * uint64_t{entry.mode} + kind);
    columns_.structure.WriteVarint(entry.uid);
    columns_.structure.WriteVarint(entry.gid);
    columns_.times.WriteSignedVarint(static_cast<int64_t>(
        static_cast<uint64_t>(entry.mtime.seconds) - static_cast<uint64_t>(last_mtime_.seconds)));
    columns_.times.WriteSignedVarint(int64_t{entry.mtime.nanoseconds} - last_mtime_.nanoseconds);
    last_mtime_ = entry.mtime;
    if (columns_.version >= kMetadataFormatVersion) WriteMetadata(entry.GetMetadata());
    if (entry.is_directory()) return WriteListing(*entry.listing);
    if (entry.is_symlink()) return WriteText(entry.symlink_target);
    columns_.sizes.WriteVarint(entry.size);
    columns_.hashes.WriteHash(entry.content_hash);
    WriteExtents(entry.extents, entry.size);
    for (const ExtentPageRef& page : entry.extent_pages) {
      WriteObjectRef(page.object);
      columns_.sizes.WriteVarint(page.length);
    }
  }

  void WriteMetadata(const EntryMetadata& metadata) {
    columns_.structure.WriteVarint((metadata.hard_link ? kHasHardLink : uint64_t{0}) |
                                   (metadata.attributes.empty() ? uint64_t{0} : kHasAttributes));
    if (const std::optional<HardLink>& link = metadata.hard_link) {
      columns_.structure.WriteVarint(link->anchor_distance);
      columns_.structure.WriteVarint(link->name_count);
      columns_.sizes.WriteVarint(link->id);
    }
    if (!metadata.attributes.empty()) columns_.structure.WriteVarint(metadata.attributes.size());
    for (const auto& [name, value] : metadata.attributes) {
      WriteText(name);
      columns_.sizes.WriteVarint(value.size());
      columns_.text.WriteBytes(value);
    }
  }

  void WriteExtents(std::span<const Extent> extents, uint64_t remaining_length) {
    for (const Extent& extent : extents) {
      uint64_t max_length = remaining_length;
      if (extent.block) {
        int64_t& end_offset = WriteBlockSelector(*extent.block).end_offset;
        columns_.extents.WriteSignedVarint(extent.block_offset - end_offset);
        end_offset = static_cast<uint32_t>(extent.block_offset + extent.length);
        max_length =
            std::min<uint64_t>(max_length, extent.block->content_size - extent.block_offset);
      } else {
        columns_.extents.WriteVarint(kZeros);
      }
      columns_.extents.WriteVarint(extent.length == max_length ? 0 : extent.length);
      remaining_length -= extent.length;
    }
  }

  Definition& WriteBlockSelector(const BlockRef& block) {
    const auto [found, is_new] =
        blocks_.try_emplace(std::tuple(block.hash, block.pack, block.pack_offset, block.stored_size,
                                       block.content_size),
                            Definition{blocks_.size()});
    const uint64_t index = found->second.index;
    if (is_new) {
      columns_.extents.WriteVarint(kNewBlock);
      WriteBlockDefinition(block);
    } else {
      columns_.extents.WriteVarint(index == last_block_index_ ? kPreviousBlock
                                                              : kFirstEarlierBlock + index);
    }
    last_block_index_ = index;
    return found->second;
  }

  void WriteBlockDefinition(const BlockRef& block) {
    const auto [found, is_new] = packs_.try_emplace(block.pack, Definition{packs_.size()});
    Definition& pack = found->second;
    columns_.extents.WriteVarint(is_new ? 0 : packs_.size() - pack.index);
    if (is_new) WriteObjectRef(block.pack);
    columns_.extents.WriteSignedVarint(block.pack_offset - pack.end_offset);
    pack.end_offset = int64_t{block.pack_offset} + block.stored_size;
    columns_.blocks.WriteVarint(block.stored_size);
    columns_.blocks.WriteVarint(block.content_size);
    columns_.hashes.WriteHash(block.hash);
  }

  ColumnWriters columns_;
  Timestamp last_mtime_;
  absl::flat_hash_map<ObjectRef, Definition> packs_;
  absl::flat_hash_map<std::tuple<Hash, ObjectRef, uint32_t, uint32_t, uint32_t>, Definition>
      blocks_;
  uint64_t last_block_index_ = 0;
};

}  // namespace

std::string EncodeCatalog(const Listing& listing) {
  CatalogEncoder encoder(GetRequiredFormatVersion(listing));
  encoder.WriteListing(listing);
  return encoder.Finish(kCatalogMagic);
}

std::string EncodeExtentPage(std::span<const Extent> extents) {
  CatalogEncoder encoder;
  encoder.WriteExtentPage(extents);
  return encoder.Finish(kExtentPageMagic);
}

uint64_t GetTotalLength(std::span<const Extent> extents) {
  uint64_t length = 0;
  for (const Extent& extent : extents) length += extent.length;
  return length;
}

}  // namespace zenith
