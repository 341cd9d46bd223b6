#include <memory>

#include "cli/command.h"
#include "cli/lifetime_option.h"
#include "origin/initialize.h"

namespace zenith {
namespace {

StatusOr<uint64_t> ParseFormatVersion(const std::string& text) {
  const uint64_t version = ParseUint64(text).value_or(0);
  if (version >= 1 && version <= kNewestFormatVersion) return version;
  return InvalidArgumentError("expected 1 to {}, got {}", kNewestFormatVersion, Quote(text));
}

Status RunInit(const InitializeOptions& options) {
  ZENITH_RETURN_IF_ERROR(InitializeRepository(GetRealFileSystem(), options));
  fmt::print(
      "created repository {} in {}, with these keys in {}:\n"
      "  root.key       signs key lists; move it offline\n"
      "  root.pub       --trust of replicas and workers\n"
      "  signing.key    --key of the origin\n"
      "  replica.pub    put it beside the origin's --key\n"
      "  replica.key    put it beside the --trust of each confirming replica\n"
      "  publisher.key  --key of publish, for the whole tree\n",
      options.repository_name, options.directory, options.key_directory);
  return OkStatus();
}

const CommandRegistration kRegistration(
    "init", "Create an empty repository and its keys", [](Command& command) {
      auto options = std::make_shared<InitializeOptions>();
      command.AddOption("ORIGIN_DIR", options->directory, "Directory of the new repository")
          .RejectUrl()
          .SetRequired();
      command.AddOption("--name", options->repository_name, "Name of the repository")
          .SetValueName("NAME")
          .SetRequired();
      command
          .AddOption("--keys", options->key_directory,
                     "Directory for the new keys, outside ORIGIN_DIR")
          .SetValueName("KEY_DIR")
          .SetRequired();
      AddLifetimeOption(command, options->lifetime_seconds,
                        fmt::format("{}s", options->lifetime_seconds));
      command.AddParsedOption("--format-version", "N", options->format_version, ParseFormatVersion,
                              "1 for nodes before 0.5.0, without hard links and extended "
                              "attributes (default: 2)");
      command.AddExample("zenith init /srv/zenith --name software.example.org --keys ~/keys");
      command.SetAction([options] { return RunInit(*options); });
    });

}  // namespace
}  // namespace zenith
