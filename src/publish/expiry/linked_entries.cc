#include "publish/expiry/linked_entries.h"

#include <optional>

#include "catalog/tree_diff.h"
#include "publish/review/guard_rules.h"
#include "publish/review/link_resolver.h"

namespace zenith {
namespace {

// About 300 MB of catalogs.
constexpr uint64_t kMaxSearchedEntryCount = 5'000'000;

class LinkedEntryFinder {
 public:
  LinkedEntryFinder(const TreeReader& reader, EntryPtr root, const TreePath& directory_path,
                    std::set<std::string> names)
      : reader_(reader),
        root_(std::move(root)),
        directory_path_(directory_path),
        unlinked_names_(names.begin(), names.end()),
        names_(std::move(names)) {}

  StatusOr<std::map<std::string, TreePath>> FindEntries(std::vector<TreePath> paths,
                                                        bool ignores_variables) && {
    ZENITH_RETURN_IF_ERROR(CheckEntryCount(paths));
    pending_paths_ = std::move(paths);
    while (!pending_paths_.empty() && !unlinked_names_.empty()) {
      const TreePath top_path = std::move(pending_paths_.back());
      pending_paths_.pop_back();
      ZENITH_RETURN_IF_ERROR(SearchSubtree(top_path));
    }
    if (ignores_variables || !variant_path_ || unlinked_names_.empty())
      return std::move(link_paths_);
    return FailedPreconditionError(
        "cannot tell which entry of {} the variant symlink {} names (rule {}); nothing was "
        "changed; "
        "if it needs none of the old ones, add {}",
        Quote(FormatTreePath(directory_path_)), Quote(FormatTreePath(*variant_path_)),
        GetRuleName(GuardRule::kBrokenSymlink), FormatAllowOption(GuardRule::kBrokenSymlink));
  }

 private:
  bool IsChildPath(const TreePath& path) const {
    return path.size() == directory_path_.size() + 1 && HasPathPrefix(path, directory_path_);
  }

  Status CheckEntryCount(const std::vector<TreePath>& paths) const {
    SubtreeCounts counts;
    for (const TreePath& path : paths) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, reader_.LookUpPath(root_, path));
      // The directory itself cannot be narrowed, so it does not count.
      if (top != nullptr && path != directory_path_) counts += GetSubtreeCounts(*top);
    }
    if (counts.entry_count <= kMaxSearchedEntryCount) return OkStatus();
    return FailedPreconditionError(
        "cannot tell whether a symlink names an old entry, because the search would read {} "
        "entries, and the limit is {}; nothing was changed; give --symlinks-in PATH for each "
        "directory that may hold such symlinks, or --symlinks-in {} if only that one does",
        counts.entry_count, kMaxSearchedEntryCount, Quote(FormatTreePath(directory_path_)));
  }

  Status SearchSubtree(const TreePath& top_path) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr top, reader_.LookUpPath(root_, top_path));
    const auto visit = [&](const TreePath& suffix, const Entry* /*before*/,
                           const Entry* entry) -> StatusOr<bool> {
      if (entry->is_file()) return false;
      const TreePath path = JoinTreePaths(top_path, suffix);
      if (entry->is_directory()) {
        return suffix.empty() || !IsChildPath(path) || !names_.contains(path.back());
      }
      ZENITH_RETURN_IF_ERROR(CheckLink(path, entry->symlink_target));
      return false;
    };
    return DiffTrees(reader_, nullptr, top.get(), visit, CatalogLoading::kParallel);
  }

  // A path enters a child only by its name, so most links need no resolution.
  Status CheckLink(const TreePath& path, const std::string& target) {
    std::vector<std::string> mentioned_names;
    const bool is_variant = HasVariable(target);
    const std::string default_target = ExpandVariantTarget(target);
    for (const std::string_view name : SplitText(default_target, '/')) {
      if (unlinked_names_.contains(name)) mentioned_names.emplace_back(name);
    }
    // A variable may lead to the directory from anywhere.
    if (is_variant) {
      for (const std::string& name : mentioned_names) KeepEntry(name, path);
    } else if (mentioned_names.empty()) {
      return OkStatus();
    }
    const auto visit = [&](const TreePath& visited_path) {
      if (!IsChildPath(visited_path)) return;
      KeepEntry(visited_path.back(), path);
      if (HasVariable(visited_path.back())) variant_path_ = path;
    };
    ZENITH_RETURN_IF_ERROR(LinkResolver(reader_, root_, visit).ResolvePath(path).status());
    return LinkResolver(reader_, root_, visit)
        .ResolvePath(path, VariantDefaults::kExpanded)
        .status();
  }

  void KeepEntry(const std::string& name, const TreePath& link_path) {
    if (unlinked_names_.erase(name) == 0) return;
    link_paths_.emplace(name, link_path);
    pending_paths_.push_back(JoinTreePaths(directory_path_, {&name, 1}));
  }

  const TreeReader& reader_;
  const EntryPtr root_;
  const TreePath& directory_path_;
  std::set<std::string, std::less<>> unlinked_names_;
  const std::set<std::string> names_;
  std::vector<TreePath> pending_paths_;
  std::map<std::string, TreePath> link_paths_;
  std::optional<TreePath> variant_path_;
};

}  // namespace

StatusOr<std::map<std::string, TreePath>> FindLinkedEntries(
    const TreeReader& reader, const EntryPtr& root, const TreePath& directory_path,
    std::set<std::string> names, std::vector<TreePath> searched_paths, bool ignores_variables) {
  if (names.empty()) return std::map<std::string, TreePath>();
  searched_paths.push_back(directory_path);
  return LinkedEntryFinder(reader, root, directory_path, std::move(names))
      .FindEntries(SelectOutermostPaths(std::move(searched_paths)), ignores_variables);
}

}  // namespace zenith
