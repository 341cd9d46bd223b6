#include "publish/spool.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "publish/spool_file.h"

namespace zenith {
namespace {

constexpr size_t kBufferBytes = kMiB;
constexpr std::string_view kWriteContext = "cannot unpack it in $TMPDIR";

}  // namespace

Status Spool::WriteAt(uint64_t offset, std::string_view bytes) {
  if (offset != buffer_offset_ + buffer_.size() || buffer_.size() + bytes.size() > kBufferBytes) {
    ZENITH_RETURN_IF_ERROR(SubmitBuffer());
    buffer_offset_ = offset;
  }
  buffer_.reserve(kBufferBytes);
  buffer_ += bytes;
  return OkStatus();
}

Status Spool::SubmitBuffer() {
  if (buffer_.empty()) return OkStatus();
  if (file_ == nullptr) {
    ZENITH_ASSIGN_OR_RETURN(file_, CreateSpoolFile());
  }
  writer_.Submit([this, offset = buffer_offset_, bytes = std::exchange(buffer_, {})] {
    write_error_.Update(AddContext(file_->WriteAt(offset, bytes), kWriteContext));
  });
  return write_error_.GetStatus();
}

Status Spool::Flush() {
  ZENITH_RETURN_IF_ERROR(SubmitBuffer());
  writer_.WaitUntilIdle();
  // After a failed writeback, the kernel may evict the pages, and reads then return other bytes.
  if (file_ != nullptr) write_error_.Update(AddContext(file_->Sync(), kWriteContext));
  return write_error_.GetStatus();
}

Status Spool::Read(uint64_t offset, std::span<char> buffer) const {
  size_t size = 0;
  if (file_ != nullptr) {
    ZENITH_ASSIGN_OR_RETURN(size, file_->ReadAt(offset, buffer));
  }
  std::ranges::fill(buffer.subspan(size), '\0');
  return OkStatus();
}

std::string Spool::GetPath() const { return GetSpoolDirectory(); }

}  // namespace zenith
