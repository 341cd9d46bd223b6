// Lists the releases of a tree, from its shape.
#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "catalog/tree_reader.h"

namespace zenith {

struct FoundRelease {
  std::string path;  // From the root, without a leading slash.
  SubtreeCounts counts;
  int64_t mtime_unix_seconds = 0;
};

struct ReleaseSearch {
  std::string path;  // Of the directory to search.
  // If set, the releases are the directories this many levels below `path`.
  std::optional<uint64_t> depth;
  size_t max_directory_count = 2'000'000;  // Of releases and their ancestors.
  int thread_count = 32;
  std::stop_token stop_token;
};

// Returns releases that do not overlap, in the order of their paths, or kResourceExhausted beyond
// the limit. docs/grid.md defines a release. `directory` is the entry at `search.path`.
StatusOr<std::vector<FoundRelease>> FindReleases(const TreeReader& reader, const Entry& directory,
                                                 const ReleaseSearch& search);

}  // namespace zenith
