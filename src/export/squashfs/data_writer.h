#pragma once

#include <deque>
#include <future>

#include "base/file_system.h"
#include "base/thread_pool.h"
#include "export/squashfs/encoding.h"

namespace zenith::squashfs {

inline constexpr int kMaxThreadCount = 32;

struct StoredBlock {
  uint64_t offset = 0;      // In the image.
  uint32_t size_field = 0;  // The stored size, and a flag if it is not compressed. 0 is a hole.
};

// Where a file's content is: consecutive whole blocks, and the remainder in a shared fragment.
struct ContentLocation {
  uint64_t first_block_index = 0;
  uint64_t block_count = 0;
  uint32_t fragment_index = kNoIndex;
  uint32_t fragment_offset = 0;
};

// Writes the content of one file after another. It compresses on all cores, and its output does not
// depend on their number. Not thread-safe.
class DataWriter {
 public:
  // `image` must outlive the writer.
  DataWriter(File& image, uint64_t start_offset, Compression compression);

  // Extends the current file.
  Status Append(std::string_view bytes);
  // Ends the current file, and begins the next.
  StatusOr<ContentLocation> FinishFile();
  // Writes all pending blocks. The accessors are valid afterwards.
  Status Flush();

  uint64_t end_offset() const { return end_offset_; }
  const std::vector<StoredBlock>& blocks() const { return blocks_; }
  // The index in blocks() of each fragment.
  const std::vector<uint64_t>& fragment_block_indexes() const { return fragment_block_indexes_; }

 private:
  struct EncodedBlock {
    std::string bytes;  // Empty for a hole.
    bool is_compressed = true;
  };

  uint64_t CountBlocks() const { return blocks_.size() + pending_blocks_.size(); }
  Status SubmitBlock(std::string content, bool may_be_hole);
  Status SubmitFragment();
  Status WriteOldestBlock();

  File& image_;
  const Compression compression_;
  const int thread_count_;
  uint64_t end_offset_;
  uint64_t synced_offset_ = 0;      // The kernel was asked to write back the bytes before it.
  uint64_t first_block_index_ = 0;  // Of the current file.
  std::string remainder_;           // Of the current file, after its whole blocks.
  std::string fragment_;
  std::vector<StoredBlock> blocks_;
  std::vector<uint64_t> fragment_block_indexes_;
  std::deque<std::future<EncodedBlock>> pending_blocks_;
  ThreadPool compressors_;
};

}  // namespace zenith::squashfs
