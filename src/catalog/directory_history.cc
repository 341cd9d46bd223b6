#include "catalog/directory_history.h"

#include <algorithm>

namespace zenith {

StatusOr<DirectoryHistory> DirectoryHistory::Load(const TreeReader& reader, const Manifest& head,
                                                  uint64_t base_revision,
                                                  const ObjectRef& base_root) {
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(std::vector<RevisionRecord> records,
                          index.ListRevisions(head.revision - base_revision));
  std::erase_if(records, [&](const auto& record) { return record.revision <= base_revision; });
  DirectoryHistory history(reader);
  RevisionRecord previous{base_revision, base_root};
  for (std::span<const RevisionRecord> rest = records; !rest.empty(); rest = rest.subspan(1)) {
    const RevisionRecord& record = rest.front();
    ZENITH_ASSIGN_OR_RETURN(OperationLog log, index.LoadOperations(record));
    ZENITH_ASSIGN_OR_RETURN(const bool may_follow_expiry,
                            MayFollowExpiredRevisions(index, previous.revision, rest));
    if (may_follow_expiry || !log.is_complete) {
      history.unrecorded_changes_.emplace_back(previous.root, record.root);
    }
    for (RecordedOperation& operation : log.operations) {
      if (operation.ReplacesPath()) {
        history.replaced_paths_.insert(std::move(operation.path));
      } else if (operation.EditsBelowPath()) {
        history.partial_edits_.push_back({std::move(operation.path), record.root});
      }
    }
    previous = record;
  }
  return history;
}

StatusOr<bool> DirectoryHistory::WasReplaced(const TreePath& path, bool exists_in_base) const {
  if (replaced_paths_.contains(path)) return true;
  if (!exists_in_base) return false;
  for (const PartialEdit& edit : partial_edits_) {
    if (!HasPathPrefix(path, edit.path)) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, LookUpPath(edit.root, path));
    if (!IsDirectory(entry.get())) return true;
  }
  return false;
}

StatusOr<bool> DirectoryHistory::HasUnrecordedChange(const TreePath& path) const {
  for (const auto& [old_root, new_root] : unrecorded_changes_) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_entry, LookUpPath(old_root, path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_entry, LookUpPath(new_root, path));
    if (!AreEntriesEqual(old_entry.get(), new_entry.get())) return true;
  }
  return false;
}

StatusOr<EntryPtr> DirectoryHistory::LookUpPath(const ObjectRef& root, const TreePath& path) const {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader_->LoadRoot(root));
  return reader_->LookUpPath(std::move(entry), path);
}

StatusOr<bool> MayFollowExpiredRevisions(const RevisionIndex& index, uint64_t previous_revision,
                                         std::span<const RevisionRecord> later_records) {
  if (later_records.front().revision <= previous_revision + 1) return false;
  // The newest expiry is always retained.
  return index.HasExpiry(later_records);
}

}  // namespace zenith
