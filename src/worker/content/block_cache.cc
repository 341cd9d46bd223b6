#include "worker/content/block_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace zenith {
namespace {

constexpr int kMaxDecoderThreads = 4;
constexpr uint64_t kEntryOverheadBytes = 256;
constexpr uint64_t kPartCapacityDivisor = 2;
constexpr size_t kBlocksPerTask = 6;
constexpr size_t kMaxQueuedBlocks = 512;

}  // namespace

BlockCache::BlockCache(std::function<uint64_t()> get_capacity_bytes)
    : get_capacity_bytes_(std::move(get_capacity_bytes)),
      decoded_(get_capacity_bytes_()),
      parts_(get_capacity_bytes_() / kPartCapacityDivisor),
      decoder_pool_("decoder", std::min(GetCoreCount(), kMaxDecoderThreads)) {}

StatusOr<DecodedBlockPtr> BlockCache::Decode(const StoredBlock& stored) {
  const BlockRef& block = stored.block;
  const Key key = MakeKey(block);
  {
    MutexLock lock(mutex_);
    while (decoding_.contains(key)) decoding_ended_.wait(lock);
    queued_.erase(key);
    if (DecodedBlockPtr decoded = Find(block)) return decoded;
    decoding_.insert(key);
  }
  const absl::Cleanup end_decoding = [&] {
    const MutexLock lock(mutex_);
    decoding_.erase(key);
    decoding_ended_.notify_all();
  };
  auto decoded = std::make_shared<DecodedBlock>();
  decoded->content = std::make_unique_for_overwrite<char[]>(block.content_size);
  ZENITH_RETURN_IF_ERROR(
      DecompressBlock(block, stored.bytes.view, {decoded->content.get(), block.content_size}));
  decoded_.SetCapacity(get_capacity_bytes_());
  decoded_.Insert(key, decoded, block.content_size + kEntryOverheadBytes);
  return decoded;
}

void BlockCache::StartDecoding(std::span<const StoredBlock> blocks) {
  // With one core, decoding ahead only adds context switches.
  static const bool kHasSpareCores = GetCoreCount() > 1;
  if (!kHasSpareCores) return;
  std::vector<StoredBlock> batch;
  const MutexLock lock(mutex_);
  for (const StoredBlock& stored : blocks) {
    const Key key = MakeKey(stored.block);
    if (!stored.bytes.view.empty() && queued_.size() < kMaxQueuedBlocks &&
        !decoded_.Contains(key) && !decoding_.contains(key) && queued_.insert(key).second) {
      batch.push_back(stored);
    }
    if (batch.empty() || (batch.size() < kBlocksPerTask && &stored != &blocks.back())) continue;
    if (!decoder_pool_.TrySubmit([this, batch] { DecodeQueued(batch); })) {
      for (const StoredBlock& dropped : batch) queued_.erase(MakeKey(dropped.block));
      return;
    }
    batch.clear();
  }
}

void BlockCache::DecodeQueued(std::span<const StoredBlock> blocks) {
  for (const StoredBlock& stored : blocks) {
    if (const MutexLock lock(mutex_); queued_.erase(MakeKey(stored.block)) == 0) continue;
    Decode(stored).IgnoreError();  // A reader meets the same error.
  }
}

void BlockCache::InsertPart(const BlockPart& part, std::string_view content) {
  parts_.Insert(MakeKey(part), SharedBytes::FromString(std::string(content)),
                part.length + kEntryOverheadBytes);
}

bool BlockCache::TakePart(const BlockPart& part, std::span<char> output) {
  const std::optional<SharedBytes> bytes = parts_.Find(MakeKey(part));
  if (!bytes) return false;
  parts_.Erase(MakeKey(part));
  bytes->view.copy(output.data(), output.size());
  return true;
}

void BlockCache::Consume(const BlockRef& block, DecodedBlock& decoded, uint64_t byte_count) {
  if ((decoded.consumed_bytes += byte_count) >= block.content_size) Erase(block);
}

}  // namespace zenith
