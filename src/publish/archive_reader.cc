#include "publish/archive_reader.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/stat.h>

#include <utility>

#include "base/text.h"
#include "format/path.h"
#include "publish/access_acl.h"
#include "publish/archive_trailer.h"
#include "publish/file_attributes.h"
#include "publish/nfs4_acl.h"

namespace zenith {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

std::string_view ToView(const char* text) { return text == nullptr ? "" : text; }

// In the C locale, libarchive warns about a pax name that is not ASCII and keeps its bytes. That is
// the required result: in a UTF-8 locale it would normalize the name.
bool IsNameConversionWarning(archive* handle) {
  return ToView(archive_error_string(handle)).find("can't be converted") != std::string_view::npos;
}

// Reads the mtime from the text of the pax record in `header_bytes`. libarchive (3.6 to 3.9)
// applies a minus sign to the whole seconds only, so it reads -1.25 as -0.75, and -0.25 as 0.25.
StatusOr<Timestamp> ReadPaxMtime(std::string_view header_bytes) {
  constexpr std::string_view kKeyword = " mtime=";
  const size_t offset = header_bytes.find(kKeyword);
  if (offset == std::string_view::npos || offset != header_bytes.rfind(kKeyword)) {
    return InvalidArgumentError("its headers do not have exactly one mtime record");
  }
  const std::string_view suffix = header_bytes.substr(offset + kKeyword.size());
  const std::string value(suffix.substr(0, suffix.find('\n')));
  // libarchive's writer has the same defect, and some correct writers use its pax header names.
  if (value.starts_with('-') && header_bytes.find("PaxHeader/") != std::string_view::npos) {
    return InvalidArgumentError("bsdtar and POSIX give different meanings to {}", Quote(value));
  }
  return ParsePaxTime(value);
}

// Returns an extended attribute as `tar --xattrs` stores it, or "" if there is none.
std::string_view FindAttribute(archive_entry* header, std::string_view attribute_name) {
  archive_entry_xattr_reset(header);
  const char* name = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  while (archive_entry_xattr_next(header, &name, &value, &size) == ARCHIVE_OK) {
    if (ToView(name) == attribute_name) return {static_cast<const char*>(value), size};
  }
  return {};
}

Nfs4AclEntry::Principal GetNfs4Principal(int tag) {
  using enum Nfs4AclEntry::Principal;
  if (tag == ARCHIVE_ENTRY_ACL_USER_OBJ) return kOwner;
  if (tag == ARCHIVE_ENTRY_ACL_GROUP_OBJ) return kOwningGroup;
  return tag == ARCHIVE_ENTRY_ACL_EVERYONE ? kEveryone : kNamed;
}

// Reads the attribute that GNU tar stores, or the record that bsdtar and star write.
StatusOr<std::vector<Nfs4AclEntry>> ReadNfs4Acl(archive_entry* header) {
  const std::string_view attribute = FindAttribute(header, kNfs4AclAttribute);
  if (!attribute.empty()) return ParseNfs4AclAttribute(attribute);
  constexpr int kTypes = ARCHIVE_ENTRY_ACL_TYPE_ALLOW | ARCHIVE_ENTRY_ACL_TYPE_DENY;
  std::vector<Nfs4AclEntry> acl;
  archive_entry_acl_reset(header, kTypes);
  int type = 0;
  int mask = 0;
  int tag = 0;
  int id = 0;
  const char* name = nullptr;
  while (archive_entry_acl_next(header, kTypes, &type, &mask, &tag, &id, &name) == ARCHIVE_OK) {
    if ((mask & ARCHIVE_ENTRY_ACL_ENTRY_INHERIT_ONLY) != 0) continue;
    const uint32_t permissions = ((mask & ARCHIVE_ENTRY_ACL_READ_DATA) != 0 ? S_IROTH : 0) |
                                 ((mask & ARCHIVE_ENTRY_ACL_WRITE_DATA) != 0 ? S_IWOTH : 0) |
                                 ((mask & ARCHIVE_ENTRY_ACL_EXECUTE) != 0 ? S_IXOTH : 0);
    acl.push_back({GetNfs4Principal(tag), type == ARCHIVE_ENTRY_ACL_TYPE_DENY, permissions});
  }
  return acl;
}

// With an ACL, the group bits of a mode are its mask. libarchive puts the owning group's entry
// there.
StatusOr<uint32_t> GetPermissions(archive_entry* header) {
  uint32_t mode = archive_entry_mode(header);
  std::vector<AclEntry> acl = ParseAclAttribute(FindAttribute(header, kAccessAclAttribute));
  archive_entry_acl_reset(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS);
  int type = 0;
  int permissions = 0;
  int tag = 0;
  int id = 0;
  const char* name = nullptr;
  while (archive_entry_acl_next(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS, &type, &permissions, &tag,
                                &id, &name) == ARCHIVE_OK) {
    const uint32_t bits = permissions & S_IRWXO;
    if (tag == ARCHIVE_ENTRY_ACL_MASK) mode = (mode & ~S_IRWXG) | (bits << 3);
    if (tag == ARCHIVE_ENTRY_ACL_GROUP_OBJ) acl.push_back({AclEntry::Type::kOwningGroup, bits});
    if (tag == ARCHIVE_ENTRY_ACL_USER) acl.push_back({AclEntry::Type::kNamedUser, bits});
    if (tag == ARCHIVE_ENTRY_ACL_GROUP) acl.push_back({AclEntry::Type::kNamedGroup, bits});
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Nfs4AclEntry> nfs4_acl, ReadNfs4Acl(header));
  return RestrictModeToNfs4Acl(RestrictModeToAcl(mode, acl), nfs4_acl) & ALLPERMS;
}

Status ReadExtendedAttributes(archive_entry* header, std::string_view header_bytes,
                              ArchiveMember& member) {
  member.has_dropped_attributes = archive_entry_acl_types(header) != 0;
  ExtendedAttributes attributes;
  archive_entry_xattr_reset(header);
  const char* name = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  while (archive_entry_xattr_next(header, &name, &value, &size) == ARCHIVE_OK) {
    attributes.emplace(ToView(name), std::string(static_cast<const char*>(value), size));
  }
  ZENITH_RETURN_IF_ERROR(DecodeAttributeNames(header_bytes, attributes));
  const bool is_cvmfs = attributes.contains(kCvmfsAttribute);
  std::erase_if(attributes, [&](const auto& attribute) {
    // Linux lets no program read a user attribute of a symlink.
    if (IsUserAttribute(attribute.first) && !is_cvmfs && !member.entry.is_symlink()) return false;
    member.has_dropped_attributes |= IsSignificantAttribute(attribute.first);
    member.has_unknown_acl |= IsUnknownAclAttribute(attribute.first);
    return true;
  });
  member.entry.SetAttributes(std::move(attributes));
  return OkStatus();
}

uint64_t GetDataSize(archive_entry* header) {
  if (archive_entry_sparse_reset(header) == 0) return archive_entry_size(header);
  uint64_t size = 0;
  la_int64_t offset = 0;
  la_int64_t length = 0;
  while (archive_entry_sparse_next(header, &offset, &length) == ARCHIVE_OK) size += length;
  return size;
}

Status MakeShortMemberError() {
  return MakeCorruptArchiveError("a member has less data than its size");
}

StatusOr<ArchiveMember> ConvertHeader(archive_entry* header, std::string_view header_bytes) {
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
    member.special_kind = GetSpecialKind(mode, archive_entry_rdev(header));
    return member;
  }
  const int64_t uid = archive_entry_uid(header);
  const int64_t gid = archive_entry_gid(header);
  const int64_t nanoseconds = archive_entry_mtime_nsec(header);
  if (size < 0 || !std::in_range<uint32_t>(uid) || !std::in_range<uint32_t>(gid) ||
      nanoseconds < 0 || nanoseconds >= kNanosecondsPerSecond) {
    return InvalidArgumentError("{} has size {}, uid {}, gid {} or mtime out of range",
                                Quote(member.path), size, uid, gid);
  }
  if (!entry.is_symlink()) {
    const StatusOr<uint32_t> permissions = GetPermissions(header);
    if (!permissions.ok()) return AddContext(permissions.status(), Quote(member.path));
    entry.mode = *permissions;
  }
  ZENITH_RETURN_IF_ERROR(ReadExtendedAttributes(header, header_bytes, member));
  entry.uid = uid;
  entry.gid = gid;
  entry.mtime = {archive_entry_mtime(header), static_cast<uint32_t>(nanoseconds)};
  if (entry.mtime.seconds <= 0 && nanoseconds != 0) {
    const StatusOr<Timestamp> mtime = ReadPaxMtime(header_bytes);
    if (!mtime.ok()) {
      return InvalidArgumentError("{} has an ambiguous mtime: {}; use whole seconds",
                                  Quote(member.path), mtime.status());
    }
    entry.mtime = *mtime;
  }
  return member;
}

}  // namespace

ArchiveReader::ArchiveReader(std::unique_ptr<ArchiveInput> input)
    : input_(std::move(input)), archive_(nullptr, archive_read_free) {}

StatusOr<std::unique_ptr<ArchiveReader>> ArchiveReader::Open(std::unique_ptr<ArchiveInput> input) {
  std::unique_ptr<ArchiveReader> reader(new ArchiveReader(std::move(input)));
  ZENITH_RETURN_IF_ERROR(AddContext(reader->OpenArchive(), kNoArchiveContext));
  return reader;
}

Status ArchiveReader::OpenArchive() {
  global_records_ = {};
  archive_.reset(archive_read_new());
  archive_read_support_format_tar(archive_.get());
  const auto skip_input = [](archive* /*handle*/, void* reader, la_int64_t size) {
    return static_cast<la_int64_t>(static_cast<ArchiveReader*>(reader)->input_->SkipBytes(size));
  };
  const int result =
      archive_read_open2(archive_.get(), this, nullptr, ReadInput, skip_input, nullptr);
  return result == ARCHIVE_OK ? OkStatus() : MakeArchiveError();
}

uint64_t ArchiveReader::GetConsumedOffset() const {
  return archive_offset_ + archive_filter_bytes(archive_.get(), 0);
}

ssize_t ArchiveReader::ReadInput(archive* /*handle*/, void* reader, const void** bytes) {
  auto& self = *static_cast<ArchiveReader*>(reader);
  const StatusOr<std::string_view> next_bytes = self.input_->ReadNextBytes();
  self.input_status_.Update(next_bytes.status());
  if (!next_bytes.ok()) return ARCHIVE_FATAL;
  *bytes = next_bytes->data();
  return std::ssize(*next_bytes);
}

Status ArchiveReader::MakeArchiveError() const {
  if (!input_status_.ok()) return input_status_;
  return MakeCorruptArchiveError(archive_error_string(archive_.get()));
}

StatusOr<std::optional<ArchiveMember>> ArchiveReader::ReadNextMember() {
  while (true) {
    archive* handle = archive_.get();
    archive_entry* header = nullptr;
    input_->ReleaseBytesBefore(GetConsumedOffset());
    const int result = archive_read_next_header(handle, &header);
    const uint64_t header_offset = archive_offset_ + archive_read_header_position(handle);
    if (result == ARCHIVE_OK || (result == ARCHIVE_WARN && IsNameConversionWarning(handle))) {
      is_content_skipped_ = false;
      contiguous_size_.reset();
      if (archive_entry_sparse_count(header) == 0) contiguous_size_ = archive_entry_size(header);
      data_size_ = GetDataSize(header);
      read_data_size_ = 0;
      const std::string_view header_bytes =
          input_->GetRecentBytes(header_offset, GetConsumedOffset());
      ZENITH_ASSIGN_OR_RETURN(ArchiveMember member, ConvertHeader(header, header_bytes));
      ZENITH_RETURN_IF_ERROR(global_records_.ApplyToMember(header_bytes, member.entry));
      if (member.entry.is_directory()) {
        ZENITH_RETURN_IF_ERROR(ReadIncrementalListing(header_bytes, member));
      }
      return member;
    }
    if (result != ARCHIVE_EOF || !input_status_.ok()) return MakeArchiveError();
    // libarchive also reports a regular end if the input stops between two members.
    if (GetConsumedOffset() - header_offset < kTarBlockBytes) {
      return InvalidArgumentError("the archive is truncated: it has no end-of-archive marker");
    }
    ZENITH_ASSIGN_OR_RETURN(const auto next_offset,
                            FindAppendedArchive(*input_, header_offset, has_unwritten_end_));
    if (!next_offset) return std::nullopt;
    archive_offset_ = *next_offset;
    input_->SeekTo(archive_offset_);
    ZENITH_RETURN_IF_ERROR(OpenArchive());
  }
}

// Each item is a control letter, a name and a null byte. An empty item ends the listing.
Status ArchiveReader::ReadIncrementalListing(std::string_view header_bytes, ArchiveMember& member) {
  bool is_control_letter = true;
  const auto parse_items = [&](std::string_view bytes) {
    for (const char byte : bytes) {
      if (!std::exchange(is_control_letter, byte == '\0')) continue;
      if (byte == '\0') return;
      member.omits_children |= byte == 'N';
      member.renames_directories |= byte == 'R';
    }
  };
  constexpr std::string_view kPaxKeyword = " GNU.dumpdir=";
  if (const size_t offset = header_bytes.find(kPaxKeyword); offset != std::string_view::npos) {
    parse_items(header_bytes.substr(offset + kPaxKeyword.size()));
  }
  while (read_data_size_ < data_size_) {
    ZENITH_ASSIGN_OR_RETURN(const auto block, ReadNextBlock());
    if (!block) break;
    parse_items(block->bytes);
  }
  return OkStatus();
}

StatusOr<std::optional<uint64_t>> ArchiveReader::SkipContiguousContent() {
  if (input_->plain_file().content == nullptr || !contiguous_size_) return std::nullopt;
  const uint64_t offset = GetConsumedOffset();
  if (archive_read_data_skip(archive_.get()) != ARCHIVE_OK) return MakeArchiveError();
  is_content_skipped_ = true;
  if (GetConsumedOffset() == offset) return std::nullopt;  // A sparse file without any data.
  if (offset + *contiguous_size_ > std::min(GetConsumedOffset(), input_->plain_file().size)) {
    return MakeShortMemberError();
  }
  return offset;
}

StatusOr<std::optional<ArchiveBlock>> ArchiveReader::ReadNextBlock() {
  if (is_content_skipped_) return std::nullopt;
  const void* bytes = nullptr;
  size_t size = 0;
  la_int64_t offset = 0;
  input_->ReleaseBytesBefore(GetConsumedOffset());
  const int result = archive_read_data_block(archive_.get(), &bytes, &size, &offset);
  if (result == ARCHIVE_EOF) {
    // A sparse file without any data has no map.
    const bool is_one_hole = contiguous_size_ && read_data_size_ == 0;
    if (read_data_size_ < data_size_ && !is_one_hole) return MakeShortMemberError();
    return std::nullopt;
  }
  if (result != ARCHIVE_OK || offset < 0) return MakeArchiveError();
  read_data_size_ += size;
  return ArchiveBlock{static_cast<uint64_t>(offset), {static_cast<const char*>(bytes), size}};
}

}  // namespace zenith
