// Finds the symlinks that others have committed since a change was reviewed, and that it breaks.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "format/change_set.h"
#include "publish/review/change_summary.h"

namespace zenith {

// The search is incremental, so that most of it can run outside the commit lock.
class ConcurrentLinks {
 public:
  // The publisher has seen the links in `reviewed_root`.
  explicit ConcurrentLinks(const ObjectRef& reviewed_root) : searched_root_(reviewed_root) {}

  // Adds the links that `head_root` has gained, and that lead through a path which `operations`
  // replace. Reads nothing if they only create paths.
  Status SearchRevision(const TreeReader& reader, const ObjectRef& head_root,
                        std::span<const Operation> operations);

  // `change` starts at the last searched root. Returns a sentence about a link that it breaks, or
  // about an incomplete search if it could break one.
  StatusOr<std::optional<std::string>> FindBrokenLink(const TreeChange& change) const;

 private:
  ObjectRef searched_root_;
  std::vector<TreePath> link_paths_;
  std::set<TreePath> reduced_directories_;  // Those from which an operation removes an entry.
  uint64_t entry_count_ = 0;                // Of the differences so far.
};

}  // namespace zenith
