#include "publish/archive_tree.h"

#include <algorithm>

#include "base/text.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

constexpr size_t kChildrenPerPage = 64;
constexpr int kMaxForwardLinkCount = 32;
constexpr std::string_view kWhiteoutPrefix = ".wh.";
constexpr std::string_view kOpaqueWhiteoutName = ".wh..wh..opq";
constexpr uint64_t kNoDirectoryId = INT64_MAX;  // No record has it as its parent.

bool IsWhiteoutName(const std::string& name) { return name.starts_with(kWhiteoutPrefix); }

uint64_t GetDirectoryId(const std::optional<MemberRecord>& record) {
  return record && record->entry.is_directory() ? record->location : kNoDirectoryId;
}

}  // namespace

ArchiveTree::ArchiveTree(MemberTable table)
    : table_(std::move(table)), root_{.entry = MakeDirectoryEntry(""), .is_implied = true} {}

void ArchiveTree::BeginLayer() {
  ++layer_number_;
  recent_directories_.clear();
}

Status ArchiveTree::AddMember(const ArchiveMember& member, MemberRecord record) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseMemberPath(member.path));
  if (has_layers() && std::ranges::any_of(path, IsWhiteoutName)) return ApplyWhiteout(path);
  if (member.hard_link_target) {
    ZENITH_ASSIGN_OR_RETURN(record, FindLinkTarget(*member.hard_link_target));
    if (has_layers() && record.is_forward_link) {
      return InvalidArgumentError("hard link target {} does not exist",
                                  Quote(*member.hard_link_target));
    }
    if (record.is_forward_link) {
      has_forward_links_ = true;
    } else {
      linked_file_ids_.insert(record.file_id);
    }
  } else {
    record.file_id = next_file_id_++;
  }
  record.layer_number = layer_number_;
  // In a layer, a whiteout device needs no special case: it replaces the lower entry and is then
  // skipped, which deletes that entry.
  if (has_layers() && record.special_kind == SpecialKind::kWhiteout) {
    record.special_kind = SpecialKind::kOther;
  }
  if (path.empty()) {
    if (!record.entry.is_directory()) return InvalidArgumentError("the root is not a directory");
    root_ = {.entry = record.entry,
             .has_dropped_attributes = record.has_dropped_attributes,
             .has_unknown_acl = record.has_unknown_acl};
    return OkStatus();
  }
  record.entry.name = path.back();
  ZENITH_ASSIGN_OR_RETURN(const uint64_t parent_id,
                          CreateDirectories(std::span(path).first(path.size() - 1)));
  ZENITH_ASSIGN_OR_RETURN(const auto previous, table_.FindRecord(parent_id, path.back()));
  const bool replaces_directory = previous && previous->entry.is_directory();
  if (record.entry.is_directory()) {
    record.location = replaces_directory ? previous->location : next_directory_id_++;
  } else if (replaces_directory && !has_layers()) {
    ZENITH_ASSIGN_OR_RETURN(const auto children, table_.ListRecords(previous->location, "", 1));
    if (!children.empty()) {
      return InvalidArgumentError("it is a {}, but an earlier member writes {} below it",
                                  GetTypeName(record.entry), Quote(children.front().entry.name));
    }
  }
  return table_.PutRecord(parent_id, record);
}

StatusOr<TreePath> ArchiveTree::ParseMemberPath(const std::string& text) {
  ZENITH_ASSIGN_OR_RETURN(TreePath path, ParseTreePath(text));
  if (!has_layers() || path.empty()) return path;
  const auto parent_path = std::span(path).first(path.size() - 1);
  const auto has_name = [](const auto& directory, const auto& name) {
    return directory.first == name;
  };
  if (std::ranges::equal(recent_directories_, parent_path, has_name)) return path;
  ZENITH_ASSIGN_OR_RETURN(TreePath resolved, ResolveSymlinks(parent_path));
  if (resolved.size() >= kMaxPathDepth) {
    return InvalidArgumentError("it is more than {} directory levels deep", kMaxPathDepth);
  }
  resolved.push_back(std::move(path.back()));
  return resolved;
}

StatusOr<TreePath> ArchiveTree::ResolveSymlinks(std::span<const std::string> path) {
  std::vector<std::string> pending_names(path.rbegin(), path.rend());
  TreePath resolved;
  std::vector<uint64_t> directory_ids = {root_.location};  // By depth.
  for (int symlink_count = 0; !pending_names.empty();) {
    std::string name = std::move(pending_names.back());
    pending_names.pop_back();
    if (name == ".." && !resolved.empty()) resolved.pop_back();
    if (name.empty() || name == "." || name == "..") continue;
    if (!IsValidName(name)) return InvalidArgumentError("{} is not a valid name", Quote(name));
    directory_ids.resize(resolved.size() + 1);
    ZENITH_ASSIGN_OR_RETURN(const auto record, table_.FindRecord(directory_ids.back(), name));
    if (!record || !record->entry.is_symlink()) {
      resolved.push_back(std::move(name));
      directory_ids.push_back(GetDirectoryId(record));
      continue;
    }
    if (++symlink_count > publish_tuning::kMaxSymlinkCount) {
      return InvalidArgumentError("{} passes more than {} symlinks", Quote(FormatTreePath(path)),
                                  publish_tuning::kMaxSymlinkCount);
    }
    if (record->entry.symlink_target.starts_with('/')) resolved.clear();
    const std::vector<std::string_view> names = SplitText(record->entry.symlink_target, '/');
    pending_names.insert(pending_names.end(), names.rbegin(), names.rend());
  }
  return resolved;
}

Status ArchiveTree::ApplyWhiteout(const TreePath& path) {
  const std::string& name = path.back();
  if (!IsWhiteoutName(name)) return OkStatus();  // Metadata of AUFS.
  uint64_t directory_id = root_.location;
  for (const std::string& directory_name : std::span(path).first(path.size() - 1)) {
    ZENITH_ASSIGN_OR_RETURN(const auto record, table_.FindRecord(directory_id, directory_name));
    directory_id = GetDirectoryId(record);
  }
  if (name == kOpaqueWhiteoutName) return RemoveLowerEntries(directory_id, "");
  const std::string removed_name = name.substr(kWhiteoutPrefix.size());
  if (!IsValidName(removed_name)) return InvalidArgumentError("the whiteout names no entry");
  return RemoveLowerEntries(directory_id, removed_name);
}

Status ArchiveTree::RemoveLowerEntries(uint64_t directory_id, const std::string& name) {
  std::vector<uint64_t> pending_ids;
  const auto visit = [&](uint64_t parent_id, const MemberRecord& record) {
    if (record.layer_number < layer_number_)
      return table_.RemoveRecord(parent_id, record.entry.name);
    if (record.entry.is_directory()) pending_ids.push_back(record.location);
    return OkStatus();
  };
  if (name.empty()) {
    pending_ids.push_back(directory_id);
  } else {
    ZENITH_ASSIGN_OR_RETURN(const auto record, table_.FindRecord(directory_id, name));
    if (record) ZENITH_RETURN_IF_ERROR(visit(directory_id, *record));
  }
  while (!pending_ids.empty()) {
    const uint64_t parent_id = pending_ids.back();
    pending_ids.pop_back();
    for (std::string last_name;;) {
      ZENITH_ASSIGN_OR_RETURN(const auto children,
                              table_.ListRecords(parent_id, last_name, kChildrenPerPage));
      if (children.empty()) break;
      for (const MemberRecord& child : children) ZENITH_RETURN_IF_ERROR(visit(parent_id, child));
      last_name = children.back().entry.name;
    }
  }
  return OkStatus();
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
    if (!record || record->layer_number != layer_number_) {
      if (!record) {
        record = {MakeDirectoryEntry(path[depth]), next_directory_id_++, /*is_implied=*/true};
      }
      record->layer_number = layer_number_;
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
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseMemberPath(target));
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
