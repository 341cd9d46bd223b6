// Catalogs do not identify directories, so only the revision log shows whether the directory at a
// path of the head is still that of an earlier revision.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "catalog/revision_index.h"
#include "format/manifest.h"

namespace zenith {

// What the revisions after a base revision have done to directories. `reader` must outlive it.
class DirectoryHistory {
 public:
  // An empty history.
  explicit DirectoryHistory(const TreeReader& reader) : reader_(&reader) {}

  static StatusOr<DirectoryHistory> Load(const TreeReader& reader, const Manifest& head,
                                         uint64_t base_revision, const ObjectRef& base_root);

  // True if an operation has replaced or removed `path` itself, or if `path` was a directory in the
  // base revision, as `exists_in_base` says, and none in a later one. The head must have it.
  StatusOr<bool> WasReplaced(const TreePath& path, bool exists_in_base) const;
  // True if `path` has changed in revisions whose operations are unknown: those that have expired,
  // and those of version 0.4.0 or earlier whose description is truncated or ambiguous.
  StatusOr<bool> HasUnrecordedChange(const TreePath& path) const;

 private:
  // A revision that may have removed directories below `path` without naming them.
  struct PartialEdit {
    TreePath path;
    ObjectRef root;
  };

  StatusOr<EntryPtr> LookUpPath(const ObjectRef& root, const TreePath& path) const;

  const TreeReader* reader_;
  std::set<TreePath> replaced_paths_;
  std::vector<PartialEdit> partial_edits_;
  std::vector<std::pair<ObjectRef, ObjectRef>> unrecorded_changes_;  // The roots before and after.
};

// True if revisions between `previous_revision` and the first of `later_records`, which are all the
// retained ones after it, may have expired. A recovery also leaves numbers unused.
StatusOr<bool> MayFollowExpiredRevisions(const RevisionIndex& index, uint64_t previous_revision,
                                         std::span<const RevisionRecord> later_records);

}  // namespace zenith
