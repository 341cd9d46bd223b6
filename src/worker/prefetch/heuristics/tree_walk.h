// Walks over a tree that speculation needs.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "catalog/tree_reader.h"

namespace zenith {

enum class WalkDirection { kForward, kBackward };

// Calls `visit` for the regular files that follow or precede `path` in directory order, which is
// also the order of packs, nearest first. Stays below the first `boundary_depth` names of `path`.
// Ends when `visit` returns false, at a catalog that `reader` cannot load, or after
// `max_entry_count` entries.
void VisitNeighbours(const TreeReader& reader, const ObjectRef& root, const TreePath& path,
                     size_t boundary_depth, WalkDirection direction, size_t max_entry_count,
                     absl::FunctionRef<bool(const Entry& file)> visit);

struct ResolvedEntry {
  TreePath path;  // Without symlinks.
  EntryPtr entry;
};

// Resolves `path` from `directory` as the kernel would, following ".." and symlinks. The mount
// point is unknown, so an absolute path loses leading names until one exists in the root. Returns
// std::nullopt if there is no such entry or a catalog cannot be loaded.
std::optional<ResolvedEntry> ResolvePath(const TreeReader& reader, const ObjectRef& root,
                                         TreePath directory, std::string_view path);

// Returns the blocks of `length` bytes of `file` at `offset`; none if an extent page cannot be
// loaded.
std::vector<BlockRef> ListRangeBlocks(const TreeReader& reader, const Entry& file, uint64_t offset,
                                      uint64_t length);

// Returns how many leading names the two paths share.
size_t GetCommonDepth(const TreePath& left, const TreePath& right);

// Returns null if `path` does not exist or a catalog cannot be loaded.
EntryPtr FindEntry(const TreeReader& reader, const ObjectRef& root,
                   std::span<const std::string> path);

}  // namespace zenith
