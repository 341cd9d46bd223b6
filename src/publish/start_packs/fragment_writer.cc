#include "publish/start_packs/fragment_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "publish/block_downloader.h"
#include "publish/start_packs/trace_groups.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

struct StartBlock {
  std::vector<Fragment*> fragments;
  uint64_t size = 0;
  uint64_t order = UINT64_MAX;
  const BlockRef* original = nullptr;  // If set, it is a copy of that, and has no fragments.
  std::shared_ptr<PendingBlock> pending;
};

// For each block that is copied, a fragment without a file that represents it in a TraceGroup.
std::map<BlockRef, Fragment> DescribeCopiedBlocks(std::span<Fragment* const> fragments,
                                                  const std::set<BlockRef>& copied_blocks) {
  std::map<BlockRef, Fragment> descriptions;
  for (const Fragment* fragment : fragments) {
    fragment->VisitKeptExtents([&](const Extent& extent) {
      const BlockRef& block = *extent.block;
      if (!copied_blocks.contains(block)) return;
      Fragment& description = descriptions[block];
      description.order =
          description.extent ? std::min(description.order, fragment->order) : fragment->order;
      description.traces |= fragment->traces;
      description.size = block.content_size;
      description.extent = extent;
    });
  }
  return descriptions;
}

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
  std::vector<Fragment*> new_fragments;
  for (Fragment* fragment : pack_group.fragments) {
    if (fragment->extent) {
      blocks.push_back({.order = fragment->order, .original = &*fragment->extent->block});
    } else {
      new_fragments.push_back(fragment);
    }
  }
  for (TraceGroup& group : GroupForBlocks(new_fragments, DeltaSize::kLiterals)) {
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
    AppendLiterals(fragment->matches, fragment->offset, bytes, content);
  }
  block.pending = pack_writer.AddPiece(content, PackWriter::kOwnBlockFileSize).block;
  return OkStatus();
}

// A block whose original cannot be downloaded stays without `pending`.
Status WriteBlocks(OriginClient& origin, std::span<StartBlock> blocks, PackWriter& pack_writer) {
  std::set<BlockRef> originals;
  std::map<BlockRef, std::string> stored_blocks;
  for (const StartBlock& block : blocks) {
    if (block.original != nullptr) stored_blocks[*originals.insert(*block.original).first];
  }
  const auto keep_block = [&](const BlockRef& block, std::string_view stored) {
    if (VerifyBlock(block, stored).ok()) stored_blocks.at(block) = stored;
    return OkStatus();
  };
  const Status status =
      DownloadBlocks(origin, originals, publish_tuning::kDownloadThreadCount, keep_block);
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) ZENITH_RETURN_IF_ERROR(status);
  for (StartBlock& block : blocks) {
    if (block.original == nullptr) {
      ZENITH_RETURN_IF_ERROR(WriteBlock(block, pack_writer));
    } else if (std::string& stored = stored_blocks.at(*block.original); !stored.empty()) {
      block.pending = pack_writer.AddStoredBlock(*block.original, std::move(stored),
                                                 PackWriter::kOwnBlockFileSize);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<uint64_t> WriteFragments(OriginClient& origin, std::span<Fragment* const> fragments,
                                  const std::set<BlockRef>& copied_blocks, uint64_t block_bytes,
                                  PackWriter& pack_writer) {
  std::map<BlockRef, Fragment> descriptions = DescribeCopiedBlocks(fragments, copied_blocks);
  std::vector<Fragment*> written_fragments;
  std::ranges::copy_if(fragments, back_inserter(written_fragments), &Fragment::HasNewBytes);
  for (auto& [block, description] : descriptions) written_fragments.push_back(&description);
  std::vector<StartBlock> written_blocks;
  for (const TraceGroup& pack_group : GroupForPacks(written_fragments, DeltaSize::kLiterals)) {
    pack_writer.EndPacks();
    std::vector<StartBlock> blocks = CutBlocks(pack_group, block_bytes);
    const size_t window_count = publish_tuning::kStreamWindowBytes / block_bytes;
    for (size_t index = 0; index < blocks.size(); index += window_count) {
      const size_t count = std::min(window_count, blocks.size() - index);
      ZENITH_RETURN_IF_ERROR(WriteBlocks(origin, {&blocks[index], count}, pack_writer));
    }
    std::ranges::move(blocks, back_inserter(written_blocks));
  }
  pack_writer.Finish();
  std::map<BlockRef, BlockRef> copies;
  uint64_t copied_bytes = 0;
  for (const StartBlock& block : written_blocks) {
    if (block.pending == nullptr) continue;
    const BlockRef ref = pack_writer.ResolveBlock(*block.pending);
    for (Fragment* fragment : block.fragments) fragment->extent->block = ref;
    if (block.original == nullptr) continue;
    copies[*block.original] = ref;
    copied_bytes += ref.content_size;
  }
  for (Fragment* fragment : fragments) {
    fragment->VisitKeptExtents([&](Extent& extent) {
      if (const auto found = copies.find(*extent.block); found != copies.end()) {
        extent.block = found->second;
      }
    });
  }
  return copied_bytes;
}

}  // namespace zenith
