#include <cstdlib>
#include <filesystem>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "pin/launcher_protocol.h"
#include "worker/job/node_mounts.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

struct RunOptions {
  std::string mount_point;
  bool pin_all_mounts = false;
  RevisionSelector selector;
  std::vector<std::string> command_line;
};

Status ValidateRunOptions(const RunOptions& options) {
  if (options.selector.number.has_value() + !options.selector.tag.empty() + options.pin_all_mounts >
      1) {
    return InvalidArgumentError("--all, --revision and --tag exclude each other");
  }
  if (options.mount_point.empty() && !options.pin_all_mounts)
    return InvalidArgumentError("MOUNTPOINT is required");
  if (options.pin_all_mounts ? options.mount_point.empty() : options.command_line.empty())
    return InvalidArgumentError("COMMAND is required");
  return OkStatus();
}

StatusOr<Pins> SelectPins(const RunOptions& options) {
  if (options.pin_all_mounts) return SelectNodeRevisions();
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision,
                          SelectRevision(options.mount_point, options.selector));
  std::error_code error;
  const std::string mount_point = std::filesystem::canonical(options.mount_point, error);
  if (error) return ErrnoError(error.value(), Quote(options.mount_point));
  return MakeSinglePin(mount_point, revision);
}

StatusOr<int> RunPinned(RunOptions options) {
  // With --all, the first positional argument is the program.
  if (options.pin_all_mounts)
    options.command_line.insert(options.command_line.begin(), options.mount_point);
  ZENITH_ASSIGN_OR_RETURN(const Pins pins, SelectPins(options));
  unsetenv("ZENITH_REVISION");
  if (const Pins readable = GetReadablePins(pins); readable.size() == 1)
    setenv("ZENITH_REVISION", std::to_string(readable.begin()->second).c_str(), 1);
  ZENITH_ASSIGN_OR_RETURN(const int error_number, ExecutePinned(pins, options.command_line));
  fmt::print(stderr, "zenith run: {}\n", ErrnoError(error_number, Quote(options.command_line[0])));
  return GetExecFailureExitCode(error_number);
}

const CommandRegistration kRegistration(
    "run", "Run a job that sees one revision for its whole life", [](Command& command) {
      auto options = std::make_shared<RunOptions>();
      command.AddOption("MOUNTPOINT", options->mount_point, "A Zenith mount");
      command.AddOption("COMMAND", options->command_line, "The job and its arguments, after --");
      command.AddOption("--revision", options->selector.number,
                        "This revision instead of the newest");
      command.AddOption("--tag", options->selector.tag, "The revision with this tag")
          .SetValueName("NAME");
      command.AddFlag("--all", options->pin_all_mounts,
                      "Instead of MOUNTPOINT: every mount that `zenith pins` lists");
      command.AddExample("zenith run /sw -- /sw/python/3.12/bin/python analysis.py");
      command.AddExample("zenith run /sw --tag production -- ./job.sh");
      command.AddExample("zenith run --all -- ./job.sh");
      command.SetSynopsis("MOUNTPOINT [--revision N | --tag NAME] -- COMMAND...");
      command.SetValidator([options] { return ValidateRunOptions(*options); });
      command.SetActionWithExitCode([options] { return RunPinned(*options); });
    });

}  // namespace
}  // namespace zenith
