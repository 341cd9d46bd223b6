#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "format/path.h"
#include "publish/archive_reader.h"
#include "publish/member_table.h"

namespace zenith {

// The tree that extracting an archive's members would leave: a later member replaces an earlier one
// of the same path, and missing parents are implied. Not thread-safe.
class ArchiveTree {
 public:
  explicit ArchiveTree(MemberTable table);

  // Makes the following members a layer of a container image. They may replace any directory and
  // write through symlinks, and whiteouts among them remove entries of the lower layers.
  void BeginLayer();
  bool has_layers() const { return layer_number_ > 0; }

  // Stores `record` at member.path, or the target's record if `member` is a hard link. Refuses ".."
  // and, except in a layer, a path through a symlink and replacing a directory that has children.
  Status AddMember(const ArchiveMember& member, MemberRecord record);

  // Follows the symlinks on `path` as after chroot to the root. The result need not exist.
  StatusOr<TreePath> ResolveSymlinks(std::span<const std::string> path);
  // Returns the record of the non-directory `target`, or a forward link if there is none yet.
  StatusOr<MemberRecord> FindLinkTarget(const std::string& target);

  bool MayHaveSeveralNames(const MemberRecord& record) const {
    return !record.entry.is_directory() &&
           (has_forward_links_ || linked_file_ids_.contains(record.file_id));
  }

  const MemberRecord& root() const { return root_; }
  // Returns the next children of a directory after `after_name`, with hard links resolved, or none
  // at the end. Call it only after the last AddMember.
  StatusOr<std::vector<MemberRecord>> ListChildren(uint64_t directory_id,
                                                   const std::string& after_name);

 private:
  // Returns the id of the directory `path`, and implies those of its components that are missing.
  StatusOr<uint64_t> CreateDirectories(std::span<const std::string> path);
  // In a layer, also resolves the symlinks above the last component.
  StatusOr<TreePath> ParseMemberPath(const std::string& text);
  Status ApplyWhiteout(const TreePath& path);
  // Removes the child `name`, or every child if it is empty, except for what this layer wrote.
  Status RemoveLowerEntries(uint64_t directory_id, const std::string& name);

  MemberTable table_;
  MemberRecord root_;
  uint64_t next_directory_id_ = 1;
  uint64_t next_file_id_ = 1;
  absl::flat_hash_set<uint64_t> linked_file_ids_;
  bool has_forward_links_ = false;  // Their targets are not in `linked_file_ids_`.
  // The names and ids of the last path that CreateDirectories resolved.
  std::vector<std::pair<std::string, uint64_t>> recent_directories_;
  uint16_t layer_number_ = 0;
};

}  // namespace zenith
