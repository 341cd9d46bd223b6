#include "transaction/work_changes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "publish/path_sample.h"
#include "transaction/purged_copies.h"
#include "transaction/reinstallation.h"
#include "transaction/transaction_target.h"
#include "transaction/work_source.h"

namespace zenith {
namespace {

constexpr size_t kMaxGuardCount = kMaxOperationCount / 2;  // For all writable paths together.

// True if `node` is as the view creates a writable path that is absent.
bool IsUnusedTarget(const WorkLog& log, const WorkNode& node) {
  const bool has_inherited_group = (node.mode & S_ISGID) != 0;
  return !log.HasBaseEntry(node) && node.children.empty() &&
         (node.mode & ~S_ISGID) == (S_IFDIR | 0755) && node.uid == geteuid() &&
         (has_inherited_group || node.gid == getegid());
}

// True if the transaction has logged `path`, other than by creating it as an empty directory.
bool IsChanged(WorkLog& log, const TreePath& path) {
  const WorkNode* node = &log.root();
  bool is_new_name = false;
  for (const std::string& name : path) {
    const auto child = node->children.find(name);
    if (child == node->children.end()) return false;
    is_new_name = node->FindBaseChild(name) == nullptr;
    node = child->second;
    if (node == nullptr) return !is_new_name;
  }
  return !is_new_name || !IsUnusedTarget(log, *node);
}

// Returns the paths at which the base has one directory and the view another.
StatusOr<std::set<TreePath>> SurveyLog(WorkLog& log, bool keeps_modes) {
  struct Directory {
    const WorkNode* node;
    TreePath path;
    bool is_at_base_path;
  };
  std::set<TreePath> replaced_paths;
  PathSample incomplete_paths;
  PathSample regrouped_paths;
  for (std::vector<Directory> pending = {{&log.root(), {}, true}}; !pending.empty();) {
    const Directory directory = std::move(pending.back());
    pending.pop_back();
    for (const auto& [name, child] : directory.node->children) {
      if (child == nullptr) continue;
      TreePath path = JoinTreePaths(directory.path, {&name, 1});
      if (child->is_incomplete) incomplete_paths.AddPath(FormatTreePath(path));
      if ((keeps_modes || log.HasBaseEntry(*child)) && child->may_have_lost_group &&
          IsPrivateToGroup(*child)) {
        regrouped_paths.AddPath(FormatTreePath(path));
      }
      if (!S_ISDIR(child->mode)) continue;
      const WorkNode* base =
          directory.is_at_base_path ? directory.node->FindBaseChild(name) : nullptr;
      if (base != nullptr && base != child && S_ISDIR(base->mode)) replaced_paths.insert(path);
      // The publisher refuses a deeper path.
      if (path.size() <= kMaxPathDepth) pending.push_back({child, std::move(path), base == child});
    }
  }
  if (regrouped_paths.GetCount() > 0) {
    return FailedPreconditionError(
        "{} would be private to another group than the command has read or assigned, because an "
        "ordinary user's transaction cannot preserve a group; nothing was published; run it under "
        "`sg GROUP`, and create these entries again",
        regrouped_paths.FormatPaths());
  }
  if (incomplete_paths.GetCount() == 0) return replaced_paths;
  return FailedPreconditionError(
      "{} may be incomplete, because a write failed or the view ended during it; nothing was "
      "published; resume the transaction, and write these files again or remove them",
      incomplete_paths.FormatPaths());
}

// Returns at most `max_count` paths that cover those of `replaced_paths` below `top`.
std::set<TreePath> SelectGuardedPaths(const std::set<TreePath>& replaced_paths, const TreePath& top,
                                      size_t max_count) {
  std::set<TreePath> paths;
  for (size_t depth = kMaxPathDepth + 1; paths.empty() || paths.size() > max_count;) {
    paths.clear();
    size_t max_depth = 0;
    for (TreePath path : replaced_paths) {
      if (!HasPathPrefix(path, top)) continue;
      path.resize(std::min(path.size(), depth));
      max_depth = std::max(max_depth, path.size());
      paths.insert(std::move(path));
    }
    if (paths.empty()) break;
    depth = max_depth - 1;
  }
  return paths;
}

// True if a directory above the base entry at `path` now has another path.
bool HasMovedAncestor(WorkLog& log, const TreePath& path) {
  const WorkNode* directory = &log.root();
  for (size_t depth = 0; depth + 1 < path.size(); ++depth) {
    const WorkNode* child = directory->FindBaseChild(path[depth]);
    if (child == nullptr || child->link_count == 0) return false;
    const auto current = directory->children.find(path[depth]);
    if (current == directory->children.end() || current->second != child) return true;
    directory = child;
  }
  return false;
}

// True if an entry below `top` is new, moved or modified. The log also holds unchanged entries: the
// sources of hard links, and directories in which an entry was removed.
bool HasWrittenDescendant(const WorkNode& top) {
  for (std::vector<const WorkNode*> pending = {&top}; !pending.empty();) {
    const WorkNode* directory = pending.back();
    pending.pop_back();
    for (const auto& [name, child] : directory->children) {
      if (child == nullptr) continue;
      if (child != directory->FindBaseChild(name) || child->has_own_content ||
          child->has_own_mode || child->has_own_uid || child->has_own_gid ||
          !child->attribute_changes.empty() || (child->has_own_mtime && !S_ISDIR(child->mode))) {
        return true;
      }
      pending.push_back(child);
    }
  }
  return false;
}

// True if `path` is a directory that the commands have written into, or moved there.
bool HasWrittenChildren(WorkLog& log, const TreePath& path) {
  const WorkNode* node = &log.root();
  bool is_at_base_path = true;
  for (const std::string& name : path) {
    const auto child = node->children.find(name);
    if (child == node->children.end() || child->second == nullptr) return false;
    is_at_base_path = node->FindBaseChild(name) == child->second;
    node = child->second;
  }
  return (S_ISDIR(node->mode) && log.HasBaseEntry(*node) && !is_at_base_path) ||
         HasWrittenDescendant(*node);
}

}  // namespace

std::set<TreePath> ListRenamedDirectories(WorkLog& log) {
  std::set<TreePath> paths;
  for (const auto& [id, directory] : log.nodes()) {
    for (const auto& [name, child] : directory.children) {
      if (child != nullptr && S_ISDIR(child->mode) && log.HasBaseEntry(*child) &&
          child != directory.FindBaseChild(name)) {
        paths.insert(GetBasePath(*child));
      }
    }
  }
  return paths;
}

Status CheckOverlapWithWork(WorkLog& log, const PathChange& change,
                            const GuardRuleSet& allowed_rules) {
  const std::string path = Quote(FormatTreePath(change.path));
  if (change.type == PathChange::Type::kRemove) {
    if (!HasMovedAncestor(log, change.path)) return OkStatus();
    return FailedPreconditionError(
        "--remove names {}, but the command has moved its directory; nothing was published; omit "
        "--remove, and let the command remove it",
        path);
  }
  if (allowed_rules.Contains(GuardRule::kDiscardWork) || !HasWrittenChildren(log, change.path))
    return OkStatus();
  return FailedPreconditionError(
      "--add or --symlink replaces {}, and would discard what the command has written there; "
      "nothing was published; if that is intended, add {}",
      path, FormatAllowOption(GuardRule::kDiscardWork));
}

StatusOr<std::vector<PathChange>> ListWorkChanges(const TransactionBase& base, WorkLog& log,
                                                  bool keeps_modes) {
  ZENITH_ASSIGN_OR_RETURN(const std::set<TreePath> replaced_paths, SurveyLog(log, keeps_modes));
  std::vector<TreePath> paths = base.writable_paths;
  std::erase_if(paths, [&log](const TreePath& path) { return !IsChanged(log, path); });
  if (paths.empty()) paths = {base.writable_paths.front()};
  const size_t max_guard_count = std::max<size_t>(kMaxGuardCount / paths.size(), 1);
  std::vector<PathChange> changes;
  for (const TreePath& path : paths) {
    const auto open_source = [&, path, is_first = changes.empty()](
                                 const DraftStore& store) -> StatusOr<std::unique_ptr<Source>> {
      ZENITH_ASSIGN_OR_RETURN(EntryPtr base_root, LoadBaseRoot(store, base));
      if (is_first) ZENITH_RETURN_IF_ERROR(CheckNoPurgedCopies(store, base, log));
      return OpenWorkSource(log, path, store.reader(), std::move(base_root));
    };
    // A merge compares paths, so it would keep what others have added to the replaced directory.
    const auto list_replaced_paths = [&, path, replaced_paths, max_guard_count](
                                         const DraftStore& store) -> StatusOr<std::set<TreePath>> {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr base_root, LoadBaseRoot(store, base));
      ZENITH_ASSIGN_OR_RETURN(std::set<TreePath> all_paths,
                              FindReinstalledDirectories(log, store.reader(), base_root, path));
      all_paths.insert(replaced_paths.begin(), replaced_paths.end());
      return SelectGuardedPaths(all_paths, path, max_guard_count);
    };
    changes.push_back({.type = PathChange::Type::kMerge,
                       .path = path,
                       .open_source = open_source,
                       .transaction_path = base.path,
                       .list_replaced_paths = list_replaced_paths});
  }
  return changes;
}

}  // namespace zenith
