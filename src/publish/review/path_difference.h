// What one operation of a change does to the tree at its path, as the guards need to know it.
#pragma once

#include <optional>
#include <set>

#include "format/change_set.h"
#include "publish/review/change_summary.h"

namespace zenith {

struct PathDifference {
  EntryPtr before;
  EntryPtr after;
  bool is_emptied = false;  // It had files, and has none afterwards.
  // Most of its direct subdirectories are removed, emptied or replaced by another type.
  bool loses_most_subdirectories = false;
};

// `target` is the change at the path of `operation`. `renamed_paths` are the former paths of the
// directories that a merge has renamed, which are not lost.
StatusOr<PathDifference> ComputePathDifference(const TreeChange& target, const Operation& operation,
                                               const std::set<TreePath>& renamed_paths);

// Returns the path, relative to `target`, of a deeper directory that keeps fewer than half as many
// releases as it had. A build that renames directories keeps their number. It enters no release.
StatusOr<std::optional<TreePath>> FindDirectoryThatLosesReleases(const TreeChange& target);

}  // namespace zenith
