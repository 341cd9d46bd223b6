// Maps the steps of a trace to the entries of a release, which may be a later one.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/recent_map.h"
#include "catalog/tree_reader.h"
#include "format/path.h"
#include "format/profile.h"
#include "trace/name_matcher.h"

namespace zenith {

// Returns the path from the root of a step's `relative_path`, or std::nullopt if it leaves the
// repository. Neither `release` nor the result has a leading slash.
std::optional<std::string> JoinStepPath(std::string_view release, std::string_view relative_path);

// Returns the offset at the same fraction of a file whose size has changed. `old_size` is not 0.
inline uint64_t ScaleOffset(uint64_t offset, uint64_t old_size, uint64_t new_size) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(offset) * new_size / old_size);
}

// Returns the first files of the profile directory in `release`, if it has one.
StatusOr<std::vector<Entry>> ListProfiles(const TreeReader& reader, const Entry& release);

struct ResolvedStep {
  ProfileStep step;  // Its path starts at the root.
  EntryPtr entry;    // Null for an absent name.
};

// A name that is gone is replaced by the one that NameMatcher finds. If a file's
// size has changed, its ranges are scaled and extended to whole extents. Not thread-safe.
class StepResolver {
 public:
  StepResolver(const ObjectRef& root, std::string release)
      : root_(root), release_(std::move(release)) {}

  // Returns std::nullopt if nothing corresponds to `step`.
  StatusOr<std::optional<ResolvedStep>> Resolve(const TreeReader& reader, const ProfileStep& step);

 private:
  struct Directory {
    std::string prefix;  // Empty, or a path with a trailing slash.
    EntryPtr entry;      // Null if no directory corresponds.
  };

  StatusOr<Directory> FindDirectory(const TreeReader& reader, const std::string& prefix);

  const ObjectRef root_;
  const std::string release_;
  RecentMap<std::string, Directory> directories_{256};
  NameMatcher names_;
};

}  // namespace zenith
