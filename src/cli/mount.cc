#include <memory>

#include "cli/client_options.h"
#include "cli/command.h"
#include "worker/daemon/mount_daemon.h"

namespace zenith {
namespace {

const CommandRegistration kRegistration("mount", "Mount a repository", [](Command& command) {
  auto options = std::make_shared<MountOptions>();
  auto switch_mode = std::make_shared<std::string>("auto");
  auto is_core_sharing_off = std::make_shared<bool>(false);
  LaunchOptions& launch = options->launch;
  AddClientOptions(command, options->client);
  command.AddOption("MOUNTPOINT", launch.mount_point, "An existing directory").SetRequired();
  command.AddChoiceOption("--switch", *switch_mode, {"auto", "manual"},
                          "Move to each new revision at once, or only on `zenith switch`");
  command.AddFlag("--foreground", launch.stay_in_foreground,
                  "Stay in the foreground and log to standard error");
  command.AddFlag("--allow-other", launch.allow_other_users,
                  "Let other users read an ordinary user's mount; root's mounts always do");
  command
      .AddOption("--log-file", launch.log_path,
                 "Log of a background mount (default: mount.log in --cache)")
      .SetValueName("FILE");
  command.AddOption("--metrics-listen", options->metrics_address, "Serve /metrics and /health")
      .SetValueName("HOST:PORT");
  command.AddByteSizeOption("--kernel-read-ahead", launch.kernel_read_ahead_bytes,
                            "The kernel's read-ahead window; only root can change it");
  command.AddOption("--poll-time", options->server.scheduling.max_poll_time,
                    "How long an idle core may poll for the kernel's next request; 0 never polls");
  command.AddFlag("--no-core-sharing", *is_core_sharing_off,
                  "Never move the request thread to the core of a lone job");
  command.EnableConfigFile();
  command.AddExample(
      "zenith mount http://replica1:8000,http://replica2:8000 /sw --trust root.pub --cache "
      "/var/cache/zenith --proxy http://proxy:3128");
  command.SetAction([options, switch_mode, is_core_sharing_off] {
    options->server.scheduling.follow_job_core = !*is_core_sharing_off;
    options->server.switch_automatically = *switch_mode == "auto";
    return RunMountDaemon(*options);
  });
});

}  // namespace
}  // namespace zenith
