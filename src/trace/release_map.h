// The trace index, by release.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "format/trace.h"

namespace zenith {

using ReleaseMap = std::map<std::string, TraceIndexEntry, std::less<>>;

inline ReleaseMap BuildReleaseMap(const TraceIndex& index) {
  ReleaseMap releases;
  for (const TraceIndexEntry& entry : index) releases.emplace(entry.release, entry);
  return releases;
}

inline std::string EncodeReleaseMap(const ReleaseMap& releases) {
  TraceIndex index;
  for (const auto& [release, entry] : releases) index.push_back(entry);
  return EncodeTraceIndex(index);
}

// Returns the begin and the end of the releases that lie strictly below `directory`.
inline auto FindReleasesBelow(const ReleaseMap& releases, const std::string& directory) {
  if (directory.empty()) return std::pair(releases.upper_bound(directory), releases.end());
  static_assert('/' + 1 == '0');
  return std::pair(releases.lower_bound(directory + '/'), releases.lower_bound(directory + '0'));
}

// Takes time in proportion to `min_count`, not to the number of releases below `directory`.
inline bool HasReleaseBelow(const ReleaseMap& releases, const std::string& directory,
                            size_t min_count = 1) {
  auto [position, end] = FindReleasesBelow(releases, directory);
  return std::ranges::advance(position, static_cast<ptrdiff_t>(min_count), end) == 0;
}

// A job that uses this many small releases below one directory also has a trace of that directory.
inline constexpr size_t kMinTreePackageCount = 8;

// The traces of a package tree are those of jobs that span many releases below it. The other files
// of the tree say nothing about those jobs.
inline bool IsPackageTree(const ReleaseMap& releases, const std::string& directory) {
  return HasReleaseBelow(releases, directory, kMinTreePackageCount);
}

// Returns the path of the provisional entry that lists only the objects to push for `release`. No
// job enters it.
inline std::string MakePushEntryPath(const std::string& release) {
  return release + (release.empty() ? "" : "/") + ".zenith-push";
}

// The origin numbers the versions of the index in ascending order. Version 0 is empty.
struct VersionedIndex {
  uint64_t version = 0;
  uint64_t revision = 0;  // The bundles name no object that is newer than this revision.
  ReleaseMap releases;
};

}  // namespace zenith
