#include "cli/mount_options.h"

#include <filesystem>

#include "base/user_namespace.h"
#include "catalog/revision_index.h"
#include "cli/client_options.h"
#include "cli/config_file.h"
#include "fetch/export_fetcher.h"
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

// Repositories share one. Each store has its own, because the record of one's revision would make
// another look outdated.
StatusOr<std::string> SelectDefaultCache(const std::optional<std::string>& store) {
  if (const std::optional<Handover> handover = ReadHandover())
    return handover->inputs.cache_directory;
  std::string key;
  if (store) {
    ZENITH_ASSIGN_OR_RETURN(const ExportIndex index, LoadExportIndex(*store));
    key = index.store_id.ToHex() + *store;
  }
  return PrepareDefaultCache(key);
}

// A running mount keeps its store if a symlink on the path `named_directory` has changed.
StatusOr<std::string> ResolveStoreDirectory(const std::string& named_directory) {
  if (const std::optional<Handover> handover = ReadHandover();
      handover && handover->inputs.named_store_directory == named_directory) {
    return handover->inputs.store_directory;
  }
  // The broker follows only the symlinks of root and of the mounting user.
  std::error_code error;
  const std::filesystem::path path = std::filesystem::weakly_canonical(named_directory, error);
  if (error) return ErrnoError(error.value(), Quote(MakeStoreUrl(named_directory)));
  return (path / "").parent_path();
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
  AddVariantOptions(command, options_.server.variants);
  for (size_t index = 0; index < kMountFlags.size(); ++index) {
    command.AddFlag(fmt::format("--{}", kMountFlags[index].name), flag_states_[index],
                    "As in mount(8)");
  }
  command.AddOption("--context", launch.kernel.selinux_context,
                    "The SELinux context of every file");
  command
      .AddOption("--log-file", launch.log_path,
                 "Log of a background mount (default: mount.log in --cache, or NAME.log with a "
                 "--config directory)")
      .SetValueName("FILE");
  command.AddOption("--metrics-listen", options_.metrics_address, "Serve /metrics and /health")
      .SetValueName("HOST:PORT");
  command.AddByteSizeOption("--kernel-read-ahead", launch.kernel_read_ahead_bytes,
                            "The kernel's read-ahead window; only root can change it");
  command.AddOption("--poll-time", options_.server.max_poll_time,
                    "How long an idle core may poll for the kernel's next request; 0 never polls");
  command.EnableConfigDirectory();
}

StatusOr<MountOptions> MountOptionParser::TakeOptions() {
  ClientOptions& client = options_.client;
  LaunchOptions& launch = options_.launch;
  ZENITH_ASSIGN_OR_RETURN(std::optional<std::string> store, FindStoreDirectory(client.fetch));
  const std::string named_store_directory = store.value_or("");
  client.is_pilot = launch.serves_one_job || IsSingleUserNamespace();
  if (store) {
    ZENITH_ASSIGN_OR_RETURN(store, ResolveStoreDirectory(*store));
    launch.store_directory = *store;
    client.fetch.replica_urls = {MakeStoreUrl(*store)};
  }
  if (client.cache_directory.empty()) {
    ZENITH_ASSIGN_OR_RETURN(client.cache_directory, SelectDefaultCache(store));
    client.caches_objects = !store;
    client.is_default_cache = true;
  }
  if (const auto name = options_.arguments.find("NAME"); name != options_.arguments.end()) {
    launch.kernel.source = name->second.front();  // `mount -a` compares it with fstab.
    if (launch.log_path.empty())
      launch.log_path = fmt::format("{}/{}.log", client.cache_directory, launch.kernel.source);
  } else if (!client.fetch.replica_urls.empty()) {
    launch.kernel.source = client.fetch.replica_urls.front();
  }
  launch.settings = DescribeSettings(options_.arguments, client);
  launch.inputs = DescribeInputs(client);
  launch.inputs.config_text = GetConfigText().value_or("");
  launch.inputs.named_store_directory = named_store_directory;
  launch.inputs.store_directory = launch.store_directory;
  for (size_t index = 0; index < kMountFlags.size(); ++index) {
    if (flag_states_[index]) launch.kernel.flags |= kMountFlags[index].value;
  }
  launch.inputs.mount_flags = launch.kernel.flags;
  options_.server.switch_automatically = switch_mode_ == "auto";
  options_.server.allows_other_users = launch.kernel.allow_other_users || geteuid() == 0;
  return std::move(options_);
}

}  // namespace zenith
