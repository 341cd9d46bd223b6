#include "client/file_reader.h"

#include <algorithm>
#include <cstring>

namespace zenith {
namespace {

// Decompressing a block takes about as long as handing the read to another thread and back.
constexpr size_t kMaxNonBlockingDecodes = 2;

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
  const bool is_blocking = mode == FetchMode::kBlocking;
  if (is_local) {
    // The reader decompresses the first block itself.
    if (blocks.size() > 1) cache_.StartDecoding(std::span(blocks).subspan(1));
    return is_blocking || blocks.size() <= kMaxNonBlockingDecodes ? OkStatus()
                                                                  : MakeWouldBlockError();
  }
  std::function<void(const Status&)> decode_others;
  if (blocks.size() > 1) {
    decode_others = [this, blocks](const Status&) {
      cache_.StartDecoding(std::span(blocks).subspan(1));
    };
  }
  if (fetcher_.StartFetch(blocks, FetchPriority::kDemand, std::move(decode_others)) > 0) {
    counters_.read_misses.Add();
  }
  return is_blocking ? OkStatus() : MakeWouldBlockError();
}

Status FileReader::CopyExtents(std::span<const FileExtent> extents, uint64_t offset,
                               std::span<char> output, FetchMode mode) {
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
    cache_.Consume(*decoded_block, *decoded, end - begin);
  }
  counters_.reads.Add();
  counters_.read_bytes.Add(output.size());
  return OkStatus();
}

}  // namespace zenith
