#include "publish/archive_reader.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/stat.h>
#include <zlib.h>

#include <cerrno>
#include <utility>

#include "base/text.h"
#include "format/path.h"
#include "publish/source.h"

namespace zenith {
namespace {

constexpr size_t kInputBufferBytes = 256 * kKiB;
constexpr int64_t kTarRecordBytes = 512;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

std::string_view ToView(const char* text) { return text == nullptr ? "" : text; }

// In the C locale, libarchive warns about a pax name that is not ASCII and keeps its bytes. That is
// the required result: in a UTF-8 locale it would normalize the name.
bool IsNameConversionWarning(archive* handle) {
  return ToView(archive_error_string(handle)).find("can't be converted") != std::string_view::npos;
}

StatusOr<ArchiveMember> ConvertHeader(archive_entry* header) {
  ArchiveMember member;
  member.path = ToView(archive_entry_pathname(header));
  Entry& entry = member.entry;
  const int64_t size = archive_entry_size(header);
  const char* hard_link_target = archive_entry_hardlink(header);
  if (hard_link_target != nullptr && size == 0) {
    member.hard_link_target = hard_link_target;
    return member;
  }
  const mode_t mode = archive_entry_mode(header);
  if (S_ISREG(mode)) {
    entry.size = size;
  } else if (S_ISDIR(mode)) {
    entry.type = EntryType::kDirectory;
  } else if (S_ISLNK(mode)) {
    entry = MakeSymlinkEntry("", std::string(ToView(archive_entry_symlink(header))));
    if (entry.size == 0 || entry.size > kMaxSymlinkTargetBytes) {
      return InvalidArgumentError("symlink {} has a target of {} bytes; expected 1 to {}",
                                  Quote(member.path), entry.size, kMaxSymlinkTargetBytes);
    }
  } else {
    return MakeUnsupportedTypeError(member.path, mode);
  }
  const int64_t uid = archive_entry_uid(header);
  const int64_t gid = archive_entry_gid(header);
  const int64_t nanoseconds = archive_entry_mtime_nsec(header);
  if (size < 0 || !std::in_range<uint32_t>(uid) || !std::in_range<uint32_t>(gid) ||
      nanoseconds < 0 || nanoseconds >= kNanosecondsPerSecond) {
    return InvalidArgumentError("{} has size {}, uid {}, gid {} or mtime out of range",
                                Quote(member.path), size, uid, gid);
  }
  if (!entry.is_symlink()) entry.mode = mode & ALLPERMS;
  entry.uid = uid;
  entry.gid = gid;
  entry.mtime = {archive_entry_mtime(header), static_cast<uint32_t>(nanoseconds)};
  return member;
}

}  // namespace

ArchiveReader::ArchiveReader()
    : input_buffer_(kInputBufferBytes),
      input_(nullptr, gzclose),
      archive_(archive_read_new(), archive_read_free) {}

StatusOr<std::unique_ptr<ArchiveReader>> ArchiveReader::Open(FileDescriptor input) {
  std::unique_ptr<ArchiveReader> reader(new ArchiveReader());
  // libarchive 3.6 ignores gzip checksums. zlib checks them, and passes other formats through.
  reader->input_.reset(gzdopen(input.get(), "rb"));
  if (reader->input_ == nullptr) return ErrnoError(errno, "cannot read the archive");
  input.Release();
  gzbuffer(reader->input_.get(), kInputBufferBytes / 2);
  archive* handle = reader->archive_.get();
  archive_read_support_filter_all(handle);
  archive_read_support_format_tar(handle);
  // Reading past the end marker also reaches the checksum at the end of a compressed stream.
  archive_read_set_format_option(handle, "tar", "read_concatenated_archives", "1");
  if (archive_read_open(handle, reader.get(), nullptr, ReadInput, nullptr) != ARCHIVE_OK) {
    return AddContext(reader->MakeArchiveError(), "expected a directory or a tar archive");
  }
  return reader;
}

ssize_t ArchiveReader::ReadInput(archive* /*handle*/, void* reader, const void** bytes) {
  auto& self = *static_cast<ArchiveReader*>(reader);
  *bytes = self.input_buffer_.data();
  const int size = gzread(self.input_.get(), self.input_buffer_.data(), kInputBufferBytes);
  int error_code = Z_OK;
  const std::string_view message = gzerror(self.input_.get(), &error_code);
  if (error_code == Z_OK) return size;
  // zlib starts its messages with "<fd:N>: ".
  self.input_error_ = message.substr(message.find(' ') + 1);
  return ARCHIVE_FATAL;
}

Status ArchiveReader::MakeArchiveError() const {
  const std::string_view cause =
      input_error_.empty() ? ToView(archive_error_string(archive_.get())) : input_error_;
  return InvalidArgumentError("the archive is truncated, damaged or not in tar format ({})",
                              EscapeControlCharacters(cause));
}

StatusOr<std::optional<ArchiveMember>> ArchiveReader::ReadNextMember() {
  archive* handle = archive_.get();
  archive_entry* header = nullptr;
  const int result = archive_read_next_header(handle, &header);
  if (result == ARCHIVE_EOF && input_error_.empty()) {
    // libarchive also reports a regular end if the input stops between two members.
    if (archive_filter_bytes(handle, 0) - archive_read_header_position(handle) < kTarRecordBytes) {
      return InvalidArgumentError("the archive is truncated: it has no end-of-archive marker");
    }
    return std::nullopt;
  }
  if (result != ARCHIVE_OK && (result != ARCHIVE_WARN || !IsNameConversionWarning(handle))) {
    return MakeArchiveError();
  }
  return ConvertHeader(header);
}

StatusOr<std::optional<ArchiveBlock>> ArchiveReader::ReadNextBlock() {
  const void* bytes = nullptr;
  size_t size = 0;
  la_int64_t offset = 0;
  const int result = archive_read_data_block(archive_.get(), &bytes, &size, &offset);
  if (result == ARCHIVE_EOF) return std::nullopt;
  if (result != ARCHIVE_OK || offset < 0) return MakeArchiveError();
  return ArchiveBlock{static_cast<uint64_t>(offset), {static_cast<const char*>(bytes), size}};
}

}  // namespace zenith
