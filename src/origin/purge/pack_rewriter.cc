#include "origin/purge/pack_rewriter.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr int kCompressionLevel = 3;

std::string_view GetStoredBytes(std::string_view pack, const BlockRef& block) {
  return pack.substr(std::min<size_t>(block.pack_offset, pack.size()), block.stored_size);
}

// Returns the end of the last range of `block` that begins before `limit`, or 0.
uint32_t FindRangeEnd(const BlockRanges& ranges, const BlockRef& block, uint64_t limit) {
  const auto found = ranges.find(block);
  if (found == ranges.end()) return 0;
  const auto next = found->second.lower_bound(static_cast<uint32_t>(limit));
  return next == found->second.begin() ? 0 : std::prev(next)->second;
}

bool CoversRanges(const BlockRanges& used_ranges, const BlockRanges& purged_ranges) {
  for (const auto& [block, ranges] : purged_ranges) {
    for (const auto& [begin, end] : ranges) {
      if (FindRangeEnd(used_ranges, block, begin + 1) < end) return false;
    }
  }
  return true;
}

// Stores the blocks of `used_ranges`, whose new stored bytes are `stored_blocks`.
StatusOr<std::vector<Relocation>> WriteBlocks(const BlockRanges& used_ranges,
                                              std::span<const std::string> stored_blocks,
                                              const ObjectWriter& writer) {
  std::vector<Relocation> relocations;
  for (auto next = used_ranges.begin(); next != used_ranges.end();) {
    std::string bytes;
    size_t count = 0;
    while (count < stored_blocks.size() &&
           bytes.size() + stored_blocks[count].size() <= kMaxObjectBytes) {
      bytes += stored_blocks[count++];
    }
    ZENITH_ASSIGN_OR_RETURN(const ObjectRef pack, WriteObject(writer, std::move(bytes)));
    uint32_t offset = 0;
    for (const std::string& stored : stored_blocks.first(count)) {
      const auto& [old_block, ranges] = *next++;
      const BlockRef block{pack, offset, static_cast<uint32_t>(stored.size()),
                           old_block.content_size, ComputeHash(stored)};
      offset += block.stored_size;
      for (const auto& [begin, end] : ranges) {
        relocations.push_back({old_block, {block, begin, end - begin}});
      }
    }
    stored_blocks = stored_blocks.subspan(count);
  }
  return relocations;
}

}  // namespace

bool OverlapsRange(const Extent& extent, const BlockRanges& ranges) {
  return extent.block && FindRangeEnd(ranges, *extent.block, extent.block_offset + extent.length) >
                             extent.block_offset;
}

Status AddSharingUsers(std::string_view pack, const BlockUsers& users,
                       const Fingerprints& fingerprints, SharedBytesByContent& shared_bytes) {
  for (const auto& [block, extents] : users) {
    ZENITH_ASSIGN_OR_RETURN(const std::string content,
                            DecodeBlock(block, GetStoredBytes(pack, block)));
    for (const auto& [offset, length, content_hash] : extents) {
      const uint64_t byte_count =
          CountSharedBytes(std::string_view(content).substr(offset, length), fingerprints);
      if (byte_count == 0) continue;
      shared_bytes[content_hash] = std::max(shared_bytes[content_hash], byte_count);
    }
  }
  return OkStatus();
}

StatusOr<std::optional<std::vector<Relocation>>> RewritePack(std::string_view pack,
                                                             const BlockRanges& used_ranges,
                                                             const BlockRanges& purged_ranges,
                                                             const Fingerprints& fingerprints,
                                                             const ObjectWriter& writer) {
  bool has_purged_bytes = !CoversRanges(used_ranges, purged_ranges);
  const auto search_bytes = [&](std::string_view bytes, size_t begin, size_t end) {
    has_purged_bytes =
        has_purged_bytes ||
        (begin < end && ContainsFingerprint(bytes.substr(begin, end - begin), fingerprints));
  };
  std::vector<std::string> stored_blocks;
  size_t pack_position = 0;
  for (const auto& [block, ranges] : used_ranges) {
    const std::string_view stored = GetStoredBytes(pack, block);
    ZENITH_ASSIGN_OR_RETURN(const std::string content, DecodeBlock(block, stored));
    search_bytes(pack, pack_position, block.pack_offset);
    pack_position = std::max<size_t>(pack_position, block.pack_offset + block.stored_size);
    std::string used_content(content.size(), '\0');
    for (const auto& [begin, end] : ranges) {
      used_content.replace(begin, end - begin, content, begin, end - begin);
    }
    // A delta may use every window of the purged file, and leave only a short secret unused.
    if (used_content != content) search_bytes(content, 0, content.size());
    stored_blocks.push_back(used_content == content ? std::string(stored)
                                                    : EncodeBlock(used_content, kCompressionLevel));
  }
  search_bytes(pack, pack_position, pack.size());
  if (!has_purged_bytes) return std::nullopt;
  return WriteBlocks(used_ranges, stored_blocks, writer);
}

}  // namespace zenith
