#include "publish/archive_input.h"

#include <archive.h>
#include <zlib.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/text.h"

namespace zenith {
namespace {

constexpr size_t kFileBufferBytes = 256 * kKiB;
constexpr size_t kPlainReadBytes = 32 * kKiB;  // Small, because only the headers are needed.
constexpr size_t kFileTailBytes = 32;          // More than the header of a compressed stream.
constexpr size_t kMinRetainedBytes = 4 * kMiB;

}  // namespace

Status MakeCorruptArchiveError(const char* cause) {
  return InvalidArgumentError("the archive is truncated, corrupt or not in tar format ({})",
                              EscapeControlCharacters(cause == nullptr ? "" : cause));
}

ArchiveInput::ArchiveInput()
    : file_buffer_(kFileBufferBytes),
      file_(nullptr, gzclose),
      decompressor_(archive_read_new(), archive_read_free) {}

StatusOr<std::unique_ptr<ArchiveInput>> ArchiveInput::Open(FileDescriptor input) {
  std::unique_ptr<ArchiveInput> self(new ArchiveInput());
  // libarchive 3.6 ignores gzip checksums. zlib checks them, and passes other formats through.
  self->file_.reset(gzdopen(input.get(), "rb"));
  if (self->file_ == nullptr) return ErrnoError(errno, "cannot read the archive");
  input.Release();
  gzbuffer(self->file_.get(), kFileBufferBytes / 2);
  archive* handle = self->decompressor_.get();
  // Only compressions: libarchive would also extract the payload of an RPM or a uuencoded script.
  for (const int filter :
       {ARCHIVE_FILTER_BZIP2, ARCHIVE_FILTER_COMPRESS, ARCHIVE_FILTER_GRZIP, ARCHIVE_FILTER_GZIP,
        ARCHIVE_FILTER_LRZIP, ARCHIVE_FILTER_LZ4, ARCHIVE_FILTER_LZIP, ARCHIVE_FILTER_LZMA,
        ARCHIVE_FILTER_LZOP, ARCHIVE_FILTER_XZ, ARCHIVE_FILTER_ZSTD}) {
    archive_read_support_filter_by_code(handle, filter);
  }
  archive_clear_error(handle);  // The warnings about filters that need an external program.
  archive_read_support_format_raw(handle);
  archive_read_support_format_empty(handle);
  archive_entry* header = nullptr;
  int result = archive_read_open(handle, self.get(), nullptr, ReadFile, nullptr);
  if (result == ARCHIVE_OK) result = archive_read_next_header(handle, &header);
  self->is_empty_ = result == ARCHIVE_EOF && self->file_error_.empty();
  if (result != ARCHIVE_OK && !self->is_empty_) return self->MakeDecompressionError();
  return self;
}

std::unique_ptr<ArchiveInput> ArchiveInput::OpenPlainFile(SourceFile file, uint64_t padding_bytes) {
  std::unique_ptr<ArchiveInput> self(new ArchiveInput());
  self->padded_size_ = file.size + padding_bytes;
  self->plain_file_ = std::move(file);
  return self;
}

ssize_t ArchiveInput::ReadFile(archive* /*handle*/, void* input, const void** bytes) {
  auto& self = *static_cast<ArchiveInput*>(input);
  *bytes = self.file_buffer_.data();
  const int size = gzread(self.file_.get(), self.file_buffer_.data(), kFileBufferBytes);
  int error_code = Z_OK;
  const std::string_view message = gzerror(self.file_.get(), &error_code);
  if (error_code == Z_OK) {
    self.file_offset_ += size;
    const size_t tail_size = std::min<size_t>(size, kFileTailBytes);
    self.file_tail_.append(self.file_buffer_.data() + size - tail_size, tail_size);
    self.file_tail_.erase(0, std::max(self.file_tail_.size(), kFileTailBytes) - kFileTailBytes);
    return size;
  }
  // zlib starts its messages with "<fd:N>: ".
  self.file_error_ = message.substr(message.find(' ') + 1);
  return ARCHIVE_FATAL;
}

Status ArchiveInput::MakeDecompressionError() const {
  return MakeCorruptArchiveError(file_error_.empty() ? archive_error_string(decompressor_.get())
                                                     : file_error_.c_str());
}

bool ArchiveInput::HasVerifiedEnd() const {
  if (plain_file_.content != nullptr) return padded_size_ > plain_file_.size;
  return gzdirect(file_.get()) == 0 || archive_filter_count(decompressor_.get()) > 1;
}

// libarchive ends at the first of several lzma streams, and takes the first bytes of a further
// bzip2 or lz4 stream for trailing garbage if the input ends there.
Status ArchiveInput::CheckForUnreadStream() {
  archive* handle = decompressor_.get();
  const int filter = archive_filter_code(handle, 0);
  const uint64_t unread_size = file_offset_ - archive_filter_bytes(handle, -1);
  if (filter == ARCHIVE_FILTER_LZMA && (unread_size > 0 || gzgetc(file_.get()) >= 0)) {
    return MakeCorruptArchiveError("data follows its lzma stream");
  }
  if (unread_size == 0 || unread_size > file_tail_.size()) return OkStatus();
  const char first_byte = file_tail_[file_tail_.size() - unread_size];
  if ((filter == ARCHIVE_FILTER_BZIP2 && first_byte == 'B') ||
      (filter == ARCHIVE_FILTER_LZ4 && first_byte == '\x04')) {
    return MakeCorruptArchiveError("it ends in the header of a further stream");
  }
  return OkStatus();
}

StatusOr<std::string_view> ArchiveInput::ReadDecompressedBytes() {
  if (is_empty_) return std::string_view();
  const void* data = nullptr;
  size_t size = 0;
  la_int64_t offset = 0;
  const int result = archive_read_data_block(decompressor_.get(), &data, &size, &offset);
  if (result == ARCHIVE_EOF && file_error_.empty()) {
    ZENITH_RETURN_IF_ERROR(CheckForUnreadStream());
    return std::string_view();
  }
  if (result != ARCHIVE_OK) return MakeDecompressionError();
  return std::string_view(static_cast<const char*>(data), size);
}

StatusOr<std::string_view> ArchiveInput::ReadPlainBytes() {
  const uint64_t offset = window_offset_ + window_.size();
  const bool is_padding = offset >= plain_file_.size;
  const uint64_t end_offset = is_padding ? padded_size_ : plain_file_.size;
  const auto buffer = std::span(file_buffer_).first(std::min(kPlainReadBytes, end_offset - offset));
  if (is_padding) {
    std::ranges::fill(buffer, '\0');
  } else {
    ZENITH_RETURN_IF_ERROR(plain_file_.content->Read(offset, buffer));
  }
  return std::string_view(buffer.data(), buffer.size());
}

uint64_t ArchiveInput::SkipBytes(uint64_t max_size) {
  const uint64_t offset = window_offset_ + window_.size();
  max_size = std::min(max_size, plain_file_.size - std::min(plain_file_.size, offset));
  if (unread_size_ > 0 || max_size <= kTarRecordBytes) return 0;
  // FindAppendedArchive needs the record before an end marker.
  const uint64_t size = max_size - kTarRecordBytes;
  window_.clear();
  window_offset_ = offset + size;
  return size;
}

StatusOr<std::string_view> ArchiveInput::ReadNextBytes() {
  if (unread_size_ > 0) {
    return std::string_view(window_).substr(window_.size() - std::exchange(unread_size_, 0));
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string_view bytes, plain_file_.content != nullptr
                                                            ? ReadPlainBytes()
                                                            : ReadDecompressedBytes());
  if (bytes.empty()) return bytes;

  size_t discarded_size = std::max(released_offset_, window_offset_) - window_offset_;
  if (window_.size() - discarded_size > 2 * kMinRetainedBytes) {
    discarded_size = window_.size() - kMinRetainedBytes;
  }
  window_.erase(0, discarded_size);
  window_offset_ += discarded_size;
  window_ += bytes;
  return bytes;
}

StatusOr<std::string_view> ArchiveInput::PeekBytes(uint64_t offset, uint64_t size) {
  while (window_offset_ + window_.size() < offset + size) {
    ZENITH_ASSIGN_OR_RETURN(const std::string_view bytes, ReadNextBytes());
    if (bytes.empty()) return bytes;
  }
  return GetRecentBytes(offset, offset + size);
}

void ArchiveInput::ReleaseBytesBefore(uint64_t offset) {
  released_offset_ = offset - std::min(offset, kTarRecordBytes);
}

std::string_view ArchiveInput::GetRecentBytes(uint64_t begin_offset, uint64_t end_offset) const {
  begin_offset = std::max(begin_offset, window_offset_);
  return std::string_view(window_).substr(begin_offset - window_offset_, end_offset - begin_offset);
}

}  // namespace zenith
