#pragma once

#include <functional>
#include <string>
#include <vector>

#include "catalog/tree_reader.h"
#include "format/variant_target.h"

namespace zenith {

enum class LinkTarget { kNothing, kOutsideRepository, kFile, kDirectory };

// The resolution ends at the first variable that is not expanded.
enum class VariantDefaults { kIgnored, kExpanded };

// Follows the symlinks of one path in one tree, as a mount would.
class LinkResolver {
 public:
  // Receives each path that is looked up, or whose last name has a variable.
  using PathVisitor = std::function<void(const TreePath& path)>;

  // With `visit`, it tries every reading of an absolute target, and not only the likely ones.
  LinkResolver(const TreeReader& reader, EntryPtr root, PathVisitor visit = nullptr)
      : reader_(reader), root_(std::move(root)), visit_(std::move(visit)) {}

  // A directory without any file counts as kNothing.
  StatusOr<LinkTarget> ResolvePath(const TreePath& path,
                                   VariantDefaults defaults = VariantDefaults::kIgnored) {
    defaults_ = defaults;
    return WalkNames({path.rbegin(), path.rend()});
  }

 private:
  // Looks up `names`, the last one first, from the root.
  StatusOr<LinkTarget> WalkNames(std::vector<std::string> names);
  // The last `component_count` of `names` are an absolute target. The mount point is unknown, so
  // this tries each suffix that starts with `top_name`, the link's top-level directory, if any.
  StatusOr<LinkTarget> WalkAbsoluteTarget(std::vector<std::string> names, size_t component_count,
                                          const std::string& top_name);
  void VisitName(const std::vector<EntryPtr>& ancestors, const std::string& name) const;

  const TreeReader& reader_;
  const EntryPtr root_;
  const PathVisitor visit_;
  VariantDefaults defaults_ = VariantDefaults::kIgnored;
  int symlink_count_ = 0;
};

}  // namespace zenith
