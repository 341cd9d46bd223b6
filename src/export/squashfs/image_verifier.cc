#include "export/squashfs/image_verifier.h"

#include <cstring>
#include <tuple>

#include "base/text.h"

namespace zenith::squashfs {
namespace {

constexpr size_t kFilesPerTask = 64;
constexpr uint64_t kBytesPerTask = 8 * kMiB;

struct Superblock {
  uint32_t magic, inode_count, mtime_seconds, block_bytes, fragment_count;
  Compression compression;
  uint16_t block_size_log2, flags, id_count, major_version, minor_version;
  uint64_t root_reference, end, ids_start, attributes_start, inodes_start, directories_start,
      fragments_start, nfs_table_start;
};
static_assert(sizeof(Superblock) == kSuperblockBytes);

struct StoredFile {
  // Fragments first, so that the files of one fragment are adjacent.
  auto GetOrder() const {
    return std::tie(fragment.offset, fragment_offset, start, size_fields, inode->size,
                    inode->content_hash);
  }

  const Inode* inode = nullptr;
  std::string path;
  uint64_t start = 0;
  std::vector<uint32_t> size_fields;
  StoredBlock fragment;
  uint32_t fragment_offset = 0;
};

Status MakeDifferenceError(const std::string& path) {
  return DataLossError("{} differs from the published entry", Quote(path.empty() ? "/" : path));
}

class ImageVerifier {
 public:
  explicit ImageVerifier(File& image) : image_(image) {}

  Status Verify(const Inode& root) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(0, sizeof(superblock_)));
    std::memcpy(&superblock_, bytes.data(), sizeof(superblock_));
    if (superblock_.magic != kMagic || superblock_.block_bytes != kBlockBytes)
      return DataLossError("its superblock is invalid");
    ZENITH_RETURN_IF_ERROR(VerifyInode(superblock_.root_reference, root, ""));
    return VerifyContents();
  }

 private:
  // A position in a table of metadata blocks.
  struct Cursor {
    static Cursor FromReference(uint64_t table_start, uint64_t reference) {
      return {table_start + (reference >> 16), reference & UINT16_MAX};
    }

    uint64_t block_offset = 0;
    size_t offset = 0;
  };
  struct MetadataBlock {
    std::string content;
    uint64_t end_offset = 0;
  };

  StatusOr<std::string> ReadBytes(uint64_t offset, size_t size) const {
    std::string bytes(size, '\0');
    ZENITH_ASSIGN_OR_RETURN(const size_t read_size, image_.ReadAt(offset, bytes));
    if (read_size == size) return bytes;
    return DataLossError("it ends before offset {}", offset + size);
  }

  StatusOr<std::string> ReadBlock(const StoredBlock& block) const {
    if (block.size_field == 0) return std::string(kBlockBytes, '\0');
    ZENITH_ASSIGN_OR_RETURN(std::string bytes,
                            ReadBytes(block.offset, block.size_field % kUncompressedBlockFlag));
    if ((block.size_field & kUncompressedBlockFlag) != 0) return bytes;
    return DecompressBlock(superblock_.compression, bytes, kBlockBytes);
  }

  StatusOr<MetadataBlock> ReadMetadataBlock(uint64_t offset) const {
    uint16_t header = 0;
    ZENITH_ASSIGN_OR_RETURN(std::string bytes, ReadBytes(offset, sizeof(header)));
    std::memcpy(&header, bytes.data(), sizeof(header));
    const uint32_t size = header % kUncompressedMetadataFlag;
    ZENITH_ASSIGN_OR_RETURN(bytes,
                            ReadBlock({offset + sizeof(header),
                                       header == size ? size : size | kUncompressedBlockFlag}));
    if (!bytes.empty() && bytes.size() <= kMetadataBlockBytes)
      return MetadataBlock{std::move(bytes), offset + sizeof(header) + size};
    return DataLossError("the metadata block at offset {} is invalid", offset);
  }

  // The readers of metadata return zeros or less text after an error, which `status_` keeps.
  std::string ReadText(Cursor& cursor, size_t size) {
    std::string text;
    while (text.size() < size && status_.ok()) {
      auto found = metadata_blocks_.find(cursor.block_offset);
      if (found == metadata_blocks_.end()) {
        StatusOr<MetadataBlock> block = ReadMetadataBlock(cursor.block_offset);
        status_ = block.status();
        if (!block.ok()) break;
        found = metadata_blocks_.emplace(cursor.block_offset, *std::move(block)).first;
      }
      const std::string_view content = found->second.content;
      const auto part = content.substr(std::min(cursor.offset, content.size()), size - text.size());
      text += part;
      cursor.offset += part.size();
      if (cursor.offset >= content.size()) cursor = {found->second.end_offset};
    }
    return text;
  }

  template <std::integral... Fields>
  std::tuple<Fields...> ReadFields(Cursor& cursor) {
    const auto read_field = [&](auto field) {
      ReadText(cursor, sizeof(field)).copy(reinterpret_cast<char*>(&field), sizeof(field));
      return field;
    };
    return {read_field(Fields{})...};
  }

  // Returns the position of a record in the table whose block positions are at `index_start`.
  Cursor FindRecord(uint64_t index_start, uint64_t index, size_t record_bytes) {
    const uint64_t offset = index_start + index * record_bytes / kMetadataBlockBytes * 8;
    return {ReadPosition(offset), index * record_bytes % kMetadataBlockBytes};
  }

  uint64_t ReadPosition(uint64_t offset) {
    const auto [found, is_new] = positions_.try_emplace(offset, 0);
    if (!is_new) return found->second;
    const StatusOr<std::string> bytes = ReadBytes(offset, sizeof(uint64_t));
    status_.Update(bytes.status());
    if (bytes.ok()) std::memcpy(&found->second, bytes->data(), bytes->size());
    return found->second;
  }

  bool HasId(uint16_t index, uint32_t id) {
    Cursor cursor = FindRecord(superblock_.ids_start, index, sizeof(id));
    return index < superblock_.id_count && ReadFields<uint32_t>(cursor) == std::tuple(id);
  }

  bool HasAttributes(uint32_t index, const Inode& inode) {
    const bool has_none = inode.metadata == nullptr || inode.metadata->attributes.empty();
    if (has_none || index == kNoIndex) return has_none && index == kNoIndex;
    constexpr size_t kRecordBytes = 16;  // Also those of the table's header.
    Cursor cursor = FindRecord(superblock_.attributes_start + kRecordBytes, index, kRecordBytes);
    const auto [reference, count] = ReadFields<uint64_t, uint32_t>(cursor);
    cursor = Cursor::FromReference(ReadPosition(superblock_.attributes_start), reference);
    return count == inode.metadata->attributes.size() &&
           std::ranges::all_of(inode.metadata->attributes, [&](const auto& attribute) {
             const auto [prefix, size] = ReadFields<uint16_t, uint16_t>(cursor);
             return prefix == 0 &&
                    ReadText(cursor, size) == attribute.first.substr(kUserAttributePrefix.size()) &&
                    HasText(cursor, attribute.second);
           });
  }

  bool HasText(Cursor& cursor, const std::string& text) {
    return ReadFields<uint32_t>(cursor) == std::tuple(text.size()) &&
           ReadText(cursor, text.size()) == text;
  }

  // Adds the file to `files_`, whose content is compared later.
  bool HasFileFields(Cursor& cursor, const Inode& inode, const std::string& path) {
    const auto [start, size, hole_bytes, link_count, fragment_index, fragment_offset, attributes] =
        ReadFields<uint64_t, uint64_t, uint64_t, uint32_t, uint32_t, uint32_t, uint32_t>(cursor);
    if (size != inode.size || link_count != inode.link_count || !HasAttributes(attributes, inode))
      return false;
    StoredFile& file = files_.emplace_back(StoredFile{&inode, path, start});
    file.size_fields.resize((fragment_index == kNoIndex ? size + kBlockBytes - 1 : size) /
                            kBlockBytes);
    for (uint32_t& field : file.size_fields) std::tie(field) = ReadFields<uint32_t>(cursor);
    if (fragment_index == kNoIndex) return true;
    cursor = FindRecord(superblock_.fragments_start, fragment_index, /*record_bytes=*/16);
    std::tie(file.fragment.offset, file.fragment.size_field) =
        ReadFields<uint64_t, uint32_t>(cursor);
    file.fragment_offset = fragment_offset;
    return fragment_index < superblock_.fragment_count;
  }

  Status VerifyDirectory(Cursor& cursor, const Inode& inode, const std::string& path) {
    const auto [link_count, size, block_start, parent_number, index_count, offset, attributes] =
        ReadFields<uint32_t, uint32_t, uint32_t, uint32_t, uint16_t, uint16_t, uint32_t>(cursor);
    // The runs at which a lookup may start: their blocks and first names, by offset in the listing.
    std::map<uint64_t, std::pair<uint64_t, std::string>> index;
    for (uint32_t count = 0; count < index_count; ++count) {
      const auto [run_offset, start, name_size] = ReadFields<uint32_t, uint32_t, uint32_t>(cursor);
      index[run_offset] = {superblock_.directories_start + start,
                           ReadText(cursor, name_size % 256 + 1)};
    }
    cursor = {superblock_.directories_start + block_start, offset};
    uint64_t listing_bytes = 0;
    for (auto child = inode.children.begin(); child != inode.children.end();) {
      const auto indexed = index.extract(listing_bytes);
      if (indexed && indexed.mapped() != std::pair(cursor.block_offset, child->first))
        return MakeDifferenceError(path);
      const auto [last_index, inodes_block, base] =
          ReadFields<uint32_t, uint32_t, uint32_t>(cursor);
      listing_bytes += 12;
      for (uint64_t count = 0; count <= last_index; ++count, ++child) {
        const auto [inode_offset, difference, type, name_size] =
            ReadFields<uint16_t, int16_t, uint16_t, uint16_t>(cursor);
        const std::string name = ReadText(cursor, name_size + 1);
        listing_bytes += 8 + name.size();
        if (child == inode.children.end() || name != child->first ||
            base + difference != child->second->number ||
            type != GetListedType(child->second->type)) {
          return MakeDifferenceError(path);
        }
        ZENITH_RETURN_IF_ERROR(VerifyInode(uint64_t{inodes_block} << 16 | inode_offset,
                                           *child->second, path + '/' + name));
      }
    }
    const bool is_equal =
        index.empty() && listing_bytes + kDotEntryBytes == size && HasAttributes(attributes, inode);
    return is_equal ? OkStatus() : MakeDifferenceError(path);
  }

  Status VerifyInode(uint64_t reference, const Inode& inode, const std::string& path) {
    Cursor cursor = Cursor::FromReference(superblock_.inodes_start, reference);
    const auto [type, mode, uid_index, gid_index, mtime_seconds, number] =
        ReadFields<uint16_t, uint16_t, uint16_t, uint16_t, uint32_t, uint32_t>(cursor);
    bool is_equal = mode == inode.mode && mtime_seconds == inode.mtime_seconds &&
                    number == inode.number && number <= superblock_.inode_count &&
                    HasId(uid_index, inode.uid) && HasId(gid_index, inode.gid);
    Status status;
    if (inode.type == EntryType::kDirectory) {
      is_equal = is_equal && type == kExtendedDirectoryType;
      if (is_equal) status = VerifyDirectory(cursor, inode, path);
    } else if (inode.type == EntryType::kFile) {
      is_equal = is_equal && type == kExtendedFileType && HasFileFields(cursor, inode, path);
    } else {
      is_equal = is_equal && type == kSymlinkType &&
                 ReadFields<uint32_t>(cursor) == std::tuple(inode.link_count) &&
                 HasText(cursor, inode.symlink_target);
    }
    ZENITH_RETURN_IF_ERROR(status_);
    return is_equal ? status : MakeDifferenceError(path);
  }

  Status VerifyFiles(std::span<const StoredFile> files) const {
    uint64_t loaded_fragment_offset = 0;
    std::string fragment;
    for (const StoredFile& file : files) {
      Hasher hasher;
      uint64_t offset = file.start;
      for (const uint32_t size_field : file.size_fields) {
        ZENITH_ASSIGN_OR_RETURN(const std::string block, ReadBlock({offset, size_field}));
        hasher.Update(block);
        offset += size_field % kUncompressedBlockFlag;
      }
      if (file.fragment.offset != 0) {
        if (std::exchange(loaded_fragment_offset, file.fragment.offset) != file.fragment.offset) {
          ZENITH_ASSIGN_OR_RETURN(fragment, ReadBlock(file.fragment));
        }
        if (file.fragment_offset > fragment.size()) return MakeDifferenceError(file.path);
        hasher.Update(std::string_view(fragment).substr(file.fragment_offset,
                                                        file.inode->size % kBlockBytes));
      }
      if (hasher.Finish() != file.inode->content_hash) return MakeDifferenceError(file.path);
    }
    return OkStatus();
  }

  // Files with equal content and an equal location are read once.
  Status VerifyContents() {
    std::ranges::sort(files_, {}, &StoredFile::GetOrder);
    const auto is_same = [](const StoredFile& left, const StoredFile& right) {
      return left.GetOrder() == right.GetOrder();
    };
    files_.erase(std::unique(files_.begin(), files_.end(), is_same), files_.end());
    std::vector<std::span<const StoredFile>> tasks;
    for (std::span<const StoredFile> rest = files_; !rest.empty();) {
      size_t count = 0;
      for (uint64_t bytes = 0;
           count < std::min(rest.size(), kFilesPerTask) && bytes < kBytesPerTask;)
        bytes += rest[count++].inode->size;
      tasks.push_back(rest.first(count));
      rest = rest.subspan(count);
    }
    return RunInParallel(tasks.size(), std::min(GetCoreCount(), kMaxThreadCount),
                         [&](size_t index) { return VerifyFiles(tasks[index]); });
  }

  File& image_;
  Superblock superblock_ = {};
  Status status_;
  std::map<uint64_t, MetadataBlock> metadata_blocks_;  // By offset in the image.
  std::map<uint64_t, uint64_t> positions_;             // Likewise.
  std::vector<StoredFile> files_;
};

}  // namespace

Status VerifyImage(File& image, const Inode& root) { return ImageVerifier(image).Verify(root); }

}  // namespace zenith::squashfs
