#pragma once

#include <functional>
#include <map>
#include <span>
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

  // With `visit`, it tries every reading of an absolute target, and not only up to the first match.
  LinkResolver(const TreeReader& reader, EntryPtr root, PathVisitor visit = nullptr)
      : reader_(reader), root_(std::move(root)), visit_(std::move(visit)) {}

  // A directory without any file counts as kNothing.
  StatusOr<LinkTarget> ResolvePath(const TreePath& path,
                                   VariantDefaults defaults = VariantDefaults::kIgnored) {
    defaults_ = defaults;
    return WalkNames({path.rbegin(), path.rend()});
  }

  // Whether ResolvePath has followed an absolute target to a file or directory.
  bool HasAbsoluteMatch() const { return !matched_name_counts_.empty(); }
  // Whether it has matched a shorter suffix of an absolute target than `other` has in another tree.
  // The longer one is what the link names, as x/v6/share/x in /sw/x/v6/share/x, and not x.
  bool HasShorterMatch(const LinkResolver& other) const;

 private:
  // Looks up `names`, the last one first, from the root.
  StatusOr<LinkTarget> WalkNames(std::vector<std::string> names);
  // `names` end with the components of the absolute `target`. The mount point is unknown, so this
  // tries each suffix that MayStartRepositoryPath accepts, the longest first. `ancestors` are the
  // link's, from the root.
  StatusOr<LinkTarget> WalkAbsoluteTarget(std::vector<std::string> names, const std::string& target,
                                          std::span<const EntryPtr> ancestors);
  // Whether one of `ancestors` other than the root has the absolute path `names`, as the top of an
  // image has the targets of its links.
  StatusOr<bool> IsPathInImage(std::span<const EntryPtr> ancestors,
                               std::span<const std::string_view> names) const;
  void VisitName(const std::vector<EntryPtr>& ancestors, const std::string& name) const;

  const TreeReader& reader_;
  const EntryPtr root_;
  const PathVisitor visit_;
  VariantDefaults defaults_ = VariantDefaults::kIgnored;
  int symlink_count_ = 0;
  std::map<std::string, size_t> matched_name_counts_;  // By absolute target.
};

// Whether the path within the repository may start at `names[index]`, where `names` are the
// components of an absolute target. `top_name` is the link's top-level directory, or "". A target
// such as /bin/sh or /usr/bin/python has no mount point before its last names, so they are in no
// other top-level directory.
bool MayStartRepositoryPath(std::span<const std::string_view> names, size_t index,
                            std::string_view top_name);

}  // namespace zenith
