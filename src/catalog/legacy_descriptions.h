// Versions up to 0.4.0 recorded a revision's operations only in the text of DescribeChangeSet.
#pragma once

#include <string>

#include "format/recorded_operations.h"

namespace zenith {

// The result is incomplete if `description` is truncated or ambiguous.
OperationLog ParseLegacyDescription(const std::string& description);

// True if `description` is that of `change_set`, apart from the marks of replaced directories.
bool MatchesLegacyDescription(const std::string& description, ChangeSet change_set);

}  // namespace zenith
