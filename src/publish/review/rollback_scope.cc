#include "publish/review/rollback_scope.h"

#include <algorithm>

#include "catalog/directory_history.h"
#include "catalog/tree_diff.h"

namespace zenith {
namespace {

// Returns the deepest path at or below which all of `change` lies, or nullopt if it is empty.
StatusOr<std::optional<TreePath>> FindScope(const TreeChange& change) {
  std::optional<TreePath> scope;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (scope) {
      scope->erase(std::ranges::mismatch(*scope, path).in1, scope->end());
      return false;
    }
    ZENITH_ASSIGN_OR_RETURN(const bool is_modified, IsEntryModified(change.reader, before, after));
    if (is_modified || !IsDirectory(before)) scope = path;
    return !scope;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return scope;
}

StatusOr<bool> RemovesDirectory(const TreeChange& change) {
  bool is_found = false;
  const auto visit = [&](const TreePath& /*path*/, const Entry* before, const Entry* after) {
    is_found |= IsDirectory(before) && !IsDirectory(after);
    return !is_found && IsDirectory(before);
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return is_found;
}

}  // namespace

StatusOr<bool> UndoesUnrelatedWork(const TreeChange& target, const Manifest& head,
                                   const Operation& rollback, bool is_tag) {
  if (!rollback.revision || AreEntriesEqual(target.before.get(), target.after.get())) return false;
  const TreeReader& reader = target.reader;
  const uint64_t first_revision = *rollback.revision + (is_tag ? 0 : 1);
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records,
                          index.ListRevisions(head.revision - *rollback.revision + 2));
  TreePath widest_scope;
  uint64_t change_count = 0;
  for (size_t end = records.size(); end > 0 && records[end - 1].revision >= first_revision; --end) {
    const auto later_records = std::span(records).subspan(end - 1);
    const uint64_t revision = later_records.front().revision;
    if (revision == 0) break;
    // Without the previous revision, what a tag's own commit changed is unknown.
    if (end == 1) return true;
    TreeChange commit{reader};
    ZENITH_ASSIGN_OR_RETURN(commit.before, reader.LoadRoot(records[end - 2].root));
    ZENITH_ASSIGN_OR_RETURN(commit.after, reader.LoadRoot(records[end - 1].root));
    ZENITH_ASSIGN_OR_RETURN(const TreeChange subtree, commit.SelectSubtree(rollback.path));
    ZENITH_ASSIGN_OR_RETURN(const std::optional<TreePath> scope, FindScope(subtree));
    if (!scope) continue;
    // The difference is then the sum of any number of changes.
    if (MayFollowExpiredRevisions(records[end - 2].revision, later_records)) return true;
    if (++change_count == 1 || HasPathPrefix(widest_scope, *scope)) {
      widest_scope = *scope;
    } else if (!HasPathPrefix(*scope, widest_scope)) {
      return true;
    }
  }
  return change_count <= 1 && !is_tag ? false : RemovesDirectory(target);
}

}  // namespace zenith
