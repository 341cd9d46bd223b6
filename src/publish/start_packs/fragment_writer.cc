#include "publish/start_packs/fragment_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "publish/start_packs/trace_groups.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

struct StartBlock {
  std::vector<Fragment*> fragments;
  uint64_t size = 0;
  uint64_t order = UINT64_MAX;
  std::shared_ptr<PendingBlock> pending;
};

// Keeps the order in which the files first occur.
void SortByFile(std::span<Fragment*> fragments) {
  absl::flat_hash_map<const TracedFile*, size_t> file_ranks;
  for (const Fragment* fragment : fragments)
    file_ranks.try_emplace(fragment->file, file_ranks.size());
  std::ranges::sort(fragments, {}, [&](const Fragment* fragment) {
    return std::pair(file_ranks.at(fragment->file), fragment->offset);
  });
}

void SortWindowsByFile(std::span<Fragment*> fragments, uint64_t window_bytes) {
  while (!fragments.empty()) {
    size_t count = 0;
    for (uint64_t size = 0; count < fragments.size() && size < window_bytes; ++count) {
      size += fragments[count]->GetLiteralBytes();
    }
    SortByFile(fragments.first(count));
    fragments = fragments.subspan(count);
  }
}

void AppendBlocks(std::span<Fragment*> fragments, uint64_t block_bytes,
                  std::vector<StartBlock>& blocks) {
  const uint64_t single_file_bytes = std::min<uint64_t>(
      publish_tuning::kSingleFileBlockFactor * block_bytes, kMaxBlockContentBytes);
  SortWindowsByFile(fragments, publish_tuning::kReadOrderWindowBlockCount * block_bytes);
  for (Fragment* fragment : fragments) {
    const uint64_t size = fragment->GetLiteralBytes();
    if (fragment == fragments.front() ||
        blocks.back().size + size > (blocks.back().fragments.front()->file == fragment->file
                                         ? single_file_bytes
                                         : block_bytes)) {
      blocks.emplace_back();
    }
    StartBlock& block = blocks.back();
    block.fragments.push_back(fragment);
    block.size += size;
    block.order = std::min(block.order, fragment->order);
  }
}

// Returns the blocks of the packs of `pack_group`, in reading order.
std::vector<StartBlock> CutBlocks(const TraceGroup& pack_group, uint64_t block_bytes) {
  std::vector<StartBlock> blocks;
  for (TraceGroup& group : GroupForBlocks(pack_group.fragments, DeltaSize::kLiterals)) {
    // The next release probably replaces the literals of deltas again, so they get their own
    // blocks.
    const auto first_delta =
        std::stable_partition(group.fragments.begin(), group.fragments.end(),
                              [](const Fragment* fragment) { return fragment->matches.empty(); });
    AppendBlocks({group.fragments.begin(), first_delta}, block_bytes, blocks);
    AppendBlocks({first_delta, group.fragments.end()}, block_bytes, blocks);
  }
  std::ranges::stable_sort(blocks, {}, &StartBlock::order);
  return blocks;
}

Status WriteBlock(StartBlock& block, PackWriter& pack_writer) {
  std::string content;
  std::string bytes;
  for (Fragment* fragment : block.fragments) {
    bytes.resize(fragment->size);
    ZENITH_RETURN_IF_ERROR(fragment->file->item.content->Read(fragment->offset, bytes));
    fragment->extent = {.block_offset = static_cast<uint32_t>(content.size()),
                        .length = fragment->GetLiteralBytes()};
    VisitLiterals(fragment->matches, fragment->offset, fragment->size,
                  [&](uint64_t offset, uint64_t length) {
                    content.append(bytes, offset - fragment->offset, length);
                  });
  }
  block.pending = pack_writer.AddPiece(content, PackWriter::kOwnBlockFileSize).block;
  return OkStatus();
}

}  // namespace

Status WriteFragments(std::span<Fragment* const> fragments, uint64_t block_bytes,
                      PackWriter& pack_writer) {
  std::vector<StartBlock> written_blocks;
  for (const TraceGroup& pack_group : GroupForPacks(fragments, DeltaSize::kLiterals)) {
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
