// Reads the extended attributes of a local file. These functions follow no symlink at the end of
// `path`. On failure, they return nullopt and set errno.
#pragma once

#include <optional>
#include <string>

#include "format/entry_metadata.h"

namespace zenith {

std::optional<std::string> ReadAttribute(const std::string& path, const char* name);

struct LocalAttributes {
  ExtendedAttributes user_attributes;
  bool has_other_attributes = false;  // See IsSignificantAttribute.
};

std::optional<LocalAttributes> ReadLocalAttributes(const std::string& path);

}  // namespace zenith
