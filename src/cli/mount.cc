#include <memory>

#include "catalog/revision_index.h"
#include "cli/client_options.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "worker/daemon/mount_daemon.h"
#include "worker/daemon/reload_check.h"
#include "worker/job/node_mounts.h"

namespace zenith {
namespace {

// Returns a text that changes with any option, also in the files that options name.
std::string DescribeSettings(const ArgumentMap& arguments, const ClientOptions& client) {
  std::string text = client.trusted_root.ToHex() + Quote(client.cache_directory);
  for (const auto& [name, values] : arguments) {
    for (const std::string& value : values) text += name + Quote(value);
    if (name == "--config") text += GetConfigText().value_or("");
  }
  return text;
}

// A supervisor that replaces a dead one must not depend on files, which may have changed or gone.
void UseInheritedInputs(Option& trust_option, PublicKey& trusted_root) {
  const std::optional<Handover> handover = ReadHandover();
  if (!handover || !handover->keeps_inputs || handover->inputs.trusted_root.empty()) return;
  GetConfigText() = handover->inputs.config_text;
  trust_option.store = [&trusted_root,
                        text = handover->inputs.trusted_root](const std::string&) -> Status {
    ZENITH_ASSIGN_OR_RETURN(trusted_root, PublicKey::FromHex(text));
    return OkStatus();
  };
}

const CommandRegistration kRegistration("mount", "Mount a repository", [](Command& command) {
  auto options = std::make_shared<MountOptions>();
  auto switch_mode = std::make_shared<std::string>("auto");
  auto flag_states = std::make_shared<std::array<bool, kMountFlags.size()>>();
  auto arguments = std::make_shared<ArgumentMap>();
  command.CaptureArguments(*arguments);
  LaunchOptions& launch = options->launch;
  launch.check_mount_point = CheckMountCanBePinned;
  UseInheritedInputs(AddClientOptions(command, options->client), options->client.trusted_root);
  command.AddOption("MOUNTPOINT", launch.mount_point, "An existing directory").SetRequired();
  command.AddChoiceOption(
      "--switch", *switch_mode, {"auto", "manual"},
      "Move the tree and new jobs to each revision at once, or on `zenith switch`");
  command.AddCustomOption("--tag", "NAME", "Follow this tag instead of the newest revision",
                          [options](const std::string& name) {
                            options->client.tag = name;
                            return ValidateTagName(name);
                          });
  command.AddFlag("--no-live-tree", options->server.omits_live_tree,
                  "Let only pinned jobs read the repository; recommended for dedicated workers");
  VariantLinks& variants = options->server.variants;
  command.AddFlag("--variant-symlinks", variants.is_enabled,
                  "Expand $(NAME) and $(NAME:-DEFAULT) in symlink targets");
  command
      .AddCustomOption("--variant", "NAME=VALUE",
                       "Set a variable for --variant-symlinks, which it implies",
                       std::bind_front(&VariantLinks::SetVariable, &variants))
      .is_repeatable = true;
  command.AddFlag("--foreground", launch.stay_in_foreground,
                  "Stay in the foreground and log to standard error");
  command.AddFlag("--allow-other", launch.kernel.allow_other_users,
                  "Let other users read an ordinary user's mount; root's mounts always do");
  for (size_t index = 0; index < kMountFlags.size(); ++index) {
    command.AddFlag(fmt::format("--{}", kMountFlags[index].name), (*flag_states)[index],
                    "As in mount(8)");
  }
  command.AddOption("--context", launch.kernel.selinux_context,
                    "The SELinux context of every file");
  command
      .AddOption("--log-file", launch.log_path,
                 "Log of a background mount (default: mount.log in --cache)")
      .SetValueName("FILE");
  command.AddOption("--metrics-listen", options->metrics_address, "Serve /metrics and /health")
      .SetValueName("HOST:PORT");
  command.AddByteSizeOption("--kernel-read-ahead", launch.kernel_read_ahead_bytes,
                            "The kernel's read-ahead window; only root can change it");
  command.AddOption("--poll-time", options->server.max_poll_time,
                    "How long an idle core may poll for the kernel's next request; 0 never polls");
  static bool ignored_flag = false;
  command.AddFlag("--no-core-sharing", ignored_flag,
                  "No effect; accepted for older configurations");
  command.EnableConfigFile();
  command.AddExample(
      "zenith mount http://replica1:8000,http://replica2:8000 /sw --trust root.pub --cache "
      "/var/cache/zenith --proxy http://proxy:3128");
  command.SetAction([options, switch_mode, flag_states, arguments] {
    options->arguments = *arguments;
    options->launch.settings = DescribeSettings(*arguments, options->client);
    options->launch.inputs = DescribeInputs(options->client);
    options->launch.inputs.config_text = GetConfigText().value_or("");
    for (size_t index = 0; index < kMountFlags.size(); ++index) {
      if ((*flag_states)[index]) options->launch.kernel.flags |= kMountFlags[index].value;
    }
    options->server.switch_automatically = *switch_mode == "auto";
    options->server.allows_other_users = options->launch.kernel.allow_other_users || geteuid() == 0;
    return RunMountDaemon(*options);
  });
});

}  // namespace
}  // namespace zenith
