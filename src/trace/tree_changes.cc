#include "trace/tree_changes.h"

#include <filesystem>

#include "catalog/tree_diff.h"
#include "trace/path_lookup.h"
#include "trace/release_splitter.h"

namespace zenith {
namespace {

// These bound the search in directories without traces below them. Each level holds two decoded
// catalogs, and copies can multiply the directories without limit.
constexpr size_t kMaxSearchDepth = 32;
constexpr size_t kMaxSearchedDirectoryCount = 4 * TreeChanges::kMaxListSize;

// Returns the directory that the symlink at `link_path` names. An absolute target starts with the
// mount point, which is unknown here, so its longest suffix that exists is taken.
StatusOr<std::optional<std::string>> ResolveLink(PathLookup& lookup, std::string_view link_path,
                                                 const std::string& target) {
  std::string path =
      (std::filesystem::path(GetDirectoryPath(link_path)) / target).lexically_normal();
  if (path.ends_with('/')) path.pop_back();
  const bool is_absolute = target.starts_with('/');
  do {
    if (is_absolute) path.erase(0, path.find('/') + 1);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, lookup.FindEntry(path));
    if (IsDirectory(entry.get())) return path;
  } while (is_absolute && path.find('/') != std::string::npos);
  return std::nullopt;
}

template <typename Value>
void AppendWithinLimit(std::vector<Value>& list, Value value) {
  if (list.size() < TreeChanges::kMaxListSize) list.push_back(std::move(value));
}

}  // namespace

StatusOr<TreeChanges> FindTreeChanges(const TreeReader& reader, const EntryPtr& old_root,
                                      const EntryPtr& new_root, const ReleaseMap& releases) {
  TreeChanges changes;
  PathLookup old_lookup(reader, old_root);
  PathLookup new_lookup(reader, new_root);
  size_t searched_directory_count = 0;
  const auto visit = [&](const TreePath& names, const Entry* old_entry,
                         const Entry* new_entry) -> StatusOr<bool> {
    if (new_entry == nullptr || new_entry->is_file()) return false;
    const std::string path = FormatTreePath(names).substr(1);
    if (path.size() > kMaxTracePathBytes) return false;
    if (new_entry->is_symlink()) {
      if (old_entry == nullptr || old_entry->is_file()) return false;
      std::optional<std::string> old_target = path;
      if (old_entry->is_symlink()) {
        ZENITH_ASSIGN_OR_RETURN(old_target,
                                ResolveLink(old_lookup, path, old_entry->symlink_target));
      }
      ZENITH_ASSIGN_OR_RETURN(const auto new_target,
                              ResolveLink(new_lookup, path, new_entry->symlink_target));
      if (old_target && new_target && old_target != new_target) {
        AppendWithinLimit(changes.moved_links, {*old_target, *new_target});
      }
      return false;
    }
    const bool is_traced = releases.contains(path);
    if (is_traced) changes.changed_releases.push_back(path);
    if (HasReleaseBelow(releases, path)) return true;
    if (!IsDirectory(old_entry)) {
      if (!is_traced) AppendWithinLimit(changes.new_directories, path);
      return false;
    }
    if (!is_traced) AppendWithinLimit(changes.changed_directories, path);
    if (names.size() >= kMaxSearchDepth ||
        ++searched_directory_count > kMaxSearchedDirectoryCount) {
      return false;
    }
    ZENITH_ASSIGN_OR_RETURN(const bool is_install_prefix, IsInstallPrefix(reader, *new_entry));
    return !is_install_prefix;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, old_root.get(), new_root.get(), visit));
  return changes;
}

}  // namespace zenith
