#pragma once

#include <string>

#include "format/entry.h"

namespace zenith {

// Tells whether a local entry has the extended attributes that an export gives it. Thread-safe.
class ExportedAttributes {
 public:
  // The entries of a tree inherit the default ACL of its `parent_directory`.
  explicit ExportedAttributes(const std::string& parent_directory);

  // True if `path` has the user attributes of `entry`, no capability, and no POSIX ACL but the
  // inherited one.
  bool MatchEntry(const std::string& path, const Entry& entry) const;

 private:
  std::string inherited_acl_;
};

}  // namespace zenith
