// Finds the entries of a release that correspond to the names of another version of it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/recent_map.h"
#include "catalog/tree_reader.h"

namespace zenith {

// Replaces each version number and each hash by '#', so "lib/python3.12/a.so.1" and
// "lib/python3.13/a.so.2.1" match. Appends what it replaces to `versions`, unless that is null.
std::string MaskVersions(std::string_view path, std::vector<std::string_view>* versions = nullptr);

// Compares numbers by their value, so "v10" is later than "v9".
bool IsLaterVersion(const std::string& left, const std::string& right);

// Returns the processor architecture that `path` names, or an empty string.
std::string_view FindArchitecture(std::string_view path);

// Returns false if the paths name different processor architectures.
bool MayShareArchitecture(std::string_view left_path, std::string_view right_path);

// Caches the names of up to 128 directories. Not thread-safe.
class NameMatcher {
 public:
  // Returns the child `name`. If it is absent, returns the closest child whose name differs only in
  // versions, or null if there is none or a tie. Unless `may_be_symlink`, a symlink to a sibling is
  // resolved, and any other symlink yields null.
  StatusOr<EntryPtr> FindChild(const TreeReader& reader, const Entry& directory,
                               std::string_view name, bool may_be_symlink);

  // Applies FindChild to each name of `path`. The result is no symlink.
  StatusOr<EntryPtr> FindPath(const TreeReader& reader, EntryPtr directory, std::string_view path);

 private:
  struct VersionedName {
    std::string name;
    bool is_symlink = false;
  };
  using NamesByMask = absl::flat_hash_map<std::string, std::vector<VersionedName>>;

  StatusOr<const NamesByMask*> ListVersionedNames(const TreeReader& reader, const Entry& directory);

  RecentMap<ListingPtr, NamesByMask> directories_{64};
};

}  // namespace zenith
