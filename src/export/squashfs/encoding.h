// What the parts of a SquashFS 4.0 image share. The format is that of Linux's fs/squashfs.
#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/entry.h"

namespace zenith::squashfs {

inline constexpr uint16_t kBlockSizeLog2 = 17;
inline constexpr uint32_t kBlockBytes = 1U << kBlockSizeLog2;
inline constexpr uint32_t kNoIndex = UINT32_MAX;  // Of a fragment, or of extended attributes.

inline constexpr uint32_t kMagic = 0x73717368;
inline constexpr uint32_t kUncompressedBlockFlag = 1U << 24;
inline constexpr size_t kMetadataBlockBytes = 8192;
inline constexpr size_t kUncompressedMetadataFlag = 0x8000;
inline constexpr uint32_t kDotEntryBytes = 3;  // A directory's size counts "." and "..".

inline constexpr uint16_t kDirectoryType = 1;
inline constexpr uint16_t kFileType = 2;
inline constexpr uint16_t kSymlinkType = 3;
inline constexpr uint16_t kExtendedDirectoryType = 8;
inline constexpr uint16_t kExtendedFileType = 9;

// A listing has no extended types.
inline uint16_t GetListedType(EntryType type) {
  if (type == EntryType::kDirectory) return kDirectoryType;
  return type == EntryType::kFile ? kFileType : kSymlinkType;
}

enum class Compression : uint16_t { kGzip = 1, kZstd = 6 };

// Returns nullopt if the result would be no smaller than `bytes`. Thread-safe.
std::optional<std::string> CompressBlock(Compression compression, std::string_view bytes);
// Returns kDataLoss for invalid `bytes`, or for more content than `max_size`. Thread-safe.
StatusOr<std::string> DecompressBlock(Compression compression, std::string_view bytes,
                                      size_t max_size);

// Returns `fields` in little-endian order, each with the width of its type.
template <std::integral... Fields>
std::string EncodeFields(Fields... fields) {
  static_assert(std::endian::native == std::endian::little);
  std::string bytes;
  (bytes.append(reinterpret_cast<const char*>(&fields), sizeof(fields)), ...);
  return bytes;
}

struct MetadataPosition {
  uint64_t ToReference() const { return uint64_t{block_start} << 16 | offset; }

  uint32_t block_start = 0;  // In the encoded table.
  uint16_t offset = 0;       // In the block's content.
};

// Encodes a table as separately compressed blocks of 8 KiB.
class MetadataTable {
 public:
  explicit MetadataTable(Compression compression) : compression_(compression) {}

  // Of the next byte. Valid while the encoded table is smaller than 4 GiB.
  MetadataPosition GetPosition() const {
    return {static_cast<uint32_t>(encoded_.size()), static_cast<uint16_t>(pending_.size())};
  }
  void Append(std::string_view bytes);
  // Returns the encoded table.
  const std::string& Finish();
  // Returns the position of each block in an image that has the finished table at `table_start`.
  std::string EncodeBlockPositions(uint64_t table_start) const;

 private:
  void FlushBlock();

  const Compression compression_;
  std::string pending_;
  std::string encoded_;
  std::vector<uint64_t> block_starts_;
};

}  // namespace zenith::squashfs
