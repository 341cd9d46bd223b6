#include "cli/mount_options.h"

#include "catalog/revision_index.h"
#include "cli/client_options.h"
#include "cli/config_file.h"
#include "worker/daemon/default_cache.h"
#include "worker/daemon/reload_check.h"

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

}  // namespace

void MountOptionParser::AddOptions(Command& command) {
  command.CaptureArguments(options_.arguments);
  LaunchOptions& launch = options_.launch;
  UseInheritedInputs(AddClientOptions(command, options_.client, /*needs_cache=*/false),
                     options_.client.trusted_root);
  command.AddChoiceOption(
      "--switch", switch_mode_, {"auto", "manual"},
      "Move the tree and new jobs to each revision at once, or on `zenith switch`");
  command.AddCustomOption("--tag", "NAME", "Follow this tag instead of the newest revision",
                          [this](const std::string& name) {
                            options_.client.tag = name;
                            return ValidateTagName(name);
                          });
  VariantLinks& variants = options_.server.variants;
  command.AddFlag("--variant-symlinks", variants.is_enabled,
                  "Expand $(NAME) and $(NAME:-DEFAULT) in symlink targets");
  command
      .AddCustomOption("--variant", "NAME=VALUE",
                       "Set a variable for --variant-symlinks, which it implies",
                       std::bind_front(&VariantLinks::SetVariable, &variants))
      .is_repeatable = true;
  for (size_t index = 0; index < kMountFlags.size(); ++index) {
    command.AddFlag(fmt::format("--{}", kMountFlags[index].name), flag_states_[index],
                    "As in mount(8)");
  }
  command.AddOption("--context", launch.kernel.selinux_context,
                    "The SELinux context of every file");
  command
      .AddOption("--log-file", launch.log_path,
                 "Log of a background mount (default: mount.log in --cache)")
      .SetValueName("FILE");
  command.AddOption("--metrics-listen", options_.metrics_address, "Serve /metrics and /health")
      .SetValueName("HOST:PORT");
  command.AddByteSizeOption("--kernel-read-ahead", launch.kernel_read_ahead_bytes,
                            "The kernel's read-ahead window; only root can change it");
  command.AddOption("--poll-time", options_.server.max_poll_time,
                    "How long an idle core may poll for the kernel's next request; 0 never polls");
  command.EnableConfigFile();
}

StatusOr<MountOptions> MountOptionParser::TakeOptions() {
  ClientOptions& client = options_.client;
  LaunchOptions& launch = options_.launch;
  if (client.cache_directory.empty()) {
    ZENITH_ASSIGN_OR_RETURN(client.cache_directory, PrepareDefaultCache(client.trusted_root));
    options_.has_revision_floor = !launch.serves_one_job;
  }
  launch.settings = DescribeSettings(options_.arguments, client);
  launch.inputs = DescribeInputs(client);
  launch.inputs.config_text = GetConfigText().value_or("");
  for (size_t index = 0; index < kMountFlags.size(); ++index) {
    if (flag_states_[index]) launch.kernel.flags |= kMountFlags[index].value;
  }
  options_.server.switch_automatically = switch_mode_ == "auto";
  options_.server.allows_other_users = launch.kernel.allow_other_users || geteuid() == 0;
  return std::move(options_);
}

}  // namespace zenith
