#include <memory>

#include "cli/command.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

Status RunReload(const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status, ReloadMount(mount_point));
  fmt::print("reloaded at revision {}\n", status.value("revision", uint64_t{0}));
  return OkStatus();
}

const CommandRegistration kRegistration(
    "reload", "Hand a mount to the installed program and reread its options, without unmounting",
    [](Command& command) {
      auto mount_point = std::make_shared<std::string>();
      command.AddOption("MOUNTPOINT", *mount_point, "A Zenith mount").SetRequired();
      command.AddExample("zenith reload /sw");
      command.SetAction([mount_point] { return RunReload(*mount_point); });
    });

}  // namespace
}  // namespace zenith
