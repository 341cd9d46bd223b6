#include <memory>

#include "cli/command.h"
#include "pin/mount_info.h"
#include "worker/job/node_mounts.h"
#include "worker/job/revision_wait.h"

namespace zenith {
namespace {

struct PinsOptions {
  bool lists_own_pins = false;
  std::string awaited_pins;
  Duration timeout = kRevisionTimeout;
};

Status WaitForPins(const Pins& pins, MonotonicTime deadline) {
  if (pins.empty()) return InvalidArgumentError("--wait needs a mount point and a revision");
  for (const auto& [mount_point, revision] : pins)
    ZENITH_RETURN_IF_ERROR(WaitForRevision(mount_point, revision, deadline));
  return OkStatus();
}

// The Slurm plugin parses this output.
Status RunPins(const PinsOptions& options) {
  if (!options.awaited_pins.empty())
    return WaitForPins(ParsePins(options.awaited_pins), GetMonotonicTime() + options.timeout);
  ZENITH_ASSIGN_OR_RETURN(const Pins pins,
                          options.lists_own_pins
                              ? ListMountedPins(ReadMountTable().value_or(MountTable()))
                              : SelectNodeRevisions());
  for (const auto& [mount_point, revision] : pins)
    fmt::print("{} {}\n", EscapeMountField(mount_point), FormatRevision(revision));
  return OkStatus();
}

const CommandRegistration kRegistration(
    "pins", "List this machine's mounts, each with the revision that a new job gets",
    [](Command& command) {
      auto options = std::make_shared<PinsOptions>();
      command.AddFlag("--own", options->lists_own_pins,
                      "List the revisions that the caller is pinned to");
      command
          .AddOption(
              "--wait", options->awaited_pins,
              "List nothing; wait until jobs can get these revisions, written as in the list")
          .SetValueName("PINS");
      command.AddOption("--timeout", options->timeout, "How long --wait waits");
      command.AddExample("zenith pins");
      command.AddExample("zenith pins --wait '/sw 42'");
      command.SetAction([options] { return RunPins(*options); });
    });

}  // namespace
}  // namespace zenith
