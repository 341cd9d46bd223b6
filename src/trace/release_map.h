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

inline bool HasReleaseBelow(const ReleaseMap& releases, const std::string& directory) {
  const auto [begin, end] = FindReleasesBelow(releases, directory);
  return begin != end;
}

// The origin numbers the versions of the index in ascending order. Version 0 is empty.
struct VersionedIndex {
  uint64_t version = 0;
  uint64_t revision = 0;  // The bundles name no object that is newer than this revision.
  ReleaseMap releases;
};

}  // namespace zenith
