#include "publish/block_downloader.h"

#include <map>

#include "base/thread_pool.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

// The blocks of one request.
struct BlockRun {
  std::vector<const BlockRef*> blocks;
  uint64_t end_offset = 0;  // In their pack.
};

std::vector<BlockRun> GroupBlocks(const std::set<BlockRef>& blocks) {
  std::vector<BlockRun> runs;
  for (const BlockRef& block : blocks) {
    if (runs.empty() || runs.back().blocks.front()->pack != block.pack ||
        block.pack_offset > runs.back().end_offset + publish_tuning::kMaxDownloadGapBytes) {
      runs.emplace_back();
    }
    BlockRun& run = runs.back();
    run.blocks.push_back(&block);
    run.end_offset = std::max<uint64_t>(run.end_offset, block.pack_offset + block.stored_size);
  }
  return runs;
}

}  // namespace

Status DownloadBlocks(OriginClient& origin, const std::set<BlockRef>& blocks, int thread_count,
                      const std::function<Status(const BlockRef&, std::string_view)>& consume) {
  const std::vector<BlockRun> runs = GroupBlocks(blocks);
  return RunInParallel(runs.size(), thread_count, [&](size_t index) -> Status {
    const BlockRun& run = runs[index];
    const BlockRef& first = *run.blocks.front();
    ZENITH_ASSIGN_OR_RETURN(
        const std::string bytes,
        origin.GetObjectRange(first.pack, first.pack_offset, run.end_offset - first.pack_offset));
    for (const BlockRef* block : run.blocks) {
      const uint64_t offset = block->pack_offset - first.pack_offset;
      ZENITH_RETURN_IF_ERROR(
          consume(*block, std::string_view(bytes).substr(offset, block->stored_size)));
    }
    return OkStatus();
  });
}

Status DownloadExtents(OriginClient& origin, std::span<const FileExtent> extents, int thread_count,
                       const std::function<Status(uint64_t, std::string_view)>& consume) {
  std::set<BlockRef> blocks;
  std::map<BlockRef, std::vector<const FileExtent*>> users;
  for (const FileExtent& next : extents) {
    blocks.insert(*next.extent.block);
    users[*next.extent.block].push_back(&next);
  }
  const auto decode_block = [&](const BlockRef& block, std::string_view stored) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const std::string content, DecodeBlock(block, stored));
    for (const FileExtent* user : users.at(block)) {
      const auto& [file_offset, extent] = *user;
      ZENITH_RETURN_IF_ERROR(consume(
          file_offset, std::string_view(content).substr(extent.block_offset, extent.length)));
    }
    return OkStatus();
  };
  return DownloadBlocks(origin, blocks, thread_count, decode_block);
}

}  // namespace zenith
