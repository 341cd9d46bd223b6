#include <cstdlib>
#include <filesystem>
#include <memory>

#include "base/text.h"
#include "catalog/revision_index.h"
#include "cli/command.h"
#include "pin/launcher_protocol.h"
#include "worker/job/job_report.h"
#include "worker/job/node_mounts.h"
#include "worker/job/pinned_mount.h"

namespace zenith {
namespace {

struct RunOptions {
  std::string mount_point;
  bool pin_all_mounts = false;
  bool waives_caller_check = false;
  std::string expected_pins;
  std::string report_path;
  std::vector<std::string> shared_directories;
  RevisionSelector selector;
  Duration timeout = kSelectionTimeout;
  std::vector<std::string> command_line;

  bool has_mount_point() const { return !pin_all_mounts && expected_pins.empty(); }
};

Status ValidateRunOptions(const RunOptions& options) {
  if (options.selector.number.has_value() + !options.selector.tag.empty() + options.pin_all_mounts +
          !options.expected_pins.empty() >
      1) {
    return InvalidArgumentError("--pins, --all, --revision and --tag exclude each other");
  }
  if (!options.expected_pins.empty() && options.expected_pins != FormatRevision(kNoRevision) &&
      ParsePins(options.expected_pins).empty())
    return InvalidArgumentError("--pins needs the output of `zenith pins --own`, or 'none'");
  for (const std::string& directory : options.shared_directories) {
    if (!directory.starts_with('/'))
      return InvalidArgumentError("--share-mounts needs an absolute DIRECTORY, not {}",
                                  Quote(directory));
  }
  if (options.mount_point.empty() && options.has_mount_point())
    return InvalidArgumentError("MOUNTPOINT is required");
  if (options.has_mount_point() ? options.command_line.empty() : options.mount_point.empty())
    return InvalidArgumentError("COMMAND is required");
  return OkStatus();
}

StatusOr<Pins> SelectPins(const RunOptions& options, const WaitReporter& report_wait) {
  if (options.pin_all_mounts) return SelectNodeRevisions(report_wait);
  if (!options.expected_pins.empty()) return MatchPins(ParsePins(options.expected_pins));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision,
                          SelectRevision(options.mount_point, options.selector));
  std::error_code error;
  const std::string mount_point = std::filesystem::canonical(options.mount_point, error);
  if (error) return ErrnoError(error.value(), Quote(options.mount_point));
  return MakeSinglePin(mount_point, revision);
}

// Returns only if the job does not start.
StatusOr<int> ExecuteJob(const RunOptions& options, const Pins& pins) {
  ZENITH_ASSIGN_OR_RETURN(const int error_number,
                          ExecutePinned(pins, options.command_line,
                                        {.covers_all_mounts = options.pin_all_mounts,
                                         .waives_caller_check = options.waives_caller_check},
                                        options.shared_directories));
  fmt::print(stderr, "zenith run: {}\n", ErrnoError(error_number, Quote(options.command_line[0])));
  return GetExecFailureExitCode(error_number);
}

StatusOr<int> RunPinned(RunOptions options) {
  const MonotonicTime start_time = GetMonotonicTime();
  // Without MOUNTPOINT, the first positional argument is the program.
  if (!options.has_mount_point())
    options.command_line.insert(options.command_line.begin(), options.mount_point);
  // The process that selects the revisions lacks the descriptors of this one.
  if (options.mount_point.find("/fd/") != std::string::npos) {
    std::error_code error;
    const std::string path = std::filesystem::canonical(options.mount_point, error);
    if (!error) options.mount_point = path;
  }
  ZENITH_ASSIGN_OR_RETURN(const Pins pins,
                          SelectWithTimeout(options.timeout, std::bind_front(SelectPins, options)));
  // With --pins, `pins` holds only the mounts that change.
  const bool has_revision_variable =
      options.expected_pins.empty() || getenv("ZENITH_REVISION") != nullptr;
  if (options.expected_pins.empty() || !pins.empty()) unsetenv("ZENITH_REVISION");
  if (const Pins readable = GetReadablePins(pins); has_revision_variable && readable.size() == 1)
    setenv("ZENITH_REVISION", std::to_string(readable.begin()->second).c_str(), 1);
  if (options.report_path.empty()) return ExecuteJob(options, pins);
  const auto execute_job = [&] {
    const StatusOr<int> exit_code = ExecuteJob(options, pins);
    if (!exit_code.ok())
      fmt::print(stderr, "zenith run: {}\n",
                 EscapeControlCharacters(GetMessage(exit_code.status())));
    return exit_code.value_or(kExitFailure);
  };
  const Pins reported_pins =
      options.expected_pins.empty() ? pins : ParsePins(options.expected_pins);
  return RunJobWithReport(options.report_path, GetReadablePins(reported_pins),
                          GetMonotonicTime() - start_time, execute_job);
}

const CommandRegistration kRegistration(
    "run", "Run a job that sees one revision for its whole life", [](Command& command) {
      auto options = std::make_shared<RunOptions>();
      command.AddOption("MOUNTPOINT", options->mount_point, "A Zenith mount");
      command.AddOption("COMMAND", options->command_line, "The job and its arguments, after --");
      command.AddOption("--revision", options->selector.number,
                        "This revision instead of the one that `zenith pins` lists");
      command.AddCustomOption("--tag", "NAME", "The revision with this tag",
                              [options](const std::string& name) {
                                options->selector.tag = name;
                                return ValidateTagName(name);
                              });
      command.AddFlag("--all", options->pin_all_mounts,
                      "Instead of MOUNTPOINT: every mount that `zenith pins` lists");
      command
          .AddOption("--pins", options->expected_pins,
                     "Instead of MOUNTPOINT, in a pinned job: change to the revisions that `zenith "
                     "pins --own` has printed on another node. Other mounts become unreadable")
          .SetValueName("PINS");
      command
          .AddOption("--share-mounts", options->shared_directories,
                     "For root: let the host see what the job mounts in this directory, which must "
                     "hold no Zenith mount. Repeatable")
          .SetValueName("DIRECTORY");
      command.AddFlag("--no-caller-check", options->waives_caller_check,
                      "Keep the live tree fast for others, although a later automount of it can "
                      "then show this job another revision");
      command
          .AddOption("--report", options->report_path,
                     "When the job has ended, write to this file where it has waited")
          .SetValueName("FILE")
          .RejectEmptyValue();
      command.AddOption("--timeout", options->timeout,
                        "Do not start the job if the mounts take longer to answer");
      command.AddExample("zenith run /sw -- /sw/python/3.12/bin/python analysis.py");
      command.AddExample("zenith run /sw --tag production -- ./job.sh");
      command.AddExample("zenith run --all -- ./job.sh");
      command.SetSynopsis("MOUNTPOINT [--revision N | --tag NAME] -- COMMAND...");
      command.SetValidator([options] { return ValidateRunOptions(*options); });
      command.SetActionWithExitCode([options] { return RunPinned(*options); });
    });

}  // namespace
}  // namespace zenith
