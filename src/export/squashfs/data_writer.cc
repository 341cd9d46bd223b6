#include "export/squashfs/data_writer.h"

#include <fcntl.h>

#include "base/text.h"
#include "export/file_sink.h"

namespace zenith::squashfs {
namespace {

// Enough to keep the threads busy while the caller loads the next batch of files.
constexpr size_t kPendingBlocksPerThread = 32;
constexpr uint64_t kWritebackBytes = 8 * kMiB;

}  // namespace

DataWriter::DataWriter(File& image, uint64_t start_offset, Compression compression)
    : image_(image),
      compression_(compression),
      thread_count_(std::min(GetCoreCount(), kMaxThreadCount)),
      end_offset_(start_offset),
      compressors_("compress", thread_count_) {}

Status DataWriter::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kBlockBytes - remainder_.size());
    remainder_.reserve(kBlockBytes);
    remainder_ += part;
    bytes.remove_prefix(part.size());
    if (remainder_.size() == kBlockBytes)
      ZENITH_RETURN_IF_ERROR(SubmitBlock(std::exchange(remainder_, {}), /*may_be_hole=*/true));
  }
  return OkStatus();
}

StatusOr<ContentLocation> DataWriter::FinishFile() {
  ContentLocation location = {first_block_index_, CountBlocks() - first_block_index_};
  if (!remainder_.empty()) {
    if (fragment_.size() + remainder_.size() > kBlockBytes)
      ZENITH_RETURN_IF_ERROR(SubmitFragment());
    location.fragment_index = static_cast<uint32_t>(fragment_block_indexes_.size());
    location.fragment_offset = static_cast<uint32_t>(fragment_.size());
    fragment_.reserve(kBlockBytes);
    fragment_ += remainder_;
    remainder_.clear();
  }
  first_block_index_ = CountBlocks();
  return location;
}

Status DataWriter::Flush() {
  if (!fragment_.empty()) ZENITH_RETURN_IF_ERROR(SubmitFragment());
  while (!pending_blocks_.empty()) ZENITH_RETURN_IF_ERROR(WriteOldestBlock());
  return OkStatus();
}

Status DataWriter::SubmitFragment() {
  fragment_block_indexes_.push_back(CountBlocks());
  return SubmitBlock(std::exchange(fragment_, {}), /*may_be_hole=*/false);
}

Status DataWriter::SubmitBlock(std::string content, bool may_be_hole) {
  const auto task = std::make_shared<std::packaged_task<EncodedBlock()>>(
      [this, may_be_hole, content = std::move(content)]() mutable -> EncodedBlock {
        if (may_be_hole && IsAllZeros(content)) return {};
        std::optional<std::string> compressed = CompressBlock(compression_, content);
        if (compressed) return {*std::move(compressed)};
        return {std::move(content), /*is_compressed=*/false};
      });
  pending_blocks_.push_back(task->get_future());
  compressors_.Submit([task] { (*task)(); });
  if (pending_blocks_.size() <= kPendingBlocksPerThread * thread_count_) return OkStatus();
  return WriteOldestBlock();
}

Status DataWriter::WriteOldestBlock() {
  const auto [bytes, is_compressed] = pending_blocks_.front().get();
  pending_blocks_.pop_front();
  blocks_.push_back({end_offset_, static_cast<uint32_t>(bytes.size()) |
                                      (is_compressed ? 0 : kUncompressedBlockFlag)});
  ZENITH_RETURN_IF_ERROR(image_.WriteAt(end_offset_, bytes));
  end_offset_ += bytes.size();
  if (end_offset_ - synced_offset_ < kWritebackBytes) return OkStatus();
  // The disk then works during the compression, instead of in the final sync.
  sync_file_range(image_.descriptor(), static_cast<off_t>(synced_offset_),
                  static_cast<off_t>(end_offset_ - synced_offset_), SYNC_FILE_RANGE_WRITE);
  synced_offset_ = end_offset_;
  return OkStatus();
}

}  // namespace zenith::squashfs
