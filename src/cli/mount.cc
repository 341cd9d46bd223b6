#include <memory>

#include "cli/mount_options.h"
#include "fetch/export_fetcher.h"
#include "worker/job/node_mounts.h"

namespace zenith {
namespace {

Status ValidateMountOptions(const MountOptions& options) {
  if (!ParseDevicePath(options.launch.mount_point)) {
    ZENITH_ASSIGN_OR_RETURN(const auto store, FindStoreDirectory(options.client.fetch));
    if (store || !options.client.cache_directory.empty()) return OkStatus();
    return InvalidArgumentError("--cache is required");
  }
  for (const char* name :
       {"--no-live-tree", "--switch", "--allow-other", "--noexec", "--nosymfollow", "--context"}) {
    if (options.arguments.contains(name))
      return InvalidArgumentError("{} does not apply to {}", name, options.launch.mount_point);
  }
  return OkStatus();
}

Status RunMount(MountOptionParser& parser) {
  MountArguments& arguments = parser.options().arguments;
  if (arguments.erase("-f") > 0) arguments["--foreground"] = {"true"};
  LaunchOptions& launch = parser.options().launch;
  launch.check_mount_point = CheckMountCanBePinned;
  launch.serves_one_job = ParseDevicePath(launch.mount_point).has_value();
  ZENITH_ASSIGN_OR_RETURN(MountOptions options, parser.TakeOptions());
  return RunMountDaemon(std::move(options));
}

const CommandRegistration kRegistration("mount", "Mount a repository", [](Command& command) {
  auto parser = std::make_shared<MountOptionParser>();
  parser->AddOptions(command);
  MountOptions* options = &parser->options();
  LaunchOptions& launch = options->launch;
  command
      .AddOption("MOUNTPOINT", launch.mount_point,
                 "An existing directory, or the /dev/fd/N that `apptainer --fusemount` passes")
      .SetRequired();
  command.AddFlag("--no-live-tree", options->server.omits_live_tree,
                  "Let only pinned jobs read the repository; recommended for dedicated workers");
  command.AddNegatedFlag(
      "--no-xattrs", options->server.serves_attributes,
      "Show no extended attributes, which saves requests under auditd or overlayfs");
  command.AddFlag("--foreground", launch.stay_in_foreground,
                  "Stay in the foreground and log to standard error");
  command.AddFlag("-f", launch.stay_in_foreground, "The same as --foreground");
  command.AddFlag("--allow-other", launch.kernel.allow_other_users,
                  "Let other users read an ordinary user's mount; root's mounts always do");
  static bool ignored_flag = false;
  command.AddFlag("--no-core-sharing", ignored_flag,
                  "No effect; accepted for older configurations");
  command.AddExample(
      "zenith mount http://replica1:8000,http://replica2:8000 /sw --trust root.pub --cache "
      "/var/cache/zenith --proxy http://proxy:3128");
  command.AddExample(
      "zenith mount sw.example.org /cvmfs/sw.example.org --config /etc/zenith/repositories");
  command.SetSynopsis("URL MOUNTPOINT --trust FILE --cache DIR [OPTIONS]");
  command.SetValidator([options] { return ValidateMountOptions(*options); });
  command.SetAction([parser] { return RunMount(*parser); });
});

}  // namespace
}  // namespace zenith
