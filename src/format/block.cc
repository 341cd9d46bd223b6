#include "format/block.h"

#include <algorithm>

#include "base/compression.h"

namespace zenith {

Status ValidateBlockRef(const BlockRef& block) {
  if (block.stored_size == 0 || block.stored_size > block.content_size ||
      block.content_size > kMaxBlockContentBytes || block.pack.size > kMaxObjectBytes ||
      uint64_t{block.pack_offset} + block.stored_size > block.pack.size) {
    return DataLossError(
        "invalid block {}: pack_offset {}, stored_size {}, content_size {}, pack size {}",
        block.hash, block.pack_offset, block.stored_size, block.content_size, block.pack.size);
  }
  return OkStatus();
}

std::string EncodeBlock(std::string_view content, int zstd_level, bool has_raw_literals) {
  std::string stored = Compress(content, zstd_level, has_raw_literals);
  if (stored.size() >= content.size()) stored = content;
  return stored;
}

Status VerifyBlock(const BlockRef& block, std::string_view stored) {
  if (stored.size() == block.stored_size && ComputeHash(stored) == block.hash) return OkStatus();
  return DataLossError("block at offset {} of pack {} fails verification", block.pack_offset,
                       block.pack.hash);
}

Status DecompressBlock(const BlockRef& block, std::string_view stored, std::span<char> output) {
  ZENITH_CHECK(output.size() == block.content_size && stored.size() == block.stored_size);
  if (block.IsCompressed()) return DecompressInto(stored, output);
  std::copy_n(stored.begin(), output.size(), output.begin());
  return OkStatus();
}

StatusOr<std::string> DecodeBlock(const BlockRef& block, std::string_view stored) {
  ZENITH_RETURN_IF_ERROR(VerifyBlock(block, stored));
  std::string content(block.content_size, '\0');
  ZENITH_RETURN_IF_ERROR(DecompressBlock(block, stored, content));
  return content;
}

}  // namespace zenith
