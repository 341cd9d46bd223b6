#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "catalog/tree_reader.h"

namespace zenith {

// Receives a path relative to the compared roots. Returns whether to descend below it.
using DiffVisitor = absl::FunctionRef<StatusOr<bool>(const TreePath& path, const Entry* old_entry,
                                                     const Entry* new_entry)>;

// kParallel loads the differing catalogs ahead of the visitor, and suits one that always descends.
enum class CatalogLoading { kOnDemand, kParallel };

// Visits, parents first, every path whose entries are not equal, starting with the empty path.
// That includes directories that differ only below, and files whose content only moved to other
// blocks; HaveSameAttributesAndContent tells those apart. With a null `old_root` it walks the whole
// of `new_root`. The cost follows the difference.
Status DiffTrees(const TreeReader& reader, const Entry* old_root, const Entry* new_root,
                 DiffVisitor visit, CatalogLoading loading = CatalogLoading::kOnDemand);

// The opposite of HaveSameAttributesAndContent, except that a directory's new mtime does not count
// if it comes with a child that is added, is removed or changes its type. Either entry may be null.
StatusOr<bool> IsEntryModified(const TreeReader& reader, const Entry* old_entry,
                               const Entry* new_entry);

// Returns the first path at which the trees differ in anything but mtimes, the location of content,
// and the owners of entries that all users may use alike. Either root may be null.
StatusOr<std::optional<TreePath>> FindContentDifference(const TreeReader& reader,
                                                        const Entry* old_root,
                                                        const Entry* new_root);

}  // namespace zenith
