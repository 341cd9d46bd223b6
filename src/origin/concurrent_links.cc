#include "origin/concurrent_links.h"

#include <array>

#include "catalog/tree_diff.h"
#include "publish/review/link_guard.h"
#include "publish/review/link_resolver.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using publish_tuning::kMaxCopiedLinkSearchEntryCount;

constexpr std::array kReadings = {VariantDefaults::kIgnored, VariantDefaults::kExpanded};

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

// Returns the paths that any reading of the link at `path` looks up.
StatusOr<std::vector<TreePath>> ListSteps(const TreeReader& reader, const EntryPtr& root,
                                          const TreePath& path, VariantDefaults defaults) {
  std::vector<TreePath> steps;
  const auto visit = [&](const TreePath& step) { steps.push_back(step); };
  ZENITH_RETURN_IF_ERROR(LinkResolver(reader, root, visit).ResolvePath(path, defaults).status());
  return steps;
}

// Whether a variable in `step` selects an entry of one of `directories`.
bool SelectsEntryOf(const TreePath& step, const std::set<TreePath>& directories) {
  return HasVariable(step.back()) && directories.contains({step.begin(), step.end() - 1});
}

StatusOr<bool> BreaksLink(const TreeChange& change, const TreePath& path, VariantDefaults defaults,
                          const std::set<TreePath>& reduced_directories) {
  const TreeReader& reader = change.reader;
  ZENITH_ASSIGN_OR_RETURN(const auto steps, ListSteps(reader, change.before, path, defaults));
  for (const TreePath& step : steps) {
    if (SelectsEntryOf(step, reduced_directories)) return true;
  }
  ZENITH_ASSIGN_OR_RETURN(const LinkTarget after,
                          LinkResolver(reader, change.after).ResolvePath(path, defaults));
  if (after >= LinkTarget::kFile) return false;
  // The mount point is unknown, so an absolute target may mean any of its suffixes.
  for (const TreePath& step : steps) {
    ZENITH_ASSIGN_OR_RETURN(const TreeChange entry, change.SelectSubtree(step));
    if (entry.before != nullptr && entry.after == nullptr) return true;
  }
  ZENITH_ASSIGN_OR_RETURN(const LinkTarget before,
                          LinkResolver(reader, change.before).ResolvePath(path, defaults));
  return before >= LinkTarget::kFile;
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
    if (operation.type == Operation::Type::kRemove && !operation.path.empty()) {
      reduced_directories_.emplace(operation.path.begin(), operation.path.end() - 1);
    }
  }
  if (replaced_paths.empty()) return OkStatus();
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (++entry_count_ > kMaxCopiedLinkSearchEntryCount || after == nullptr) return false;
    if (!after->is_symlink()) return after->is_directory();
    if (before != nullptr && before->symlink_target == after->symlink_target) return false;
    bool is_dependent = replaced_paths.contains({});
    for (const VariantDefaults defaults : kReadings) {
      ZENITH_ASSIGN_OR_RETURN(const auto steps, ListSteps(reader, root, path, defaults));
      for (const TreePath& step : steps) {
        is_dependent |= replaced_paths.contains(step) || SelectsEntryOf(step, reduced_directories_);
      }
    }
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
    for (const VariantDefaults defaults : kReadings) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_broken,
                              BreaksLink(change, path, defaults, reduced_directories_));
      if (is_broken) return DescribeBrokenLink(path, *link);
    }
  }
  return std::nullopt;
}

}  // namespace zenith
