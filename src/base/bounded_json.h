// Parses JSON from the network in linear time.
#pragma once

#include <cstddef>
#include <limits>
#include <string_view>

#include "base/json.h"
#include "base/status.h"

namespace zenith {

// Serializing and copying a value recurse.
inline constexpr int kMaxJsonDepth = 32;
inline constexpr size_t kUnlimitedJsonValues = std::numeric_limits<size_t>::max();

// Returns kDataLoss if `text` is malformed, is nested deeper than kMaxJsonDepth, or has more than
// `max_value_count` arrays, objects and commas. The limits are checked before any allocation.
StatusOr<nlohmann::json> ParseBoundedJson(std::string_view text,
                                          size_t max_value_count = kUnlimitedJsonValues);

}  // namespace zenith
