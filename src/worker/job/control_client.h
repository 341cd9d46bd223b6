#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "base/status.h"

namespace zenith {

// Sends `request` (see control_message.h) to the mount that holds the directory `path`, and returns
// the reply. Blocks until the mount answers.
StatusOr<nlohmann::json> SendControlRequest(const std::string& path, const nlohmann::json& request);

inline StatusOr<nlohmann::json> FetchMountStatus(const std::string& path) {
  return SendControlRequest(path, {{"command", "status"}});
}

// Makes the mount at `path` execute the installed program and read its options again, and returns
// the status of the new daemon. Unless they are empty, `arguments` replace its command line.
StatusOr<nlohmann::json> ReloadMount(const std::string& path,
                                     const std::vector<std::string>& arguments = {});

}  // namespace zenith
