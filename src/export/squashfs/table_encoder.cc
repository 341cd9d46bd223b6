#include "export/squashfs/table_encoder.h"

#include <span>

namespace zenith::squashfs {
namespace {

constexpr uint64_t kNoTable = UINT64_MAX;
constexpr uint16_t kNoAttributesFlag = 0x200;
constexpr uint64_t kDeviceBlockBytes = 4096;  // A loop device omits a partial block.
constexpr size_t kMaxRunEntryCount = 256;

struct DirectoryEntry {
  std::string_view name;
  const Inode* inode;
  MetadataPosition position;
};

// Returns the first entries that one header can describe.
std::span<const DirectoryEntry> SelectRun(std::span<const DirectoryEntry> entries) {
  entries = entries.first(std::min(entries.size(), kMaxRunEntryCount));
  const auto is_distant = [&first = entries.front()](const DirectoryEntry& entry) {
    return entry.position.block_start != first.position.block_start ||
           !std::in_range<int16_t>(int64_t{entry.inode->number} - first.inode->number);
  };
  return {entries.begin(), std::ranges::find_if(entries, is_distant)};
}

std::string EncodeRun(std::span<const DirectoryEntry> run) {
  const uint32_t base_number = run.front().inode->number;
  std::string bytes = EncodeFields(static_cast<uint32_t>(run.size() - 1),
                                   run.front().position.block_start, base_number);
  for (const auto& [name, inode, position] : run) {
    bytes += EncodeFields(position.offset, static_cast<int16_t>(inode->number - base_number),
                          GetListedType(inode->type), static_cast<uint16_t>(name.size() - 1));
    bytes += name;
  }
  return bytes;
}

class TableEncoder {
 public:
  TableEncoder(uint32_t inode_count, const DataWriter& data, Compression compression)
      : inode_count_(inode_count),
        data_(data),
        compression_(compression),
        positions_(inode_count) {}

  StatusOr<EncodedTables> Encode(const Inode& root) {
    const MetadataPosition root_position = AddInode(root, inode_count_ + 1);
    MetadataTable fragments(compression_);
    for (const uint64_t index : data_.fragment_block_indexes()) {
      const StoredBlock& block = data_.blocks()[index];
      fragments.Append(EncodeFields(block.offset, block.size_field, uint32_t{0}));
    }
    const uint64_t inodes_start = AppendBytes(inodes_.Finish());
    const uint64_t directories_start = AppendBytes(directories_.Finish());
    const uint64_t fragments_start = AppendIndexedTable(fragments);
    const uint64_t ids_start = AppendIndexedTable(ids_);
    uint64_t attributes_start = kNoTable;
    if (!attribute_indexes_.empty()) {
      const uint64_t values_start = AppendBytes(attribute_values_.Finish());
      attributes_start = AppendIndexedTable(
          attribute_sets_,
          EncodeFields(values_start, static_cast<uint32_t>(attribute_indexes_.size()),
                       uint32_t{0}));
    }
    if (id_indexes_.size() > UINT16_MAX || tables_.size() > UINT32_MAX || has_oversized_listing_) {
      return ResourceExhaustedError(
          "a SquashFS image holds at most 65,535 user and group IDs, and 4 GiB of metadata");
    }
    const uint64_t end = data_.end_offset() + tables_.size();
    tables_.append(-end % kDeviceBlockBytes, '\0');
    return EncodedTables{
        EncodeFields(kMagic, inode_count_, root.mtime_seconds, kBlockBytes,
                     static_cast<uint32_t>(data_.fragment_block_indexes().size()),
                     static_cast<uint16_t>(compression_), kBlockSizeLog2,
                     attribute_indexes_.empty() ? kNoAttributesFlag : uint16_t{0},
                     static_cast<uint16_t>(id_indexes_.size()), /*major_version=*/uint16_t{4},
                     /*minor_version=*/uint16_t{0}, root_position.ToReference(), end, ids_start,
                     attributes_start, inodes_start, directories_start, fragments_start,
                     /*nfs_table_start=*/kNoTable),
        std::move(tables_)};
  }

 private:
  // Returns the position of `bytes` in the image.
  uint64_t AppendBytes(std::string_view bytes) {
    tables_ += bytes;
    return data_.end_offset() + tables_.size() - bytes.size();
  }

  // Appends `table`, `header` and the positions of the table's blocks. Returns that of `header`.
  uint64_t AppendIndexedTable(MetadataTable& table, const std::string& header = "") {
    const uint64_t table_start = AppendBytes(table.Finish());
    return AppendBytes(header + table.EncodeBlockPositions(table_start));
  }

  // Adds the inode once, after all that are below it.
  MetadataPosition AddInode(const Inode& inode, uint32_t parent_number) {
    std::optional<MetadataPosition>& position = positions_[inode.number - 1];
    if (position) return *position;
    const std::string bytes = inode.type == EntryType::kDirectory
                                  ? EncodeDirectory(inode, parent_number)
                              : inode.type == EntryType::kFile ? EncodeFile(inode)
                                                               : EncodeSymlink(inode);
    position = inodes_.GetPosition();
    inodes_.Append(bytes);
    return *position;
  }

  std::string EncodeHeader(uint16_t type, const Inode& inode) {
    const uint16_t uid_index = AddId(inode.uid);  // Compilers order arguments differently.
    return EncodeFields(type, static_cast<uint16_t>(inode.mode), uid_index, AddId(inode.gid),
                        inode.mtime_seconds, inode.number);
  }

  std::string EncodeSymlink(const Inode& inode) {
    return EncodeHeader(kSymlinkType, inode) +
           EncodeFields(inode.link_count, static_cast<uint32_t>(inode.symlink_target.size())) +
           inode.symlink_target;
  }

  std::string EncodeFile(const Inode& inode) {
    const ContentLocation& content = *inode.content;
    const auto blocks =
        std::span(data_.blocks()).subspan(content.first_block_index, content.block_count);
    const uint64_t hole_count = std::ranges::count(blocks, 0U, &StoredBlock::size_field);
    std::string bytes = EncodeHeader(kExtendedFileType, inode);
    bytes += EncodeFields(blocks.empty() ? uint64_t{0} : blocks.front().offset, inode.size,
                          hole_count * kBlockBytes, inode.link_count, content.fragment_index,
                          content.fragment_offset, AddAttributes(inode));
    for (const StoredBlock& block : blocks) bytes += EncodeFields(block.size_field);
    return bytes;
  }

  // Also adds the directory's children and its listing.
  std::string EncodeDirectory(const Inode& inode, uint32_t parent_number) {
    std::vector<DirectoryEntry> entries;
    uint32_t link_count = 2;
    for (const auto& [name, child] : inode.children) {
      entries.push_back({name, child, AddInode(*child, inode.number)});
      if (child->type == EntryType::kDirectory) ++link_count;
    }
    const MetadataPosition start = directories_.GetPosition();
    uint64_t listing_bytes = 0;
    // The first run in each further block, so that a lookup reads only a part of the listing.
    std::string index;
    uint16_t index_count = 0;
    uint32_t indexed_block_start = start.block_start;
    for (std::span<const DirectoryEntry> rest = entries; !rest.empty();) {
      const uint32_t block_start = directories_.GetPosition().block_start;
      if (std::exchange(indexed_block_start, block_start) != block_start &&
          index_count < UINT16_MAX) {
        index += EncodeFields(static_cast<uint32_t>(listing_bytes), block_start,
                              static_cast<uint32_t>(rest.front().name.size() - 1));
        index += rest.front().name;
        ++index_count;
      }
      const std::span<const DirectoryEntry> run = SelectRun(rest);
      const std::string bytes = EncodeRun(run);
      directories_.Append(bytes);
      listing_bytes += bytes.size();
      rest = rest.subspan(run.size());
    }
    has_oversized_listing_ |= listing_bytes + kDotEntryBytes > UINT32_MAX;
    return EncodeHeader(kExtendedDirectoryType, inode) +
           EncodeFields(link_count, static_cast<uint32_t>(listing_bytes + kDotEntryBytes),
                        start.block_start, parent_number, index_count, start.offset,
                        AddAttributes(inode)) +
           index;
  }

  uint16_t AddId(uint32_t id) {
    const auto [found, is_new] = id_indexes_.try_emplace(id, id_indexes_.size());
    if (is_new) ids_.Append(EncodeFields(id));
    return static_cast<uint16_t>(found->second);
  }

  uint32_t AddAttributes(const Inode& inode) {
    if (inode.metadata == nullptr || inode.metadata->attributes.empty()) return kNoIndex;
    const ExtendedAttributes& attributes = inode.metadata->attributes;
    const auto [found, is_new] =
        attribute_indexes_.try_emplace(attributes, attribute_indexes_.size());
    if (!is_new) return found->second;
    attribute_sets_.Append(EncodeFields(attribute_values_.GetPosition().ToReference(),
                                        static_cast<uint32_t>(attributes.size()),
                                        static_cast<uint32_t>(CountAttributeBytes(attributes))));
    for (const auto& [name, value] : attributes) {
      const std::string suffix = name.substr(kUserAttributePrefix.size());
      attribute_values_.Append(
          EncodeFields(/*user_namespace=*/uint16_t{0}, static_cast<uint16_t>(suffix.size())));
      attribute_values_.Append(suffix);
      attribute_values_.Append(EncodeFields(static_cast<uint32_t>(value.size())));
      attribute_values_.Append(value);
    }
    return found->second;
  }

  const uint32_t inode_count_;
  const DataWriter& data_;
  const Compression compression_;
  std::vector<std::optional<MetadataPosition>> positions_;  // By inode number minus 1.
  MetadataTable inodes_{compression_};
  MetadataTable directories_{compression_};
  MetadataTable ids_{compression_};
  MetadataTable attribute_sets_{compression_};
  MetadataTable attribute_values_{compression_};
  std::map<uint32_t, size_t> id_indexes_;
  std::map<ExtendedAttributes, uint32_t> attribute_indexes_;
  bool has_oversized_listing_ = false;
  std::string tables_;
};

}  // namespace

StatusOr<EncodedTables> EncodeTables(const Inode& root, uint32_t inode_count,
                                     const DataWriter& data, Compression compression) {
  return TableEncoder(inode_count, data, compression).Encode(root);
}

}  // namespace zenith::squashfs
