#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "publish/source.h"

struct archive;
struct gzFile_s;

namespace zenith {

inline constexpr uint64_t kTarBlockBytes = 512;
// The unit in which tar programs write by default.
inline constexpr uint64_t kTarRecordBytes = 20 * kTarBlockBytes;

inline constexpr std::string_view kNoArchiveContext = "expected a directory or a tar archive";

// The decompressed bytes of an archive. The most recent ones stay accessible by offset, because
// libarchive's tar reader does not expose the text of a pax header. Not thread-safe.
class ArchiveInput {
 public:
  // `input` may be a pipe, and is plain or compressed.
  static StatusOr<std::unique_ptr<ArchiveInput>> Open(FileDescriptor input);
  // Reads the uncompressed `file`, followed by `padding_bytes` zeros. Only a file whose digest
  // is verified may be padded.
  static std::unique_ptr<ArchiveInput> OpenPlainFile(SourceFile file, uint64_t padding_bytes = 0);

  // Its content is null unless this object comes from OpenPlainFile.
  const SourceFile& plain_file() const { return plain_file_; }
  // True if a compressed stream or a digest shows that no part of the input is missing.
  bool HasVerifiedEnd() const;
  // Omits up to `max_size` of the next bytes without reading them, and returns how many.
  uint64_t SkipBytes(uint64_t max_size);

  // Returns the next bytes, valid until the next call, or none at the end.
  StatusOr<std::string_view> ReadNextBytes();
  // Returns the `size` bytes at `offset`, which must not be released, or none at the end. They are
  // valid until the next call that is not const.
  StatusOr<std::string_view> PeekBytes(uint64_t offset, uint64_t size);
  // Makes ReadNextBytes continue at `offset`, which was just passed to PeekBytes.
  void SeekTo(uint64_t offset) { unread_size_ = window_offset_ + window_.size() - offset; }
  // Allows the bytes more than kTarRecordBytes before `offset` to be discarded.
  void ReleaseBytesBefore(uint64_t offset);
  // Returns the retained part of [begin_offset, end_offset): at least the last 4 MiB that were read
  // and not released.
  std::string_view GetRecentBytes(uint64_t begin_offset, uint64_t end_offset) const;

 private:
  ArchiveInput();

  static ssize_t ReadFile(archive* handle, void* input, const void** bytes);
  Status MakeDecompressionError() const;
  Status CheckForUnreadStream();
  StatusOr<std::string_view> ReadPlainBytes();
  StatusOr<std::string_view> ReadDecompressedBytes();

  SourceFile plain_file_;
  uint64_t padded_size_ = 0;  // Of plain_file_.
  std::vector<char> file_buffer_;
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
  std::string file_error_;
  uint64_t file_offset_ = 0;  // The bytes of file_ that the decompressor has received.
  std::string file_tail_;     // The last few of them.
  std::unique_ptr<archive, int (*)(archive*)> decompressor_;
  bool is_empty_ = false;  // The decompressor has no stream to read.
  std::string window_;
  uint64_t window_offset_ = 0;
  uint64_t released_offset_ = 0;
  uint64_t unread_size_ = 0;  // At the end of window_.
};

// The error for input that cannot be decoded. `cause` is a library's message, and may be null.
Status MakeCorruptArchiveError(const char* cause);

}  // namespace zenith
