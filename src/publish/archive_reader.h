#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "format/entry.h"
#include "publish/archive_headers.h"
#include "publish/archive_input.h"
#include "publish/source.h"

namespace zenith {

struct ArchiveMember {
  std::string path;  // As written in the archive.
  // If set, the member is another name for that path, and `entry` is unused.
  std::optional<std::string> hard_link_target;
  Entry entry;  // Attributes only.
  SpecialKind special_kind = SpecialKind::kNone;
  bool has_dropped_attributes = false;  // See SourceItem.
  bool has_unknown_acl = false;
  // What GNU tar's listing of a directory in an incremental archive says.
  bool omits_children = false;
  bool renames_directories = false;
};

// Data of a member. The gaps between blocks are zeros.
struct ArchiveBlock {
  uint64_t offset = 0;
  std::string_view bytes;
};

// Reads a tar stream of any dialect and compression that libarchive knows, and refuses one that is
// truncated or fails its checksums. Concatenated archives read as one, and other data after the
// end marker is ignored. Not thread-safe.
class ArchiveReader {
 public:
  static StatusOr<std::unique_ptr<ArchiveReader>> Open(std::unique_ptr<ArchiveInput> input);

  // Returns nullopt at the end.
  StatusOr<std::optional<ArchiveMember>> ReadNextMember();
  // Returns nullopt at the end of the current member. The bytes are valid until the next call.
  StatusOr<std::optional<ArchiveBlock>> ReadNextBlock();
  // If the current member's content is one range of ArchiveInput::plain_file, skips it and returns
  // its offset. Otherwise returns nullopt, and ReadNextBlock yields the content.
  StatusOr<std::optional<uint64_t>> SkipContiguousContent();
  // See FindAppendedArchive. Valid once ReadNextMember has returned nullopt.
  bool has_unwritten_end() const { return has_unwritten_end_; }

 private:
  explicit ArchiveReader(std::unique_ptr<ArchiveInput> input);

  static ssize_t ReadInput(archive* handle, void* reader, const void** bytes);
  Status MakeArchiveError() const;
  // Starts to read the archive at archive_offset_.
  Status OpenArchive();
  // Returns the offset in the input of the first byte that libarchive has not consumed.
  uint64_t GetConsumedOffset() const;
  // Reads the listing that the current member, a directory, has in an incremental archive.
  Status ReadIncrementalListing(std::string_view header_bytes, ArchiveMember& member);

  const std::unique_ptr<ArchiveInput> input_;
  std::unique_ptr<archive, int (*)(archive*)> archive_;
  uint64_t archive_offset_ = 0;  // Where the current one of the concatenated archives starts.
  Status input_status_;
  std::optional<uint64_t> contiguous_size_;  // Of the current member, unless it is sparse.
  uint64_t data_size_ = 0;                   // What its header or its sparse map promises.
  uint64_t read_data_size_ = 0;
  GlobalPaxRecords global_records_;
  bool is_content_skipped_ = false;
  bool has_unwritten_end_ = false;
};

}  // namespace zenith
