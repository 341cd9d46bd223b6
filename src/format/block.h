// Blocks: the independently verifiable pieces of a pack. A pack is its blocks, concatenated.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "format/object_ref.h"

namespace zenith {

inline constexpr uint32_t kMaxBlockContentBytes = kMiB;

struct BlockRef {
  // The block is a zstd frame if stored_size < content_size, and the content itself otherwise.
  bool IsCompressed() const { return stored_size < content_size; }
  friend auto operator<=>(const BlockRef&, const BlockRef&) = default;

  ObjectRef pack;
  uint32_t pack_offset = 0;
  uint32_t stored_size = 0;
  uint32_t content_size = 0;
  Hash hash;  // Of the stored bytes.
};

// Returns kDataLoss unless the sizes are within the limits and the block lies inside its pack.
Status ValidateBlockRef(const BlockRef& block);

// Returns the stored bytes for `content`: a zstd frame, or `content` if that is no larger.
std::string EncodeBlock(std::string_view content, int zstd_level, bool has_raw_literals = false);

// Returns kDataLoss unless `stored` has the size and hash of `block`.
Status VerifyBlock(const BlockRef& block, std::string_view stored);

// Writes the content of already verified `stored` bytes to `output`, of block.content_size bytes.
Status DecompressBlock(const BlockRef& block, std::string_view stored, std::span<char> output);

// Verifies `stored` and returns its content.
StatusOr<std::string> DecodeBlock(const BlockRef& block, std::string_view stored);

}  // namespace zenith
