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
#include "trace/trace_model.h"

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

struct ResolvedUnit {
  uint32_t unit = 0;
  StepKind kind = StepKind::kRead;  // kLookup for an absent name that now exists.
  EntryPtr entry;                   // Null for an absent name, and the directory for its listing.
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct ResolvedDirectory {
  std::string prefix;  // From the root: empty, or a path with a trailing slash.
  EntryPtr directory;  // Null if no directory corresponds.
  std::vector<ResolvedUnit> units;
};

// A name that is gone is replaced by the one that NameMatcher finds. If a file's
// size has changed, its ranges are scaled and extended to whole extents. Not thread-safe.
class StepResolver {
 public:
  StepResolver(const ObjectRef& root, std::string release)
      : root_catalog_(root), release_(std::move(release)) {}
  StepResolver(EntryPtr root, std::string release)
      : root_(std::move(root)), release_(std::move(release)) {}

  // `units` lie in one directory of `model`. Leaves out those to which nothing corresponds. Tries
  // all of them despite an error, so that a reader that does not block requests all its catalogs.
  StatusOr<ResolvedDirectory> ResolveUnits(const TreeReader& reader, const TraceModel& model,
                                           std::span<const uint32_t> units);

  // Returns std::nullopt if nothing corresponds to `step`.
  StatusOr<std::optional<ResolvedStep>> Resolve(const TreeReader& reader, const ProfileStep& step);
  // Like Resolve, but copies the numbers of `step`.
  StatusOr<std::optional<ResolvedStep>> ResolvePath(const TreeReader& reader,
                                                    const ProfileStep& step);

 private:
  // `prefix` is relative to the release. The result has no units.
  StatusOr<ResolvedDirectory> FindDirectory(const TreeReader& reader, std::string_view prefix);
  // Sets `unit.entry` and adapts `unit.kind`. Returns false if nothing corresponds to `name`.
  StatusOr<bool> ResolveName(const TreeReader& reader, const EntryPtr& directory,
                             std::string_view name, ResolvedUnit& unit);

  const ObjectRef root_catalog_;
  EntryPtr root_;  // Loaded from root_catalog_ when it is first needed.
  const std::string release_;
  RecentMap<std::string, ResolvedDirectory> directories_{256};
  NameMatcher names_;
};

}  // namespace zenith
