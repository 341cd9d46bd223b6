#include "publish/archive_tree.h"

#include "base/text.h"

namespace zenith {
namespace {

constexpr size_t kChildrenPerPage = 64;
constexpr int kMaxForwardLinkCount = 32;

}  // namespace

ArchiveTree::ArchiveTree(MemberTable table)
    : table_(std::move(table)), root_{.entry = MakeDirectoryEntry(""), .is_implied = true} {}

Status ArchiveTree::AddMember(const ArchiveMember& member, uint64_t content_location) {
  const Status status = InsertMember(member, content_location);
  return status.ok() ? status : AddContext(status, "member " + Quote(member.path));
}

Status ArchiveTree::InsertMember(const ArchiveMember& member, uint64_t content_location) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(member.path));
  MemberRecord record{.entry = member.entry,
                      .location = content_location,
                      .special_kind = member.special_kind,
                      .has_extended_attributes = member.has_extended_attributes};
  if (member.hard_link_target) {
    ZENITH_ASSIGN_OR_RETURN(record, FindLinkTarget(*member.hard_link_target));
  }
  if (path.empty()) {
    if (!record.entry.is_directory()) return InvalidArgumentError("the root is not a directory");
    root_ = {.entry = record.entry};
    return OkStatus();
  }
  record.entry.name = path.back();
  ZENITH_ASSIGN_OR_RETURN(const uint64_t parent_id,
                          CreateDirectories(std::span(path).first(path.size() - 1)));
  ZENITH_ASSIGN_OR_RETURN(const auto previous, table_.FindRecord(parent_id, path.back()));
  const bool replaces_directory = previous && previous->entry.is_directory();
  if (record.entry.is_directory()) {
    record.location = replaces_directory ? previous->location : next_directory_id_++;
  } else if (replaces_directory) {
    ZENITH_ASSIGN_OR_RETURN(const auto children, table_.ListRecords(previous->location, "", 1));
    if (!children.empty()) {
      return InvalidArgumentError("it is a {}, but an earlier member writes {} below it",
                                  GetTypeName(record.entry), Quote(children.front().entry.name));
    }
  }
  return table_.PutRecord(parent_id, record);
}

StatusOr<uint64_t> ArchiveTree::CreateDirectories(std::span<const std::string> path) {
  size_t depth = 0;
  while (depth < std::min(path.size(), recent_directories_.size()) &&
         recent_directories_[depth].first == path[depth]) {
    ++depth;
  }
  recent_directories_.resize(depth);
  uint64_t directory_id = depth == 0 ? root_.location : recent_directories_.back().second;
  for (; depth < path.size(); ++depth) {
    ZENITH_ASSIGN_OR_RETURN(auto record, table_.FindRecord(directory_id, path[depth]));
    if (!record) {
      record = {MakeDirectoryEntry(path[depth]), next_directory_id_++, /*is_implied=*/true};
      ZENITH_RETURN_IF_ERROR(table_.PutRecord(directory_id, *record));
    }
    if (!record->entry.is_directory()) {
      return InvalidArgumentError("it would be written through {}, which is a {}",
                                  Quote(FormatTreePath(path.first(depth + 1)).substr(1)),
                                  GetTypeName(record->entry));
    }
    directory_id = record->location;
    recent_directories_.emplace_back(path[depth], directory_id);
  }
  return directory_id;
}

StatusOr<MemberRecord> ArchiveTree::FindLinkTarget(const std::string& target) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(target));
  std::optional<MemberRecord> record = root_;
  for (const std::string& name : path) {
    if (!record->entry.is_directory()) {
      return InvalidArgumentError("hard link target {} lies below a symlink or file",
                                  Quote(target));
    }
    ZENITH_ASSIGN_OR_RETURN(record, table_.FindRecord(record->location, name));
    if (!record) {
      MemberRecord link{.is_forward_link = true};
      link.entry.symlink_target = target;
      return link;
    }
  }
  if (record->entry.is_directory()) {
    return InvalidArgumentError("hard link target {} is a directory", Quote(target));
  }
  return *std::move(record);
}

StatusOr<std::vector<MemberRecord>> ArchiveTree::ListChildren(uint64_t directory_id,
                                                              const std::string& after_name) {
  ZENITH_ASSIGN_OR_RETURN(auto children,
                          table_.ListRecords(directory_id, after_name, kChildrenPerPage));
  for (MemberRecord& child : children) {
    for (int link_count = 0; child.is_forward_link; ++link_count) {
      if (link_count == kMaxForwardLinkCount) {
        return InvalidArgumentError("hard link {} refers to {}, which is not in the archive",
                                    Quote(child.entry.name), Quote(child.entry.symlink_target));
      }
      ZENITH_ASSIGN_OR_RETURN(MemberRecord target, FindLinkTarget(child.entry.symlink_target));
      target.entry.name = std::move(child.entry.name);
      child = std::move(target);
    }
  }
  return children;
}

}  // namespace zenith
