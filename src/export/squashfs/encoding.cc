#include "export/squashfs/encoding.h"

#include <zlib.h>

#include "base/compression.h"

namespace zenith::squashfs {
namespace {

// Level 9 takes ten times as long, for 10% fewer bytes (journal/exports.md).
constexpr int kGzipLevel = 1;
constexpr int kZstdLevel = 3;

}  // namespace

std::optional<std::string> CompressBlock(Compression compression, std::string_view bytes) {
  std::string output;
  if (compression == Compression::kZstd) {
    output = Compress(bytes, kZstdLevel);
  } else {
    output.resize(bytes.size());
    uLongf size = output.size();
    if (compress2(reinterpret_cast<Bytef*>(output.data()), &size,
                  reinterpret_cast<const Bytef*>(bytes.data()), bytes.size(), kGzipLevel) != Z_OK)
      return std::nullopt;
    output.resize(size);
  }
  if (output.size() >= bytes.size()) return std::nullopt;
  return output;
}

StatusOr<std::string> DecompressBlock(Compression compression, std::string_view bytes,
                                      size_t max_size) {
  if (compression == Compression::kZstd) return DecompressFirstFrame(bytes, max_size);
  std::string content(max_size, '\0');
  uLongf size = content.size();
  if (compression != Compression::kGzip ||
      uncompress(reinterpret_cast<Bytef*>(content.data()), &size,
                 reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()) != Z_OK)
    return DataLossError("a compressed block is invalid");
  content.resize(size);
  return content;
}

void MetadataTable::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kMetadataBlockBytes - pending_.size());
    pending_ += part;
    bytes.remove_prefix(part.size());
    if (pending_.size() == kMetadataBlockBytes) FlushBlock();
  }
}

void MetadataTable::FlushBlock() {
  block_starts_.push_back(encoded_.size());
  const std::optional<std::string> compressed = CompressBlock(compression_, pending_);
  const size_t header =
      compressed ? compressed->size() : pending_.size() | kUncompressedMetadataFlag;
  encoded_ += EncodeFields(static_cast<uint16_t>(header));
  encoded_ += compressed ? *compressed : pending_;
  pending_.clear();
}

const std::string& MetadataTable::Finish() {
  if (!pending_.empty()) FlushBlock();
  return encoded_;
}

std::string MetadataTable::EncodeBlockPositions(uint64_t table_start) const {
  std::string bytes;
  for (const uint64_t start : block_starts_) bytes += EncodeFields(table_start + start);
  return bytes;
}

}  // namespace zenith::squashfs
