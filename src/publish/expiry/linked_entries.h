// Finds the children of a directory that symlinks still need.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/tree_reader.h"

namespace zenith {

// Returns those of `names`, children of `directory_path`, to or through which a symlink leads, each
// with the path of one such link. A link below one of `names` counts only if that one is returned.
// It searches `directory_path` and `searched_paths`.
//
// Returns kFailedPrecondition if those hold too many entries or, unless `ignores_variables`, if a
// variable selects the child.
StatusOr<std::map<std::string, TreePath>> FindLinkedEntries(
    const TreeReader& reader, const EntryPtr& root, const TreePath& directory_path,
    std::set<std::string> names, std::vector<TreePath> searched_paths, bool ignores_variables);

}  // namespace zenith
