#include "publish/pack_writer.h"

#include <chrono>

#include "publish/tuning.h"

namespace zenith {

using namespace publish_tuning;

PackWriter::PackWriter(const LayoutOptions& options, int thread_count, PackConsumer consumer)
    : options_(options),
      max_compressing_count_(thread_count * kCompressingBlocksPerThread),
      consumer_(std::move(consumer)),
      pool_("compress", thread_count) {}

PackWriter::Stream& PackWriter::GetStream(uint64_t file_size) {
  return streams_[IsLargeFile(file_size) ? 1 : 0];
}

void PackWriter::SkipPiece(uint64_t size, uint64_t file_size) {
  GetStream(file_size).skipped_bytes += size;
}

PieceLocation PackWriter::AddPiece(std::string_view bytes, uint64_t file_size) {
  Stream& stream = GetStream(file_size);
  OpenBlock& shared_block = stream.shared_block;
  if (std::exchange(stream.skipped_bytes, 0) >= kGapBlockCount * options_.block_bytes) {
    if (shared_block.content.size() >= options_.block_bytes / kMinBlockDivisor) {
      CompressBlock(stream, std::exchange(shared_block, {}));
    }
    stream.boundary = std::max(stream.boundary, Boundary::kGap);
  }
  if (!IsSharingBlock(bytes.size(), file_size)) {
    auto block = std::make_shared<PendingBlock>();
    CompressBlock(stream, {block, std::string(bytes)});
    return {block, 0};
  }
  return AppendToSharedBlock(stream, bytes, options_.block_bytes);
}

PieceLocation PackWriter::AddLiterals(std::string_view bytes) {
  return AppendToSharedBlock(streams_.back(), bytes, options_.block_bytes / kLiteralBlockDivisor);
}

PieceLocation PackWriter::AppendToSharedBlock(Stream& stream, std::string_view bytes,
                                              uint64_t block_bytes) {
  OpenBlock& shared_block = stream.shared_block;
  if (shared_block.block != nullptr && shared_block.content.size() + bytes.size() > block_bytes) {
    CompressBlock(stream, std::exchange(shared_block, {}));
  }
  if (shared_block.block == nullptr) {
    shared_block.block = std::make_shared<PendingBlock>();
    shared_block.content.reserve(block_bytes);
  }
  const auto block_offset = static_cast<uint32_t>(shared_block.content.size());
  shared_block.content += bytes;
  return {shared_block.block, block_offset};
}

std::shared_ptr<PendingBlock> PackWriter::AddStoredBlock(const BlockRef& block, std::string stored,
                                                         uint64_t file_size) {
  auto pending = std::make_shared<PendingBlock>(PendingBlock{block});
  QueueBlock(GetStream(file_size), pending).set_value(std::move(stored));
  return pending;
}

void PackWriter::EndPacks() {
  for (Stream& stream : streams_) stream.boundary = Boundary::kEndOfPack;
}

void PackWriter::Restart() {
  for (Stream& stream : streams_) {
    if (stream.shared_block.block != nullptr) {
      CompressBlock(stream, std::exchange(stream.shared_block, {}));
    }
    stream.skipped_bytes = 0;
  }
  EndPacks();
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
  for (Stream& stream : streams_) {
    if (stream.shared_block.block != nullptr) {
      CompressBlock(stream, std::exchange(stream.shared_block, {}));
    }
    while (!compressing_blocks_.empty()) PackOldestBlock();
    if (!stream.pack_blocks.empty()) SealPack(stream);
  }
}

std::promise<std::string> PackWriter::QueueBlock(Stream& stream,
                                                 std::shared_ptr<PendingBlock> block) {
  if (compressing_blocks_.size() >= max_compressing_count_) PackOldestBlock();
  std::promise<std::string> stored;
  compressing_blocks_.push_back({&stream, std::exchange(stream.boundary, Boundary::kNone),
                                 std::move(block), stored.get_future()});
  return stored;
}

void PackWriter::CompressBlock(Stream& stream, OpenBlock open_block) {
  auto stored = std::make_shared<std::promise<std::string>>(QueueBlock(stream, open_block.block));
  pool_.Submit([this, stored, input = std::move(open_block)] {
    std::string bytes = EncodeBlock(input.content, options_.zstd_level, options_.has_raw_literals);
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
  Stream& stream = *oldest.stream;
  const uint64_t max_bytes =
      options_.pack_bytes / (oldest.boundary == Boundary::kGap ? kMinPackDivisor : 1);
  if (!stream.pack_blocks.empty() && (oldest.boundary == Boundary::kEndOfPack ||
                                      stream.pack_bytes.size() + stored.size() > max_bytes)) {
    SealPack(stream);
  }
  if (stream.pack_blocks.empty()) stream.pack_bytes.reserve(options_.pack_bytes);
  oldest.block->ref.pack_offset = stream.pack_bytes.size();
  stream.pack_bytes += stored;
  stream.pack_blocks.push_back(std::move(oldest.block));
}

void PackWriter::SealPack(Stream& stream) {
  auto promise = std::make_shared<std::promise<ObjectRef>>();
  const std::shared_future<ObjectRef> pack = promise->get_future();
  for (const auto& block : std::exchange(stream.pack_blocks, {})) block->pack = pack;
  pool_.Submit([this, promise, bytes = std::exchange(stream.pack_bytes, {})]() mutable {
    const ObjectRef ref = MakeObjectRef(bytes);
    promise->set_value(ref);
    consumer_(ref, std::move(bytes));
  });
}

}  // namespace zenith
