#include <algorithm>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "worker/daemon/mount_arguments.h"
#include "worker/fuse/mount_point.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

struct ReloadOptions {
  std::string mount_point;
  ArgumentMap changes;
};

// Parses NAME or NAME=VALUE as an option of `zenith mount`.
Status AddChange(const std::string& text, ArgumentMap& changes) {
  const size_t separator = text.find('=');
  const std::string name = text.substr(0, separator);
  const bool has_value = separator != std::string::npos;
  const std::string value = has_value ? text.substr(separator + 1) : "true";
  if (name == "config" || name == "trust") {  // Relative to the daemon's first working directory.
    changes["--" + name] = {value};
    return OkStatus();
  }
  const Command root = BuildRootCommand("mount");
  const auto& options = root.subcommands().front().options();
  const auto option = std::ranges::find(options, name, GetConfigKey);
  if (option == options.end())
    return InvalidArgumentError("`zenith mount` has no option {}", Quote(name));
  if (value.empty() || (!has_value && !option->is_flag))
    return InvalidArgumentError("{} needs a value", name);
  std::vector<std::string>& values = changes[option->names];
  if (!option->is_repeatable) values.clear();
  values.push_back(value);
  return AddContext(option->store(value), name);
}

// Returns the status of the new daemon.
StatusOr<nlohmann::json> ReloadWithChanges(const std::string& mount_point,
                                           const ArgumentMap& changes) {
  ZENITH_ASSIGN_OR_RETURN(nlohmann::json status, FetchMountStatus(mount_point));
  if (!status.contains("arguments")) {
    return FailedPreconditionError(
        "the running daemon is too old to change options; first run `zenith reload {}`",
        mount_point);
  }
  const auto current_arguments = status["arguments"].get<ArgumentMap>();
  if (current_arguments.contains("--at"))
    return FailedPreconditionError("the options of `zenith exec` cannot change");
  ArgumentMap arguments = current_arguments;
  for (const auto& [name, values] : changes) {
    arguments[name] = values;
  }
  ZENITH_RETURN_IF_ERROR(CheckFixedOptions(current_arguments, arguments));
  ZENITH_ASSIGN_OR_RETURN(status, ReloadMount(mount_point, FormatMountArguments(arguments)));
  if (status.value("arguments", ArgumentMap()) != arguments)
    return AbortedError("another reload of {} intervened; try again", Quote(mount_point));
  for (const auto& [name, flag] : kMountFlags) {
    const auto change = changes.find(fmt::format("--{}", name));
    if (change == changes.end()) continue;
    ZENITH_RETURN_IF_ERROR(ChangeMountFlags(mount_point, flag, change->second.front() == "true"));
  }
  return status;
}

Status RunReload(const ReloadOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status,
                          options.changes.empty()
                              ? ReloadMount(options.mount_point)
                              : ReloadWithChanges(options.mount_point, options.changes));
  fmt::print("reloaded at revision {}\n", status.value("revision", uint64_t{0}));
  return OkStatus();
}

const CommandRegistration kRegistration(
    "reload", "Hand a mount to the installed program and reread its options, without unmounting",
    [](Command& command) {
      auto options = std::make_shared<ReloadOptions>();
      command.AddOption("MOUNTPOINT", options->mount_point, "A Zenith mount").SetRequired();
      command
          .AddCustomOption(
              "--set", "NAME[=VALUE]", "Change an option of `zenith mount`",
              [options](const std::string& text) { return AddChange(text, options->changes); })
          .is_repeatable = true;
      command.AddExample("zenith reload /sw");
      command.AddExample("zenith reload /sw --set cache-size=50G");
      command.SetAction([options] { return RunReload(*options); });
    });

}  // namespace
}  // namespace zenith
