#include "worker/content/block_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace zenith {
namespace {

constexpr uint64_t kSharedBudgetBytes = 96 * kMiB;
constexpr uint64_t kMinCapacityBytes = 32 * kMiB;
constexpr uint64_t kEntryOverheadBytes = 256;
constexpr int kMaxDecoderThreads = 8;
constexpr size_t kBlocksPerTask = 6;
constexpr size_t kMaxQueuedTasks = 128;

}  // namespace

BlockCache::BlockCache(BlockFetcher& fetcher, const CatalogCache& catalogs)
    : fetcher_(fetcher),
      catalogs_(catalogs),
      decoded_(kMinCapacityBytes),
      decoder_pool_("decoder", std::min(GetCoreCount(), kMaxDecoderThreads), kMaxQueuedTasks) {}

StatusOr<DecodedBlockPtr> BlockCache::Load(const BlockRef& block, FetchMode mode) {
  if (DecodedBlockPtr decoded = Find(block)) return decoded;
  StatusOr<DecodedBlockPtr> decoded = DecodeOnce(block, std::nullopt);
  if (mode == FetchMode::kNonBlocking || !IsWouldBlock(decoded.status())) return decoded;
  ZENITH_ASSIGN_OR_RETURN(StoredBlock fetched, fetcher_.WaitForFetch(block));
  return DecodeOnce(block, std::move(fetched));
}

StatusOr<DecodedBlockPtr> BlockCache::DecodeOnce(const BlockRef& block,
                                                 std::optional<StoredBlock> stored) {
  const Key key = MakeKey(block);
  {
    std::unique_lock lock(mutex_);
    decoding_ended_.wait(lock, [&] { return !decoding_.contains(key); });
    queued_.erase(key);
    if (DecodedBlockPtr decoded = Find(block)) return decoded;
    decoding_.insert(key);
  }
  const absl::Cleanup end_decoding = [&] {
    const std::lock_guard lock(mutex_);
    decoding_.erase(key);
    decoding_ended_.notify_all();
  };
  if (!stored) stored = fetcher_.LoadLocal(block);
  if (!stored) return MakeWouldBlockError();
  if (!stored->is_verified || stored->bytes.size() != block.stored_size) {
    ZENITH_RETURN_IF_ERROR(VerifyBlock(block, stored->bytes));
  }
  auto decoded = std::make_shared<DecodedBlock>();
  decoded->content = std::make_unique_for_overwrite<char[]>(block.content_size);
  ZENITH_RETURN_IF_ERROR(
      DecompressBlock(block, stored->bytes, {decoded->content.get(), block.content_size}));
  decoded_.SetCapacity(kSharedBudgetBytes -
                       std::min(catalogs_.GetTotalCost(), kSharedBudgetBytes - kMinCapacityBytes));
  decoded_.Insert(key, decoded, block.content_size + kEntryOverheadBytes);
  return decoded;
}

void BlockCache::StartDecoding(std::span<const BlockRef> blocks) {
  // With one core, decoding ahead only adds context switches.
  static const bool kHasSpareCores = GetCoreCount() > 1;
  if (!kHasSpareCores) return;
  std::vector<BlockRef> batch;
  const std::lock_guard lock(mutex_);
  for (const BlockRef& block : blocks) {
    const Key key = MakeKey(block);
    if (!decoded_.Contains(key) && !decoding_.contains(key) && queued_.insert(key).second) {
      batch.push_back(block);
    }
    if (batch.empty() || (batch.size() < kBlocksPerTask && &block != &blocks.back())) continue;
    if (!decoder_pool_.TrySubmit([this, batch] { DecodeQueued(batch); })) {
      for (const BlockRef& dropped : batch) queued_.erase(MakeKey(dropped));
      return;
    }
    batch.clear();
  }
}

void BlockCache::DecodeQueued(std::span<const BlockRef> blocks) {
  for (const BlockRef& block : blocks) {
    if (const std::lock_guard lock(mutex_); queued_.erase(MakeKey(block)) == 0) continue;
    DecodeOnce(block, std::nullopt).IgnoreError();  // A reader meets the same error.
  }
}

void BlockCache::Consume(const BlockRef& block, DecodedBlock& decoded, uint64_t byte_count) {
  if ((decoded.consumed_bytes += byte_count) >= block.content_size) decoded_.Erase(MakeKey(block));
}

}  // namespace zenith
