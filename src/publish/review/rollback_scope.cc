#include "publish/review/rollback_scope.h"

#include <algorithm>

#include "catalog/directory_history.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_shape.h"

namespace zenith {
namespace {

constexpr size_t kMaxScopeCount = 256;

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

// Returns the names of the children that `change` touches, or nullopt if it concerns its top
// directory as a whole: one installation, or a directory of files.
StatusOr<std::optional<std::vector<std::string>>> ListSeparateParts(const TreeChange& change,
                                                                    bool may_be_installation) {
  if (!IsDirectory(change.before.get()) || !IsDirectory(change.after.get())) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(const auto parts, CountSubdirectories(change.reader, change.after));
  if (parts.count == 0) return std::nullopt;
  if (may_be_installation && parts.IsOneInstallation() && parts.has_software_part) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  const auto visit = [&](const TreePath& path, const Entry* /*before*/, const Entry* /*after*/) {
    if (!path.empty()) names.push_back(path.front());
    return path.empty();
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return names;
}

bool ReplacesPath(const OperationLog& log, const TreePath& path) {
  return std::ranges::any_of(log.operations, [&](const RecordedOperation& operation) {
    return operation.ReplacesPath() && operation.path == path;
  });
}

// True if `log` has replaced a directory below `top` that is or holds `scope`, as one release.
bool IsInReplacedDirectory(const OperationLog& log, TreePath top, const TreePath& scope) {
  return std::ranges::any_of(scope, [&](const std::string& name) {
    top.push_back(name);
    return ReplacesPath(log, top);
  });
}

// Returns the releases and other paths that `change`, the part of `revision` at `change_path`,
// touches. A revision may write several, whose common ancestor also holds the work of others.
StatusOr<std::vector<TreePath>> FindScopes(const TreeChange& change, const TreePath& change_path,
                                           uint64_t revision, const OperationLog& log) {
  std::vector<TreePath> scopes;
  for (std::vector<TreePath> pending = {{}}; !pending.empty();) {
    const TreePath top = std::move(pending.back());
    pending.pop_back();
    ZENITH_ASSIGN_OR_RETURN(TreeChange subtree, change.SelectSubtree(top));
    ZENITH_ASSIGN_OR_RETURN(const std::optional<TreePath> suffix, FindScope(subtree));
    if (!suffix) continue;
    TreePath scope = JoinTreePaths(top, *suffix);
    ZENITH_ASSIGN_OR_RETURN(const TreeChange scoped, subtree.SelectSubtree(*suffix));
    // Teams share the root of the repository, even if its directories have standard names.
    const bool may_be_installation =
        !change_path.empty() || !scope.empty() || ReplacesPath(log, {});
    ZENITH_ASSIGN_OR_RETURN(const auto names, ListSeparateParts(scoped, may_be_installation));
    if (!names || IsInReplacedDirectory(log, change_path, scope)) {
      scopes.push_back(std::move(scope));
      continue;
    }
    // A new mtime or mode of a shared directory covers none of its children.
    if (names->empty()) scopes.emplace_back(scope).emplace_back(".");
    // Nor does a change of too many to list. Its scope ends in an invalid entry name, which only
    // replacements of all of `change_path` share.
    if (scopes.size() + pending.size() + names->size() > kMaxScopeCount) {
      scopes.emplace_back(scope).push_back(
          ReplacesPath(log, change_path) ? "/" : fmt::format("/{}", revision));
      continue;
    }
    for (const std::string& name : *names) pending.push_back(JoinTreePaths(scope, {&name, 1}));
  }
  return scopes;
}

bool CoversScopes(const std::vector<TreePath>& outer, const std::vector<TreePath>& inner) {
  return std::ranges::all_of(inner, [&](const TreePath& path) {
    return std::ranges::any_of(outer, [&](const auto& top) { return HasPathPrefix(path, top); });
  });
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
  std::vector<TreePath> widest_scopes;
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
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, index.LoadOperations(records[end - 1]));
    ZENITH_ASSIGN_OR_RETURN(std::vector<TreePath> scopes,
                            FindScopes(subtree, rollback.path, revision, log));
    if (scopes.empty()) continue;
    // The difference is then the sum of any number of changes.
    ZENITH_ASSIGN_OR_RETURN(
        const bool may_follow_expiry,
        MayFollowExpiredRevisions(index, records[end - 2].revision, later_records));
    if (may_follow_expiry) return true;
    ++change_count;
    if (CoversScopes(scopes, widest_scopes)) {
      widest_scopes = std::move(scopes);
    } else if (!CoversScopes(widest_scopes, scopes)) {
      return true;
    }
  }
  return change_count <= 1 && !is_tag ? false : RemovesDirectory(target);
}

}  // namespace zenith
