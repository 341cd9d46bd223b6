// Maps the paths of an access profile to the files of a release, which may be a later one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/recent_map.h"
#include "catalog/tree_reader.h"
#include "format/profile.h"

namespace zenith {

// Replaces each version number by '#', so "lib/python3.12/a.so.1" and "lib/python3.13/a.so.2.1"
// match.
std::string MaskVersions(std::string_view path);

// Returns the path from the root, with no leading slash, of a profile's `relative_path`; or
// std::nullopt if it leaves the repository.
std::optional<std::string> JoinProfilePath(std::span<const std::string> release,
                                           std::string_view relative_path);

// Returns the first files of the profile directory in `release`, if it has one.
StatusOr<std::vector<Entry>> ListProfiles(const TreeReader& reader, const Entry& release);

struct ResolvedRange {
  std::string path;  // From the root, with no leading slash.
  EntryPtr file;
  uint64_t offset = 0;
  uint64_t length = 0;
};

// A name that is gone is replaced by the only one that differs just in version numbers. If a file's
// size has changed, its ranges are scaled and padded. Not thread-safe.
class ProfileResolver {
 public:
  ProfileResolver(const ObjectRef& root, TreePath release)
      : root_(root), release_(std::move(release)) {}

  // Returns std::nullopt if no file corresponds to `range`.
  StatusOr<std::optional<ResolvedRange>> Resolve(const TreeReader& reader,
                                                 const ProfileRange& range);

 private:
  StatusOr<EntryPtr> FindChild(const TreeReader& reader, const Entry& directory,
                               const std::string& directory_path, std::string_view name);

  const ObjectRef root_;
  const TreePath release_;
  // For the path of a missing name, the name that replaces it, or an empty string.
  RecentMap<std::string, std::string> replacements_{4096};
};

}  // namespace zenith
