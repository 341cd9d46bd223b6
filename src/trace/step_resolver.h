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
#include "trace/offset_map.h"

namespace zenith {

// Returns the path from the root of a step's `relative_path`, or std::nullopt if it leaves the
// repository. Neither `release` nor the result has a leading slash.
std::optional<std::string> JoinStepPath(std::string_view release, std::string_view relative_path);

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
      : root_catalog_(root), release_(std::move(release)) {}
  StepResolver(EntryPtr root, std::string release)
      : root_(std::move(root)), release_(std::move(release)) {}

  // Returns std::nullopt if nothing corresponds to `step`.
  StatusOr<std::optional<ResolvedStep>> Resolve(const TreeReader& reader, const ProfileStep& step);
  // Like Resolve, but copies the numbers of `step`.
  StatusOr<std::optional<ResolvedStep>> ResolvePath(const TreeReader& reader,
                                                    const ProfileStep& step);

 private:
  struct Directory {
    std::string prefix;  // Empty, or a path with a trailing slash.
    EntryPtr entry;      // Null if no directory corresponds.
  };

  StatusOr<Directory> FindDirectory(const TreeReader& reader, const std::string& prefix);

  const ObjectRef root_catalog_;
  EntryPtr root_;  // Loaded from root_catalog_ when it is first needed.
  const std::string release_;
  RecentMap<std::string, Directory> directories_{256};
  NameMatcher names_;
};

}  // namespace zenith
