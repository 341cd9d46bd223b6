#pragma once

#include <string>

#include "base/json.h"
#include "base/status.h"

namespace zenith {

// Sends `request` (see control_message.h) to the mount that holds the directory `path`, and returns
// the reply. Blocks until the mount answers.
StatusOr<nlohmann::json> SendControlRequest(const std::string& path, const nlohmann::json& request);

}  // namespace zenith
