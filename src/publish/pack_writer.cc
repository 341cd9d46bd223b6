#include "publish/pack_writer.h"

#include <chrono>

namespace zenith {
namespace {

constexpr size_t kCompressingBlocksPerThread = 8;

}  // namespace

PackWriter::PackWriter(const LayoutOptions& options, int thread_count, PackConsumer consumer)
    : options_(options),
      max_compressing_count_(thread_count * kCompressingBlocksPerThread),
      consumer_(std::move(consumer)),
      pool_("compress", thread_count) {}

PieceLocation PackWriter::AddPiece(std::string_view bytes) {
  if (bytes.size() >= options_.block_bytes / 2) {
    auto block = std::make_shared<PendingBlock>();
    CompressBlock({block, std::string(bytes)});
    return {block, 0};
  }
  if (shared_block_.content.size() + bytes.size() > options_.block_bytes) {
    CompressBlock(std::exchange(shared_block_, {}));
  }
  if (shared_block_.block == nullptr) {
    shared_block_.block = std::make_shared<PendingBlock>();
    shared_block_.content.reserve(options_.block_bytes);
  }
  const auto block_offset = static_cast<uint32_t>(shared_block_.content.size());
  shared_block_.content += bytes;
  return {shared_block_.block, block_offset};
}

bool PackWriter::IsResolved(const PendingBlock& block) {
  return block.pack.valid() &&
         block.pack.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

BlockRef PackWriter::ResolveBlock(const PendingBlock& block) {
  while (!block.pack.valid() && !compressing_blocks_.empty()) PackOldestBlock();
  if (!block.pack.valid()) FlushOpenBlocks();
  BlockRef ref = block.ref;
  ref.pack = block.pack.get();
  return ref;
}

void PackWriter::Finish() {
  FlushOpenBlocks();
  pool_.WaitUntilIdle();
}

void PackWriter::FlushOpenBlocks() {
  if (shared_block_.block != nullptr) CompressBlock(std::exchange(shared_block_, {}));
  while (!compressing_blocks_.empty()) PackOldestBlock();
  if (!pack_blocks_.empty()) SealPack();
}

void PackWriter::CompressBlock(OpenBlock open_block) {
  if (compressing_blocks_.size() >= max_compressing_count_) PackOldestBlock();
  auto stored = std::make_shared<std::promise<std::string>>();
  compressing_blocks_.push_back({open_block.block, stored->get_future()});
  pool_.Submit([this, stored, input = std::move(open_block)] {
    std::string bytes = EncodeBlock(input.content, options_.zstd_level);
    input.block->ref.content_size = input.content.size();
    input.block->ref.stored_size = bytes.size();
    input.block->ref.hash = ComputeHash(bytes);
    stored->set_value(std::move(bytes));
  });
}

void PackWriter::PackOldestBlock() {
  CompressingBlock oldest = std::move(compressing_blocks_.front());
  compressing_blocks_.pop_front();
  const std::string stored = oldest.stored.get();
  if (!pack_blocks_.empty() && pack_bytes_.size() + stored.size() > options_.pack_bytes) SealPack();
  if (pack_blocks_.empty()) pack_bytes_.reserve(options_.pack_bytes);
  oldest.block->ref.pack_offset = pack_bytes_.size();
  pack_bytes_ += stored;
  pack_blocks_.push_back(std::move(oldest.block));
}

void PackWriter::SealPack() {
  auto promise = std::make_shared<std::promise<ObjectRef>>();
  const std::shared_future<ObjectRef> pack = promise->get_future();
  for (const auto& block : std::exchange(pack_blocks_, {})) block->pack = pack;
  pool_.Submit([this, promise, bytes = std::exchange(pack_bytes_, {})]() mutable {
    const ObjectRef ref = MakeObjectRef(bytes);
    promise->set_value(ref);
    consumer_(ref, std::move(bytes));
  });
}

}  // namespace zenith
