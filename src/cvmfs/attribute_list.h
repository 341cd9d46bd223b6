#pragma once

#include <optional>
#include <string_view>

#include "format/entry_metadata.h"

namespace zenith::cvmfs {

// Parses the column `xattr` of a catalog, which may be empty. Returns nullopt if it is malformed.
std::optional<ExtendedAttributes> ParseAttributeList(std::string_view bytes);

}  // namespace zenith::cvmfs
