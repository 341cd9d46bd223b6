#include "publish/start_packs/fragment_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "publish/start_packs/trace_groups.h"

namespace zenith {
namespace {

struct StartBlock {
  std::vector<Fragment*> fragments;
  uint64_t size = 0;
  std::shared_ptr<PendingBlock> pending;
};

// Returns the blocks of the packs of `pack_group`, in reading order.
std::vector<StartBlock> CutBlocks(const TraceGroup& pack_group, uint64_t block_bytes) {
  std::vector<StartBlock> blocks;
  for (const TraceGroup& group : GroupForBlocks(pack_group.fragments)) {
    for (Fragment* fragment : group.fragments) {
      if (fragment == group.fragments.front() ||
          blocks.back().size + fragment->size > block_bytes) {
        blocks.emplace_back();
      }
      blocks.back().fragments.push_back(fragment);
      blocks.back().size += fragment->size;
    }
  }
  std::ranges::stable_sort(blocks, {},
                           [](const StartBlock& block) { return block.fragments.front()->order; });
  return blocks;
}

Status WriteBlock(StartBlock& block, PackWriter& pack_writer) {
  // A block is decoded as a whole, and compresses better with each file's fragments in file order.
  absl::flat_hash_map<const TracedFile*, size_t> file_ranks;
  for (const Fragment* fragment : block.fragments) {
    file_ranks.try_emplace(fragment->file, file_ranks.size());
  }
  std::ranges::sort(block.fragments, {}, [&](const Fragment* fragment) {
    return std::pair(file_ranks.at(fragment->file), fragment->offset);
  });
  std::string content(block.size, '\0');
  uint32_t block_offset = 0;
  for (Fragment* fragment : block.fragments) {
    ZENITH_RETURN_IF_ERROR(fragment->file->item.content->Read(
        fragment->offset, std::span(content).subspan(block_offset, fragment->size)));
    fragment->extent = {.block_offset = block_offset, .length = fragment->size};
    block_offset += fragment->size;
  }
  block.pending = pack_writer.AddPiece(content, PackWriter::kOwnBlockFileSize).block;
  return OkStatus();
}

}  // namespace

Status WriteFragments(std::span<Fragment* const> fragments, uint64_t block_bytes,
                      PackWriter& pack_writer) {
  std::vector<StartBlock> written_blocks;
  for (const TraceGroup& pack_group : GroupForPacks(fragments)) {
    pack_writer.EndPacks();
    for (StartBlock& block : CutBlocks(pack_group, block_bytes)) {
      ZENITH_RETURN_IF_ERROR(WriteBlock(block, pack_writer));
      written_blocks.push_back(std::move(block));
    }
  }
  pack_writer.Finish();
  for (const StartBlock& block : written_blocks) {
    const BlockRef ref = pack_writer.ResolveBlock(*block.pending);
    for (Fragment* fragment : block.fragments) fragment->extent->block = ref;
  }
  return OkStatus();
}

}  // namespace zenith
