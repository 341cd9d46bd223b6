// The decoding half of format/catalog_codec.h.
#include <algorithm>

#include "format/catalog_codec.h"
#include "format/catalog_columns.h"
#include "format/path.h"

namespace zenith {
namespace {

// Entries, attributes, shards, extents and page references in one object. Bounds its decoded size.
constexpr uint64_t kMaxItemCount = 65536;
constexpr int kMaxInlineDepth = 1024;
constexpr int64_t kMaxNanoseconds = 999'999'999;

// After the first error every column is marked as failed, so all loops end and later reads are 0.
class CatalogDecoder {
 public:
  explicit CatalogDecoder(const ColumnReaders& columns) : columns_(columns) {}

  ListingPtr ReadListing(int depth) {
    const uint64_t header = columns_.structure.ReadVarint();
    const uint64_t count = header / 2;
    Require(depth <= kMaxInlineDepth, "listings are nested too deeply");
    Require(count > 0 || (header == 0 && depth > 0), "a listing is empty");
    if (!ReserveItems(count)) return Listing::FromEntries({});
    return header % 2 == 1 ? ReadShards(count) : ReadEntries(count, depth);
  }

  std::vector<Extent> ReadExtentPage() {
    const uint64_t length = columns_.sizes.ReadVarint(kMaxFileBytes);
    Require(length > 0, "an extent page is empty");
    Require(columns_.version == 1, "an extent page has only version 1");
    return ReadExtents(length);
  }

  Status Finish() {
    for (const ByteReader* column : columns_.GetAll()) {
      Require(column->IsFullyConsumed(), "a column is truncated, too long or out of range");
    }
    return error_ == nullptr ? OkStatus() : DataLossError("{}", error_);
  }

 private:
  template <typename Ref>
  struct Definition {
    Ref ref;
    uint64_t end_offset = 0;  // Where its last use ended.
  };

  bool Require(bool condition, const char* error) {
    if (!condition && error_ == nullptr) {
      error_ = error;
      for (ByteReader* column : columns_.GetAll()) column->Fail();
    }
    return error_ == nullptr;
  }

  bool ReserveItems(uint64_t count) {
    if (!Require(count <= kMaxItemCount - item_count_, "too many items")) return false;
    item_count_ += count;
    return true;
  }

  // Returns `base` plus a signed difference, which must give a value of at most `max_value`.
  uint32_t ReadDifference(ByteReader& column, uint64_t base, uint64_t max_value) {
    const uint64_t value = base + static_cast<uint64_t>(column.ReadSignedVarint());
    return Require(value <= max_value, "an offset or time is out of range") ? value : 0;
  }

  std::string ReadText() { return std::string(columns_.text.ReadNulTerminated()); }

  std::string ReadName() {
    std::string name = ReadText();
    Require(IsValidName(name), "a name is invalid");
    return name;
  }

  ObjectRef ReadObjectRef() {
    const ObjectRef object{columns_.hashes.ReadHash(), columns_.blocks.ReadVarint(kMaxObjectBytes)};
    Require(object.size > 0, "an object size is out of range");
    return object;
  }

  ListingPtr ReadShards(uint64_t count) {
    const auto level = static_cast<uint32_t>(columns_.structure.ReadVarint(kMaxShardLevel));
    std::vector<Shard> shards(count);
    for (size_t i = 0; i < count; ++i) {
      Shard& shard = shards[i];
      shard = {.catalog = ReadObjectRef(),
               .level = level,
               .first_name = ReadName(),
               .last_name = ReadName(),
               .name_count = columns_.sizes.ReadVarint(),
               .counts = {columns_.sizes.ReadVarint(), columns_.sizes.ReadVarint()}};
      Require(shard.name_count > 0, "a shard is empty");
      Require(shard.first_name <= shard.last_name &&
                  (i == 0 || shards[i - 1].last_name < shard.first_name),
              "shards are not in ascending order");
    }
    return Listing::FromShards(std::move(shards));
  }

  ListingPtr ReadEntries(uint64_t count, int depth) {
    std::vector<Entry> entries(count);
    for (size_t i = 0; i < count && error_ == nullptr; ++i) {
      ReadEntry(entries[i], depth);
      Require(i == 0 || entries[i - 1].name < entries[i].name, "names are not in ascending order");
    }
    return Listing::FromEntries(std::move(entries));
  }

  void ReadEntry(Entry& entry, int depth) {
    entry.name = ReadName();
    const uint64_t mode_and_kind = columns_.structure.ReadVarint(4 * 07777 + 3);
    const uint64_t kind = mode_and_kind % 4;
    entry.type = kind == kStoredPagedFile ? EntryType::kFile : static_cast<EntryType>(kind);
    entry.mode = mode_and_kind / 4;
    entry.uid = columns_.structure.ReadVarint(UINT32_MAX);
    entry.gid = columns_.structure.ReadVarint(UINT32_MAX);
    last_mtime_.seconds = static_cast<int64_t>(static_cast<uint64_t>(last_mtime_.seconds) +
                                               columns_.times.ReadSignedVarint());
    last_mtime_.nanoseconds =
        ReadDifference(columns_.times, last_mtime_.nanoseconds, kMaxNanoseconds);
    entry.mtime = last_mtime_;
    if (columns_.version >= kMetadataFormatVersion) ReadMetadata(entry);
    if (entry.is_directory()) {
      entry.listing = ReadListing(depth + 1);
    } else if (entry.is_symlink()) {
      entry.symlink_target = ReadText();
      entry.size = entry.symlink_target.size();
      Require(entry.size > 0 && entry.size <= kMaxSymlinkTargetBytes,
              "a symlink target is invalid");
    } else {
      entry.size = columns_.sizes.ReadVarint(kMaxFileBytes);
      entry.content_hash = columns_.hashes.ReadHash();
      if (kind == kStoredFile) entry.extents = ReadExtents(entry.size);
      if (kind == kStoredPagedFile) entry.extent_pages = ReadExtentPageRefs(entry.size);
    }
  }

  void ReadMetadata(Entry& entry) {
    const uint64_t flags = columns_.structure.ReadVarint(kHasHardLink | kHasAttributes);
    if (flags == 0) return;
    EntryMetadata metadata;
    if ((flags & kHasHardLink) != 0) {
      metadata.hard_link = {static_cast<uint32_t>(columns_.structure.ReadVarint(kMaxPathDepth)),
                            static_cast<uint32_t>(columns_.structure.ReadVarint(UINT32_MAX)),
                            columns_.sizes.ReadVarint()};
      Require(!entry.is_directory() && metadata.hard_link->name_count >= 2,
              "a hard link is invalid");
    }
    if ((flags & kHasAttributes) != 0) metadata.attributes = ReadAttributes();
    entry.metadata = std::make_shared<const EntryMetadata>(std::move(metadata));
  }

  ExtendedAttributes ReadAttributes() {
    const uint64_t count = columns_.structure.ReadVarint();
    ExtendedAttributes attributes;
    if (!Require(count > 0, "a list of attributes is empty") || !ReserveItems(count)) return {};
    for (uint64_t index = 0; index < count && error_ == nullptr; ++index) {
      std::string name = ReadText();
      Require(IsUserAttribute(name) && (index == 0 || attributes.rbegin()->first < name),
              "an attribute's name is invalid or out of order");
      attributes.emplace(std::move(name),
                         columns_.text.ReadBytes(columns_.sizes.ReadVarint(kMaxAttributeBytes)));
    }
    Require(CountAttributeBytes(attributes) <= kMaxAttributeBytes, "attributes are too large");
    return attributes;
  }

  std::vector<ExtentPageRef> ReadExtentPageRefs(uint64_t remaining_length) {
    std::vector<ExtentPageRef> pages;
    while (remaining_length > 0 && ReserveItems(1)) {
      pages.push_back({ReadObjectRef(), columns_.sizes.ReadVarint(remaining_length)});
      Require(pages.back().length > 0, "an extent page length is out of range");
      remaining_length -= pages.back().length;
    }
    return pages;
  }

  std::vector<Extent> ReadExtents(uint64_t remaining_length) {
    std::vector<Extent> extents;
    while (remaining_length > 0 && ReserveItems(1)) {
      Extent& extent = extents.emplace_back();
      uint64_t max_length = remaining_length;
      Definition<BlockRef>* block = ReadBlockSelector();
      if (block != nullptr) {
        const uint32_t content_size = block->ref.content_size;
        extent.block = block->ref;
        extent.block_offset = ReadDifference(columns_.extents, block->end_offset, content_size - 1);
        max_length = std::min<uint64_t>(max_length, content_size - extent.block_offset);
      }
      extent.length = columns_.extents.ReadVarint(max_length);
      if (extent.length == 0) extent.length = max_length;
      if (block != nullptr) block->end_offset = extent.block_offset + extent.length;
      remaining_length -= extent.length;
    }
    return extents;
  }

  // Returns null for zeros, and after an error.
  Definition<BlockRef>* ReadBlockSelector() {
    const uint64_t selector = columns_.extents.ReadVarint();
    if (selector == kZeros) return nullptr;
    if (selector == kNewBlock) {
      last_block_index_ = blocks_.size();
      ReadBlockDefinition();
    } else if (selector != kPreviousBlock) {
      last_block_index_ = selector - kFirstEarlierBlock;
    }
    if (!Require(last_block_index_ < blocks_.size(), "a block is not defined")) return nullptr;
    return &blocks_[last_block_index_];
  }

  void ReadBlockDefinition() {
    const uint64_t distance = columns_.extents.ReadVarint(packs_.size());
    if (distance == 0) packs_.push_back({ReadObjectRef()});
    Definition<ObjectRef>& pack = packs_[packs_.size() - std::max<uint64_t>(distance, 1)];
    const BlockRef block{
        .pack = pack.ref,
        .pack_offset = ReadDifference(columns_.extents, pack.end_offset, pack.ref.size),
        .stored_size = static_cast<uint32_t>(columns_.blocks.ReadVarint(UINT32_MAX)),
        .content_size = static_cast<uint32_t>(columns_.blocks.ReadVarint(UINT32_MAX)),
        .hash = columns_.hashes.ReadHash()};
    pack.end_offset = uint64_t{block.pack_offset} + block.stored_size;
    Require(ValidateBlockRef(block).ok(), "a block has invalid sizes or lies outside its pack");
    blocks_.push_back({block});
  }

  ColumnReaders columns_;
  const char* error_ = nullptr;
  uint64_t item_count_ = 0;
  Timestamp last_mtime_;
  std::vector<Definition<ObjectRef>> packs_;
  std::vector<Definition<BlockRef>> blocks_;
  uint64_t last_block_index_ = 0;
};

template <typename Result, typename Read>
StatusOr<Result> DecodeObject(std::string_view magic, std::string_view description,
                              std::string_view bytes, Read read) {
  ColumnBuffers buffers;
  const StatusOr<ColumnReaders> columns = DecodeColumns(magic, bytes, buffers);
  ZENITH_RETURN_IF_ERROR(AddContext(columns.status(), description));
  CatalogDecoder decoder(*columns);
  Result result = read(decoder);
  ZENITH_RETURN_IF_ERROR(AddContext(decoder.Finish(), description));
  return result;
}

}  // namespace

StatusOr<ListingPtr> DecodeCatalog(std::string_view bytes) {
  return DecodeObject<ListingPtr>(kCatalogMagic, "invalid catalog", bytes,
                                  [](CatalogDecoder& decoder) { return decoder.ReadListing(0); });
}

uint64_t GetCatalogVersion(std::string_view bytes) {
  ByteReader input(bytes);
  input.ReadBytes(kCatalogMagic.size());
  return input.ReadVarint();
}

StatusOr<EntryPtr> GetRootEntry(const ListingPtr& top_listing) {
  const std::vector<Entry>& entries = top_listing->entries();
  if (entries.size() != 1 || entries.front().name != kRootEntryName) {
    return DataLossError("a root catalog must hold exactly one entry, named {}", kRootEntryName);
  }
  return EntryPtr(top_listing, entries.data());
}

bool IsExtentPage(std::string_view bytes) { return bytes.starts_with(kExtentPageMagic); }

StatusOr<std::vector<Extent>> DecodeExtentPage(std::string_view bytes) {
  return DecodeObject<std::vector<Extent>>(
      kExtentPageMagic, "invalid extent page", bytes,
      [](CatalogDecoder& decoder) { return decoder.ReadExtentPage(); });
}

}  // namespace zenith
