#include "publish/compaction/compactor.h"

#include "catalog/tree_builder.h"
#include "publish/block_downloader.h"
#include "publish/start_packs/published_source.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// The used ranges of a block stay together, because a purge finds a short one only by the scan
// window of another (see PreserveScanWindows).
struct BlockMove {
  const BlockRanges::mapped_type* used_ranges = nullptr;
  bool is_copy =
      false;          // The block keeps its stored bytes, and thus its copies in workers' caches.
  std::string bytes;  // Those, or else its used content. Empty once written.
  std::shared_ptr<PendingBlock> new_block;
  std::map<uint32_t, uint32_t> new_offsets;  // By the old offset of each range, unless `is_copy`.
};

using BlockMoves = std::map<BlockRef, BlockMove>;

Status LoadBlock(const BlockRef& block, std::string_view stored, BlockMove& move) {
  if (move.is_copy && block.IsCompressed() && GetUsedFraction(block, *move.used_ranges) < 1) {
    ZENITH_ASSIGN_OR_RETURN(const double fraction,
                            MeasureUsedFraction(block, stored, *move.used_ranges));
    move.is_copy = fraction >= kCompactUtilization;
  }
  if (move.is_copy) {
    move.bytes = stored;
    return VerifyBlock(block, stored);
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string content, DecodeBlock(block, stored));
  for (const auto& [begin, end] : *move.used_ranges) move.bytes.append(content, begin, end - begin);
  return OkStatus();
}

void WriteBlock(const BlockRef& block, BlockMove& move, PackWriter& pack_writer) {
  if (move.is_copy) {
    move.new_block = pack_writer.AddStoredBlock(block, std::move(move.bytes), /*file_size=*/0);
    return;
  }
  auto [new_block, offset] = pack_writer.AddPiece(std::string(std::move(move.bytes)), 0);
  move.new_block = std::move(new_block);
  for (const auto& [begin, end] : *move.used_ranges) {
    move.new_offsets[begin] = std::exchange(offset, offset + end - begin);
  }
}

// Moves the first of `packs`, as many as fit in memory, and returns their number.
StatusOr<size_t> MovePacks(OriginClient& origin, std::span<const SparsePack> packs,
                           PackWriter& pack_writer, BlockMoves& moves) {
  std::set<BlockRef> blocks;
  size_t count = 0;
  for (uint64_t byte_count = 0; count < packs.size() && byte_count < kStreamWindowBytes; ++count) {
    for (const auto& [block, ranges] : packs[count].used_ranges) {
      blocks.insert(block);
      moves[block] = {&ranges, GetUsedFraction(block, ranges) >= kCompactUtilization};
      byte_count += block.content_size;
    }
  }
  ZENITH_RETURN_IF_ERROR(DownloadBlocks(origin, blocks, kDownloadThreadCount,
                                        [&](const BlockRef& block, std::string_view stored) {
                                          return LoadBlock(block, stored, moves.at(block));
                                        }));
  for (const SparsePack& pack : packs.first(count)) {
    for (const auto& [block, ranges] : pack.used_ranges) {
      WriteBlock(block, moves.at(block), pack_writer);
    }
  }
  return count;
}

Status RelocateFile(const TreeReader& reader, const BlockMoves& moves, PackWriter& pack_writer,
                    Entry& file) {
  ZENITH_ASSIGN_OR_RETURN(auto extents, reader.GetExtents(file, 0, file.size));
  bool has_moved = false;
  for (auto& [file_offset, extent] : extents) {
    const auto found = extent.block ? moves.find(*extent.block) : moves.end();
    if (found == moves.end()) continue;
    const BlockMove& move = found->second;
    has_moved = true;
    extent.block = pack_writer.ResolveBlock(*move.new_block);
    if (move.is_copy) continue;
    const auto& [old_offset, new_offset] =
        *std::prev(move.new_offsets.upper_bound(extent.block_offset));
    extent.block_offset = extent.block_offset - old_offset + new_offset;
  }
  if (!has_moved) return OkStatus();
  file.extent_pages.clear();
  file.extents.clear();
  for (const auto& [file_offset, extent] : extents) file.extents.push_back(extent);
  return OkStatus();
}

}  // namespace

StatusOr<ObjectRef> CompactTree(const DraftStore& draft, const EntryPtr& top,
                                std::span<const SparsePack> packs, PackWriter& pack_writer,
                                ObjectWriter catalog_writer) {
  BlockMoves moves;
  while (!packs.empty()) {
    ZENITH_ASSIGN_OR_RETURN(const size_t count,
                            MovePacks(draft.origin(), packs, pack_writer, moves));
    packs = packs.subspan(count);
  }
  pack_writer.Finish();
  TreeBuilder builder(std::move(catalog_writer));
  const std::unique_ptr<Source> source = OpenPublishedSource(draft.reader(), top);
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(std::optional<SourceItem> item, source->ReadNextItem());
    if (!item) return builder.Finish();
    Entry& entry = item->entry;
    if (item->ends_directory) {
      ZENITH_RETURN_IF_ERROR(builder.EndDirectory());
    } else if (entry.is_directory()) {
      ZENITH_RETURN_IF_ERROR(builder.BeginDirectory(std::move(entry)));
    } else {
      if (entry.is_file()) {
        ZENITH_RETURN_IF_ERROR(RelocateFile(draft.reader(), moves, pack_writer, entry));
      }
      ZENITH_RETURN_IF_ERROR(builder.AddEntry(std::move(entry)));
    }
  }
}

}  // namespace zenith
