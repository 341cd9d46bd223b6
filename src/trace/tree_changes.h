// The differences between two revisions that matter to traces.
#pragma once

#include <string>
#include <vector>

#include "catalog/tree_reader.h"
#include "trace/release_map.h"

namespace zenith {

struct TreeChanges {
  // The limit on each of `new_directories`, `changed_directories` and `moved_links`.
  static constexpr size_t kMaxListSize = 4096;

  struct MovedLink {
    std::string old_target;
    std::string new_target;
  };

  std::vector<std::string> changed_releases;     // Those that have traces and still exist.
  std::vector<std::string> new_directories;      // Only the outermost.
  std::vector<std::string> changed_directories;  // With no traces at or below them.
  std::vector<MovedLink> moved_links;            // Symlinks from one directory to another.
};

// The cost follows the difference, without the content of new directories, up to a bound.
StatusOr<TreeChanges> FindTreeChanges(const TreeReader& reader, const EntryPtr& old_root,
                                      const EntryPtr& new_root, const ReleaseMap& releases);

}  // namespace zenith
