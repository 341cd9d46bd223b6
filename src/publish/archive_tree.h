#pragma once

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

  // `content_location` is kept as the record's location if the member is a regular file. Refuses
  // "..", a path through a symlink or file, and replacing a directory that has children.
  Status AddMember(const ArchiveMember& member, uint64_t content_location);

  const MemberRecord& root() const { return root_; }
  // Returns the next children of a directory after `after_name`, with hard links resolved, or none
  // at the end. Call it only after the last AddMember.
  StatusOr<std::vector<MemberRecord>> ListChildren(uint64_t directory_id,
                                                   const std::string& after_name);

 private:
  // Returns the id of the directory `path`, and implies those of its components that are missing.
  StatusOr<uint64_t> CreateDirectories(std::span<const std::string> path);
  // Returns the record of the non-directory `target`, or a forward link if there is none yet.
  StatusOr<MemberRecord> FindLinkTarget(const std::string& target);
  Status InsertMember(const ArchiveMember& member, uint64_t content_location);

  MemberTable table_;
  MemberRecord root_;
  uint64_t next_directory_id_ = 1;
  // The names and ids of the last path that CreateDirectories resolved.
  std::vector<std::pair<std::string, uint64_t>> recent_directories_;
};

}  // namespace zenith
