#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace zenith {

// Serializes `value` on one line. Invalid UTF-8, which file names may hold, becomes U+FFFD;
// nlohmann::json::dump would throw on it.
inline std::string SerializeJson(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace zenith
