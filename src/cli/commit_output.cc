#include "cli/commit_output.h"

#include <cstdio>

#include "base/text.h"
#include "catalog/revision_index.h"

namespace zenith {

Option& AddCommitOptions(Command& command, CommitOptions& options,
                         const std::string& key_description) {
  OriginClientOptions& client = options.client;
  command.AddOption("ORIGIN_URL", client.url, "Base URL of the origin").SetRequired();
  Option& key_option = command.AddOption("--key", options.key_path, key_description);
  command.AddCustomOption("--publish-id", "ID",
                          "Name of this change; the origin applies each id once (default: random)",
                          [&client](const std::string& text) {
                            client.publish_id = text;
                            return ValidatePublishId(text);
                          });
  command.AddFlag("-n,--dry-run", client.dry_run, "Check the change without applying it");
  command.AddOption("--retry-timeout", client.retry_timeout,
                    "How long to retry while the origin is unreachable or recovering");
  command.AddOption(
      "--confirm-timeout", client.confirm_timeout,
      "How long to wait for the replicas (default: 30s plus the duration of the upload)");
  command.AddFlag("--json", options.json, "Print the result as JSON");
  return key_option.SetValueName("FILE").SetRequired();
}

StatusOr<std::unique_ptr<OriginClient>> BeginSession(const CommitOptions& options,
                                                     std::vector<TreePath> paths) {
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey key, PrivateKey::Load(options.key_path));
  OriginClientOptions client_options = options.client;
  client_options.paths = std::move(paths);
  return OriginClient::Begin(std::move(client_options), key);
}

StatusOr<uint64_t> ResolveRevisionName(OriginClient& origin, const std::string& name) {
  const TreeReader reader(std::bind_front(&OriginClient::GetObject, &origin));
  return ResolveRevisionName(reader, origin.base_manifest().revision_index, name);
}

int PrintCommitResult(const CommitReply& reply, const std::string& publish_id, bool json,
                      nlohmann::json details) {
  const bool is_dry_run = reply.state == CommitReply::State::kDryRun;
  const bool is_confirmed = reply.state == CommitReply::State::kConfirmed;
  if (json) {
    details["revision"] = reply.revision;
    details["publish_id"] = publish_id;
    details["confirmed"] = is_confirmed;
    details.emplace("changed", reply.tree_changed);
    details["already_applied"] = reply.already_applied;
    details["dry_run"] = is_dry_run;
    fmt::print("{}\n", SerializeJson(details));
  } else if (is_dry_run) {
    fmt::print("dry run: the change applies to revision {}; nothing was stored\n", reply.revision);
  } else {
    fmt::print("revision {} {}{}\n", reply.revision, is_confirmed ? "confirmed" : "committed",
               reply.already_applied ? " (this publish id was applied earlier)" : "");
  }
  if (is_dry_run || is_confirmed) return 0;
  fmt::print(stderr,
             "warning: revision {} is committed at the origin, but not yet confirmed by enough "
             "replicas; repeat the command with --publish-id {} to wait again\n",
             reply.revision, publish_id);
  return kExitUnconfirmed;
}

StatusOr<int> CommitAndPrint(OriginClient& client, std::vector<Operation> operations, bool json) {
  ZENITH_ASSIGN_OR_RETURN(const CommitReply reply, client.Commit(std::move(operations)));
  return PrintCommitResult(reply, client.publish_id(), json);
}

}  // namespace zenith
