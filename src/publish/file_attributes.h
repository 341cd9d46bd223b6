// Reads the extended attributes of a local file. These functions follow no symlink at the end of
// the path. On failure, they return nullopt and set errno.
#pragma once

#include <fcntl.h>

#include <optional>
#include <string>

#include "format/entry_metadata.h"

namespace zenith {

// A CernVM-FS client can list its own state, such as this name, as attributes of every file.
inline constexpr char kCvmfsAttribute[] = "user.fqrn";

// Whether the kernel has getxattrat and listxattrat, as Linux has from 6.13. They save the lookup
// of /proc/self/fd, for which the threads of a walk contend. See journal/attribute-lookups.md.
bool HasRelativeAttributeCalls();

struct AttributePath {
  std::string path;
  int directory_descriptor = AT_FDCWD;  // Any other value needs HasRelativeAttributeCalls.
};

std::optional<std::string> ReadAttribute(const AttributePath& file, const char* name);

struct LocalAttributes {
  ExtendedAttributes user_attributes;
  bool has_other_attributes = false;  // See IsSignificantAttribute.
  bool has_unknown_acl = false;
};

std::optional<LocalAttributes> ReadLocalAttributes(const AttributePath& file);

}  // namespace zenith
