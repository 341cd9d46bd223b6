#include "publish/review/change_summary.h"

#include "catalog/tree_diff.h"

namespace zenith {
namespace {

uint64_t CountDescendants(const Entry* entry) {
  return IsDirectory(entry) ? entry->listing->counts().entry_count : 0;
}

void AddTopLevelPath(const TreePath& path, const Entry* before, const Entry* after,
                     ChangeSummary& summary) {
  std::string text = FormatTreePath(path);
  if (!path.empty() && IsDirectory(after != nullptr ? after : before)) text += '/';
  if (before == nullptr) {
    summary.added_paths.AddPath(std::move(text));
  } else {
    (after == nullptr ? summary.removed_paths : summary.modified_paths).AddPath(std::move(text));
  }
}

Status SummarizeSubtree(const TreeChange& change, const TreePath& top, ChangeSummary& summary) {
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    ZENITH_ASSIGN_OR_RETURN(const bool is_modified, IsEntryModified(change.reader, before, after));
    if (before == nullptr) {
      ++summary.added_count;
    } else if (after == nullptr) {
      ++summary.removed_count;
    } else if (is_modified) {
      ++summary.modified_count;
    }
    if (path.size() <= 1 && (is_modified || IsDirectory(after))) {
      AddTopLevelPath(JoinTreePaths(top, path), before, after, summary);
    }
    if (path.empty() || (IsDirectory(before) && IsDirectory(after))) return true;
    summary.added_count += CountDescendants(after);
    summary.removed_count += CountDescendants(before);
    return false;
  };
  const bool is_replacement = IsDirectory(change.before.get()) && IsDirectory(change.after.get());
  return DiffTrees(change.reader, change.before.get(), change.after.get(), visit,
                   is_replacement ? CatalogLoading::kParallel : CatalogLoading::kOnDemand);
}

}  // namespace

StatusOr<TreeChange> TreeChange::SelectSubtree(const TreePath& path) const {
  TreeChange subtree{reader};
  ZENITH_ASSIGN_OR_RETURN(subtree.before, reader.LookUpPath(before, path));
  ZENITH_ASSIGN_OR_RETURN(subtree.after, reader.LookUpPath(after, path));
  return subtree;
}

Status SummarizeChange(const TreeChange& change, std::vector<TreePath> paths,
                       ChangeSummary& summary) {
  for (const TreePath& path : SelectOutermostPaths(std::move(paths))) {
    ZENITH_ASSIGN_OR_RETURN(const TreeChange subtree, change.SelectSubtree(path));
    ZENITH_RETURN_IF_ERROR(SummarizeSubtree(subtree, path, summary));
  }
  return OkStatus();
}

}  // namespace zenith
