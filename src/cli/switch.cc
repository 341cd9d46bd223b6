#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

Status RunSwitch(const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json reply,
                          SendControlRequest(mount_point, {{"command", "switch"}}));
  const uint64_t previous_revision = reply.value("previous_revision", uint64_t{0});
  const uint64_t revision = reply.value("revision", uint64_t{0});
  if (const std::string error = reply.value("refresh_error", ""); !error.empty()) {
    fmt::print(stderr, "zenith switch: warning: a newer revision may exist: {}\n",
               EscapeControlCharacters(error));
  }
  if (revision == previous_revision) {
    fmt::print("already at revision {}\n", revision);
  } else {
    fmt::print("switched from revision {} to revision {}\n", previous_revision, revision);
  }
  return OkStatus();
}

const CommandRegistration kRegistration(
    "switch", "Move a mount to the newest revision, or to that of its tag", [](Command& command) {
      auto mount_point = std::make_shared<std::string>();
      command.AddOption("MOUNTPOINT", *mount_point, "A Zenith mount").SetRequired();
      command.AddExample("zenith switch /sw");
      command.SetAction([mount_point] { return RunSwitch(*mount_point); });
    });

}  // namespace
}  // namespace zenith
