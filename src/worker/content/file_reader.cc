#include "worker/content/file_reader.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace zenith {
namespace {

// A reader decompresses this many blocks itself; waking another thread costs as much as one.
constexpr size_t kOwnDecodeCount = 3;

// Returns false unless `cache` has exactly the parts of `extents` that `output` at `offset` needs.
bool TakeCheckpointPage(BlockCache& cache, std::span<const FileExtent> extents, uint64_t offset,
                        std::span<char> output) {
  bool has_block = false;
  const uint64_t page_bytes = getpagesize();
  for (const auto& [file_offset, extent] : extents) {
    const uint64_t end = std::min(offset + output.size(), file_offset + extent.length);
    for (uint64_t begin = std::max(offset, file_offset), size = 0; begin < end; begin += size) {
      size = std::min(end - begin, page_bytes - begin % page_bytes);
      const std::span<char> bytes = output.subspan(begin - offset, size);
      if (!extent.block) {
        std::ranges::fill(bytes, 0);
        continue;
      }
      const BlockPart part{*extent.block, extent.block_offset + (begin - file_offset), size};
      if (!cache.TakePart(part, bytes)) return false;
      has_block = true;
    }
  }
  return has_block;
}

}  // namespace

std::vector<BlockRef> ListBlocks(std::span<const FileExtent> extents) {
  std::vector<BlockRef> blocks;
  for (const FileExtent& item : extents) {
    const std::optional<BlockRef>& block = item.extent.block;
    if (block && (blocks.empty() || blocks.back() != *block)) blocks.push_back(*block);
  }
  return blocks;
}

Status FileReader::Read(const Entry& file, uint64_t offset, std::span<char> output,
                        LoadContext& loads) {
  ZENITH_RETURN_IF_ERROR(CopyRange(file, offset, output, loads, /*is_for_kernel=*/true));
  counters_.reads.Add();
  counters_.read_bytes.Add(output.size());
  return OkStatus();
}

StatusOr<std::string> FileReader::ReadRange(const Entry& file, uint64_t offset, uint64_t size,
                                            LoadContext& loads) {
  std::string bytes(std::min(size, file.size - std::min(offset, file.size)), '\0');
  ZENITH_RETURN_IF_ERROR(CopyRange(file, offset, bytes, loads, /*is_for_kernel=*/false));
  return bytes;
}

Status FileReader::CopyRange(const Entry& file, uint64_t offset, std::span<char> output,
                             LoadContext& loads, bool is_for_kernel) {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<FileExtent> extents,
                          catalogs_.MakeReader(loads).GetExtents(file, offset, output.size()));
  if (TakeCheckpointPage(cache_, extents, offset, output)) return OkStatus();
  // These references keep every block available, whatever the caches evict meanwhile.
  std::vector<StoredBlock> stored_blocks;
  std::vector<DecodedBlockPtr> decoded_blocks;
  std::vector<BlockRef> missing_blocks;
  for (const BlockRef& block : ListBlocks(extents)) {
    StoredBlock& stored = stored_blocks.emplace_back(StoredBlock{block});
    if (decoded_blocks.emplace_back(cache_.Find(block)) != nullptr) continue;
    if (auto outcome = loads.FindOutcome(block)) {
      ZENITH_ASSIGN_OR_RETURN(stored.bytes, *std::move(outcome));
    } else if (auto bytes = blocks_.FindInMemory(block)) {
      stored.bytes = *std::move(bytes);
    } else {
      missing_blocks.push_back(block);
    }
  }
  if (!missing_blocks.empty()) {
    const auto is_local = [this](const BlockRef& block) {
      return blocks_.Locate(block) == BlockStore::Location::kLocal;
    };
    if (is_for_kernel && !std::ranges::all_of(missing_blocks, is_local))
      counters_.read_misses.Add();
    blocks_.Load(std::move(missing_blocks), loads);
    return MakePendingError();
  }
  if (stored_blocks.size() > kOwnDecodeCount) {
    cache_.StartDecoding(std::span(stored_blocks).subspan(stored_blocks.size() / 2));
  }
  size_t block_index = 0;
  for (const auto& [file_offset, extent] : extents) {
    const uint64_t begin = std::max(offset, file_offset);
    const uint64_t end = std::min(offset + output.size(), file_offset + extent.length);
    char* destination = output.data() + (begin - offset);
    if (!extent.block) {
      std::memset(destination, 0, end - begin);
      continue;
    }
    if (stored_blocks[block_index].block != *extent.block) ++block_index;
    DecodedBlockPtr& decoded = decoded_blocks[block_index];
    if (decoded == nullptr) {
      ZENITH_ASSIGN_OR_RETURN(decoded, cache_.Decode(stored_blocks[block_index]));
    }
    std::memcpy(destination, decoded->content.get() + extent.block_offset + (begin - file_offset),
                end - begin);
    if (is_for_kernel) cache_.Consume(*extent.block, *decoded, end - begin);
  }
  return OkStatus();
}

}  // namespace zenith
