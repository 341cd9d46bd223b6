#include "worker/job/probe.h"

#include <memory>

#include "cli/command.h"

namespace zenith {
namespace {

Status RunProbe(const ProbeOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const std::string summary, ProbeMount(options));
  fmt::print("OK: {}\n", summary);
  return OkStatus();
}

const CommandRegistration kRegistration(
    "probe", "Check that a mount is fit to run jobs", [](Command& command) {
      auto options = std::make_shared<ProbeOptions>();
      command.AddOption("MOUNTPOINT", options->mount_point, "A Zenith mount").SetRequired();
      command
          .AddOption("--read", options->paths,
                     "Also read this file, absolute or relative to MOUNTPOINT")
          .SetValueName("PATH");
      command.AddOption("--timeout", options->timeout, "Fail if the mount takes longer to answer");
      command.AddOption("--max-age", options->max_age,
                        "Fail if the origin has not vouched for the revision for this long");
      command.AddExample("zenith probe /sw --read gcc/13/bin/gcc --max-age 1h");
      command.SetAction([options] { return RunProbe(*options); });
    });

}  // namespace
}  // namespace zenith
