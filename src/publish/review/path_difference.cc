#include "publish/review/path_difference.h"

#include <algorithm>

#include "catalog/tree_diff.h"
#include "catalog/tree_shape.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

StatusOr<bool> IsEmptied(const TreeReader& reader, const Entry* before, const Entry* after) {
  constexpr uint64_t kLimit = publish_tuning::kMaxReplacedEmptyDirectoryCount;
  ZENITH_ASSIGN_OR_RETURN(const bool keeps_files, HasFiles(reader, after, kLimit));
  return keeps_files ? false : HasFiles(reader, before, kLimit);
}

// Counts the direct subdirectories that are removed, replaced by another type, or emptied, apart
// from the `renamed_names` of a transaction.
StatusOr<uint64_t> CountLostSubdirectories(
    const TreeChange& change,
    const std::optional<std::set<std::string>>& renamed_names = std::nullopt) {
  uint64_t lost_count = 0;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (path.empty() || !IsDirectory(before)) return path.empty();
    // The metadata of a Python package gets a new name in each upgrade.
    const std::string& name = path.front();
    if (renamed_names && (renamed_names->contains(name) || name.ends_with(".dist-info") ||
                          name.ends_with(".egg-info"))) {
      return false;
    }
    ZENITH_ASSIGN_OR_RETURN(const bool is_emptied, IsEmptied(change.reader, before, after));
    if (is_emptied || !IsDirectory(after)) ++lost_count;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return lost_count;
}

bool IsMajorLoss(uint64_t lost_count, uint64_t total_count, bool is_root) {
  return lost_count >= (is_root ? 1 : 2) && 2 * lost_count > total_count;
}

StatusOr<bool> LosesMostSubdirectories(TreeChange change, bool is_root) {
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(const uint64_t lost_count, CountLostSubdirectories(change));
    if (lost_count == 0) return false;
    ZENITH_ASSIGN_OR_RETURN(const auto before, CountSubdirectories(change.reader, change.before));
    if (is_root || before.count > 1) return IsMajorLoss(lost_count, before.count, is_root);
    // Compare one level deeper: the only subdirectory may hold every release, as "x86_64" does, or
    // be a renamed release, as "app-1.0" is in the next archive.
    ZENITH_ASSIGN_OR_RETURN(const auto after, CountSubdirectories(change.reader, change.after));
    change.before = before.first;
    change.after = after.count == 1 ? after.first : nullptr;
  }
}

// Each added directory makes up for one lost release, since a build may rename it.
StatusOr<bool> LosesMostReleases(const TreeReader& reader, const Entry& before,
                                 const Entry& after) {
  std::vector<EntryPtr> lost_directories;
  uint64_t added_count = 0;
  const auto visit = [&](const TreePath& path, const Entry* old_entry,
                         const Entry* entry) -> StatusOr<bool> {
    if (path.empty()) return true;
    if (IsDirectory(old_entry)) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_emptied, IsEmptied(reader, old_entry, entry));
      if (is_emptied || !IsDirectory(entry))
        lost_directories.push_back(std::make_shared<Entry>(*old_entry));
    } else if (IsDirectory(entry)) {
      ++added_count;
    }
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, &before, &after, visit));
  if (lost_directories.size() < added_count + 2) return false;
  const auto count_releases = [&](const std::vector<EntryPtr>& directories,
                                  uint64_t max_count) -> StatusOr<uint64_t> {
    uint64_t count = 0;
    for (const EntryPtr& directory : directories) {
      if (count == max_count) break;
      ZENITH_ASSIGN_OR_RETURN(const bool is_release, StartsWithInstallation(reader, directory));
      if (is_release) ++count;
    }
    return count;
  };
  ZENITH_ASSIGN_OR_RETURN(uint64_t lost_count, count_releases(lost_directories, UINT64_MAX));
  lost_count -= std::min(lost_count, added_count);
  std::vector<EntryPtr> old_directories;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(before, 0, [&](const Entry& child) {
    if (child.is_directory()) old_directories.push_back(std::make_shared<Entry>(child));
    return true;
  }));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t old_count,
                          count_releases(old_directories, 2 * lost_count));
  return IsMajorLoss(lost_count, old_count, /*is_root=*/false);
}

// In a transaction, a subdirectory whose name is gone may have been renamed, which keeps the
// numbers of subdirectories and entries. So can a new release, which `renamed_paths` tells apart.
StatusOr<bool> LosesMostSubdirectoriesDespiteRenames(const TreeChange& change,
                                                     const TreePath& top_path,
                                                     const std::set<TreePath>& renamed_paths) {
  const bool is_root = top_path.empty();
  ZENITH_ASSIGN_OR_RETURN(const auto before, CountSubdirectories(change.reader, change.before));
  ZENITH_ASSIGN_OR_RETURN(const auto after, CountSubdirectories(change.reader, change.after));
  if (IsMajorLoss(before.count - std::min(before.count, after.count), before.count, is_root)) {
    return true;
  }
  if (before.IsOneInstallation()) return false;
  std::set<std::string> renamed_names;
  for (const TreePath& path : renamed_paths) {
    if (path.size() == top_path.size() + 1 && HasPathPrefix(path, top_path)) {
      renamed_names.insert(path.back());
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t lost_count,
                          CountLostSubdirectories(change, renamed_names));
  if (IsMajorLoss(lost_count, before.count, is_root)) return true;
  const uint64_t entry_count = change.after ? GetSubtreeCounts(*change.after).entry_count : 0;
  if (2 * entry_count >= GetSubtreeCounts(*change.before).entry_count) return false;
  return LosesMostSubdirectories(change, is_root);
}

}  // namespace

StatusOr<PathDifference> ComputePathDifference(const TreeChange& target, const Operation& operation,
                                               const std::set<TreePath>& renamed_paths) {
  PathDifference difference{target.before, target.after};
  if (target.before == nullptr) return difference;
  ZENITH_ASSIGN_OR_RETURN(difference.is_emptied,
                          IsEmptied(target.reader, target.before.get(), target.after.get()));
  ZENITH_ASSIGN_OR_RETURN(
      difference.loses_most_subdirectories,
      operation.type == Operation::Type::kMerge
          ? LosesMostSubdirectoriesDespiteRenames(target, operation.path, renamed_paths)
          : LosesMostSubdirectories(target, operation.path.empty()));
  return difference;
}

StatusOr<std::optional<TreePath>> FindDirectoryThatLosesReleases(const TreeChange& target) {
  std::optional<TreePath> found_path;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (found_path || !IsDirectory(before) || !IsDirectory(after)) return false;
    ZENITH_ASSIGN_OR_RETURN(const auto old_parts,
                            CountSubdirectories(target.reader, std::make_shared<Entry>(*before)));
    if (old_parts.IsOneInstallation()) return false;
    if (path.empty() || old_parts.count < 2) return old_parts.count > 0;
    ZENITH_ASSIGN_OR_RETURN(const bool loses_releases,
                            LosesMostReleases(target.reader, *before, *after));
    if (loses_releases) found_path = path;
    return true;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(target.reader, target.before.get(), target.after.get(), visit));
  return found_path;
}

}  // namespace zenith
