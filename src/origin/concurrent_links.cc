#include "origin/concurrent_links.h"

#include <set>

#include "catalog/tree_diff.h"
#include "publish/review/link_guard.h"
#include "publish/review/link_resolver.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using publish_tuning::kMaxCopiedLinkSearchEntryCount;

// True if `change` removes an entry, or changes its type or its target.
StatusOr<bool> CanBreakLinks(const TreeChange& change) {
  bool can_break = false;
  const auto visit = [&](const TreePath&, const Entry* before, const Entry* after) {
    if (can_break || before == nullptr) return false;
    can_break = after == nullptr || after->type != before->type ||
                after->symlink_target != before->symlink_target;
    return !can_break;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return can_break;
}

}  // namespace

Status ConcurrentLinks::SearchRevision(const TreeReader& reader, const ObjectRef& head_root,
                                       std::span<const Operation> operations) {
  if (head_root == searched_root_) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(head_root));
  std::set<TreePath> replaced_paths;
  for (const Operation& operation : operations) {
    if (!operation.EditsTree()) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader.LookUpPath(root, operation.path));
    if (entry != nullptr) replaced_paths.insert(operation.path);
  }
  if (replaced_paths.empty()) return OkStatus();
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (++entry_count_ > kMaxCopiedLinkSearchEntryCount || after == nullptr) return false;
    if (!after->is_symlink()) return after->is_directory();
    if (before != nullptr && before->symlink_target == after->symlink_target) return false;
    bool is_dependent = replaced_paths.contains({});
    const auto visit_step = [&](const TreePath& step) {
      is_dependent |= replaced_paths.contains(step);
    };
    ZENITH_RETURN_IF_ERROR(LinkResolver(reader, root, visit_step).ResolvePath(path).status());
    if (is_dependent) link_paths_.push_back(path);
    return false;
  };
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, reader.LoadRoot(searched_root_));
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, old_root.get(), root.get(), visit));
  searched_root_ = head_root;
  return OkStatus();
}

StatusOr<std::optional<std::string>> ConcurrentLinks::FindBrokenLink(
    const TreeChange& change) const {
  const bool is_complete = entry_count_ <= kMaxCopiedLinkSearchEntryCount;
  if (is_complete && link_paths_.empty()) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(const bool can_break, CanBreakLinks(change));
  if (!can_break) return std::nullopt;
  if (!is_complete) {
    return fmt::format("over {} entries are new, too many to search for symlinks to removed ones",
                       kMaxCopiedLinkSearchEntryCount);
  }
  for (const TreePath& path : link_paths_) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr link, change.reader.LookUpPath(change.after, path));
    if (link == nullptr || !link->is_symlink()) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool is_intact, LeadsToFile(change.reader, change.after, path));
    if (is_intact) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool was_intact, LeadsToFile(change.reader, change.before, path));
    if (was_intact) return DescribeBrokenLink(path, *link);
  }
  return std::nullopt;
}

}  // namespace zenith
