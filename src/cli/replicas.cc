// zenith replicas
#include <memory>

#include "cli/browse_options.h"
#include "cli/client_options.h"
#include "cli/key_list_change.h"
#include "cli/record_output.h"
#include "cli/repository_options.h"
#include "fetch/latest_manifest.h"
#include "origin/key_list_edits.h"

namespace zenith {
namespace {

struct ChangeOptions {
  CommitOptions commit;
  std::vector<std::string> added_urls;
  std::vector<std::string> removed_urls;
};

void DefineChangeCommand(Command& command) {
  auto options = std::make_shared<ChangeOptions>();
  AddCommitOptions(command, options->commit, "The private root key");
  AddUrlListOption(command, "--add", options->added_urls, "A replica, as all sites reach it");
  AddUrlListOption(command, "--remove", options->removed_urls,
                   "A published replica that nodes must leave, even if their options name it");
  command.SetValidator([options] {
    if (!options->added_urls.empty() || !options->removed_urls.empty()) return OkStatus();
    return InvalidArgumentError("give --add URL or --remove URL");
  });
  command.AddExample(
      "zenith replicas change http://origin:8000 --add http://replica4:8000 --key root.key");
  command.SetActionWithExitCode([options] {
    return ChangeKeyList(options->commit, [&](KeyListChange& change) {
      return ChangeReplicas(change.list.replicas, options->added_urls, options->removed_urls,
                            GetUnixSeconds());
    });
  });
}

Status ListReplicas(const BrowseOptions& options, bool json) {
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, CreateSourceFetcher(options));
  ZENITH_ASSIGN_OR_RETURN(
      const VerifiedManifest verified,
      FetchLatestManifest(*fetcher, options.trusted_root, {.bypass_cache = true}));
  const PublishedReplicas& replicas = verified.key_list.replicas;
  RecordPrinter printer(json);
  for (const bool is_removed : {false, true}) {
    for (const std::string& url : is_removed ? replicas.removed_urls : replicas.urls) {
      ZENITH_RETURN_IF_ERROR(
          json ? printer.PrintJson({{"url", url}, {"removed", is_removed}})
               : printer.PrintLine(EscapeControlCharacters(url) + (is_removed ? " removed" : "")));
    }
  }
  return printer.Finish();
}

void DefineReplicasCommand(Command& command) {
  DefineChangeCommand(command.AddSubcommand("change", "Add and remove published replicas"));

  Command& list = command.AddSubcommand("list", "Print the verified list of replicas");
  auto options = std::make_shared<std::pair<BrowseOptions, bool>>();
  AddSourceOptions(list, options->first.fetch, options->first.trusted_root);
  list.AddFlag("--json", options->second, "Print a JSON array of replicas");
  list.AddExample("zenith replicas list http://replica:8000 --trust root.pub");
  list.SetAction([options] { return ListReplicas(options->first, options->second); });
}

const CommandRegistration kRegistration(
    "replicas", "Publish the replicas that workers, proxies and mirrors use",
    DefineReplicasCommand);

}  // namespace
}  // namespace zenith
