#include "worker/content/file_reader.h"

#include <algorithm>
#include <cstring>

namespace zenith {
namespace {

// A reader decompresses this many blocks itself; waking another thread costs as much as one.
constexpr size_t kOwnDecodeCount = 3;

}  // namespace

std::vector<BlockRef> ListBlocks(std::span<const FileExtent> extents) {
  std::vector<BlockRef> blocks;
  for (const FileExtent& item : extents) {
    const std::optional<BlockRef>& block = item.extent.block;
    if (block && (blocks.empty() || blocks.back() != *block)) blocks.push_back(*block);
  }
  return blocks;
}

Status FileReader::StartLoading(std::span<const FileExtent> extents, FetchMode mode) {
  std::vector<BlockRef> blocks = ListBlocks(extents);
  std::erase_if(blocks, [&](const BlockRef& block) { return cache_.Contains(block); });
  const bool is_local = std::ranges::all_of(blocks, [&](const BlockRef& block) {
    return fetcher_.Locate(block) == BlockFetcher::Location::kLocal;
  });
  if (!is_local) {
    if (mode == FetchMode::kNonBlocking) return MakeWouldBlockError();
    counters_.read_misses.Add();
    fetcher_.FetchForReader(blocks);
  }
  if (blocks.size() > kOwnDecodeCount) {
    cache_.StartDecoding(std::span(blocks).subspan(blocks.size() / 2));
  }
  return OkStatus();
}

Status FileReader::CopyExtents(std::span<const FileExtent> extents, uint64_t offset,
                               std::span<char> output, FetchMode mode) {
  ZENITH_RETURN_IF_ERROR(CopyBlocks(extents, offset, output, mode, true));
  counters_.reads.Add();
  counters_.read_bytes.Add(output.size());
  return OkStatus();
}

StatusOr<std::string> FileReader::ReadRange(const TreeReader& reader, const Entry& file,
                                            uint64_t offset, uint64_t size) {
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(file, offset, size));
  std::string bytes(extents.empty() ? 0 : std::min(size, file.size - offset), '\0');
  fetcher_.StartFetch(ListBlocks(extents), FetchPriority::kSpeculative);
  ZENITH_RETURN_IF_ERROR(CopyBlocks(extents, offset, bytes, FetchMode::kBlocking, false));
  return bytes;
}

Status FileReader::CopyBlocks(std::span<const FileExtent> extents, uint64_t offset,
                              std::span<char> output, FetchMode mode, bool should_consume) {
  DecodedBlockPtr decoded;
  const BlockRef* decoded_block = nullptr;
  for (const auto& [file_offset, extent] : extents) {
    const uint64_t begin = std::max(offset, file_offset);
    const uint64_t end = std::min(offset + output.size(), file_offset + extent.length);
    char* destination = output.data() + (begin - offset);
    if (!extent.block) {
      std::memset(destination, 0, end - begin);
      continue;
    }
    if (decoded_block == nullptr || *decoded_block != *extent.block) {
      decoded_block = &*extent.block;
      ZENITH_ASSIGN_OR_RETURN(decoded, cache_.Load(*decoded_block, mode));
    }
    std::memcpy(destination, decoded->content.get() + extent.block_offset + (begin - file_offset),
                end - begin);
    if (should_consume) cache_.Consume(*decoded_block, *decoded, end - begin);
  }
  return OkStatus();
}

}  // namespace zenith
