#include "cli/command.h"
#include "pin/mount_info.h"
#include "worker/job/node_mounts.h"

namespace zenith {
namespace {

// The Slurm plugin parses this output.
Status PrintPins() {
  ZENITH_ASSIGN_OR_RETURN(const Pins pins, SelectNodeRevisions());
  for (const auto& [mount_point, revision] : pins)
    fmt::print("{} {}\n", EscapeMountField(mount_point), FormatRevision(revision));
  return OkStatus();
}

const CommandRegistration kRegistration(
    "pins", "List this machine's mounts, each with the revision that a new job gets",
    [](Command& command) {
      command.AddExample("zenith pins");
      command.SetAction(PrintPins);
    });

}  // namespace
}  // namespace zenith
