#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/lru_cache.h"
#include "catalog/tree_reader.h"
#include "worker/content/memory_budget.h"
#include "worker/inode/inode_table.h"

namespace zenith {

// Keeps two bytes for each name of the listed directories of pinned trees, which never change. A
// large job reaches a preloaded directory long after its catalog was evicted, and would otherwise
// wait for the disk cache at its first absent name there. Thread-safe.
class NameFilters {
 public:
  // Does nothing for a live, reserved or large directory, or if `reader` lacks one of its catalogs.
  // `directory` is the entry of `node`.
  void AddDirectory(const Node& node, const Entry& directory, const TreeReader& reader);
  // True only if `node` is a directory that lacks `name`.
  bool IsKnownAbsent(const Node& node, std::string_view name) const;

 private:
  // The sorted hashes of all names, by the directory's key.
  mutable LruCache<NodeKey, std::shared_ptr<const std::vector<uint16_t>>> hashes_{
      GetShareBytes(kNameFilterMemory)};
};

}  // namespace zenith
