#include "cli/commit_output.h"

#include <cstdio>

#include "base/text.h"
#include "catalog/revision_index.h"
#include "cli/mount_arguments.h"
#include "cli/record_output.h"
#include "publish/applied_record.h"

namespace zenith {
namespace {

constexpr int kMaxAttemptCount = 5;

}  // namespace

void AddOriginTrustOptions(Command& command, OriginTrustOptions& options) {
  options.persists_record = true;
  command.AddParsedOption(
      "--trust", "FILE", options.trusted_root, PublicKey::Load,
      "The repository's public root key (default for a change: the recorded one, or else "
      "root.pub beside --key)");
  command.AddFlag("--allow-unverified-origin", options.skips_verification,
                  "Accept responses without the origin's signature, which anybody can forge");
}

Option& AddCommitOptions(Command& command, CommitOptions& options,
                         const std::string& key_description) {
  OriginClientOptions& client = options.client;
  command
      .AddOption("ORIGIN_URL", client.url,
                 "Base URL of the origin, and those of its standbys after commas")
      .SetRequired();
  Option& key_option = command.AddOption("--key", options.key_path, key_description);
  AddOriginTrustOptions(command, client.trust);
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

void AddGuardOptions(Command& command, LossGuardOptions& options) {
  GuardRuleSet& allowed_rules = options.allowed_rules;
  command
      .AddCustomOption(
          "--allow", "RULE", "Allow what this rule refuses. A refusal names its rules",
          [&allowed_rules](const std::string& names) { return allowed_rules.AddNamedRules(names); })
      .is_repeatable = true;
  const auto is_forced = std::make_shared<bool>();
  Option& force = command.AddFlag("-f,--force", *is_forced, "Allow what any rule refuses");
  force.store = [&allowed_rules, is_forced, store_flag = force.store](const std::string& value) {
    Status status = store_flag(value);
    if (*is_forced) allowed_rules = GuardRuleSet::MakeAll();
    return status;
  };
}

void AddReviewOptions(Command& command, ReviewOptions& options) {
  AddGuardOptions(command, options.guard);
  const auto parse_message = [](const std::string& text) -> StatusOr<std::string> {
    if (text.size() <= kMaxRevisionMessageBytes) return text;
    return InvalidArgumentError("the message has {} bytes; the limit is {}", text.size(),
                                kMaxRevisionMessageBytes);
  };
  command.AddParsedOption("-m,--message", "TEXT", options.message, parse_message,
                          "A message for `zenith log` to show");
}

StatusOr<int> RunAttempts(CommitOptions& options, absl::FunctionRef<StatusOr<int>()> attempt,
                          absl::FunctionRef<bool(const Status&)> can_repeat) {
  OriginClientOptions& client = options.client;
  if (client.command == nullptr) client.command = std::make_shared<CommandState>();
  StatusOr<int> result = attempt();
  bool may_be_applied = false;
  for (int count = 1; count < kMaxAttemptCount && !result.ok() && can_repeat(result.status());
       ++count) {
    fmt::print(stderr, "starting over: {}\n", result.status());
    may_be_applied |= absl::IsUnknown(result.status());
    client.publish_id = client.command->publish_id;
    result = attempt();
  }
  if (result.ok() || !may_be_applied || absl::IsUnknown(result.status())) return result;
  return MakeUnknownOutcomeError(result.status(), client.publish_id);
}

StatusOr<std::unique_ptr<OriginClient>> BeginSession(const CommitOptions& options,
                                                     std::vector<TreePath> paths) {
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey key, PrivateKey::Load(options.key_path));
  if (!options.client.dry_run) IgnoreOutputErrors();
  OriginClientOptions client_options = options.client;
  client_options.trust.default_root_path = GetDefaultRootPath(options.key_path);
  client_options.paths = std::move(paths);
  return OriginClient::Begin(std::move(client_options), key);
}

StatusOr<std::unique_ptr<OriginClient>> BeginCommand(CommitOptions& options,
                                                     std::vector<TreePath> paths) {
  options.client.command = std::make_shared<CommandState>();
  return BeginSession(options, std::move(paths));
}

StatusOr<std::unique_ptr<OriginClient>> BeginSession(CommitOptions options,
                                                     std::vector<TreePath> paths,
                                                     const std::string& revision_name) {
  if (!ParseUint64(revision_name)) options.client.arguments = revision_name;
  return BeginSession(options, std::move(paths));
}

StatusOr<uint64_t> ResolveRevisionName(OriginClient& origin, const CommitOptions& options,
                                       const std::string& name) {
  if (!options.client.publish_id.empty() && !ParseUint64(name)) {
    ZENITH_ASSIGN_OR_RETURN(const auto applied, FindAppliedOperations(origin));
    // Only with that hash does the origin refuse another name.
    if (applied && applied->record.arguments_hash != 0 && applied->operations.size() == 1) {
      if (const auto revision = applied->operations.front().number) return *revision;
    }
  }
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

StatusOr<int> ConfirmAndPrintUnchanged(OriginClient& client, const CommitOptions& options,
                                       nlohmann::json details) {
  const bool is_dry_run = options.client.dry_run;
  const uint64_t revision = client.base_manifest().revision;
  ZENITH_ASSIGN_OR_RETURN(const bool is_confirmed,
                          is_dry_run ? false : client.ConfirmBaseRevision());
  if (options.json) {
    details.update({{"revision", revision},
                    {"confirmed", is_confirmed},
                    {"changed", false},
                    {"dry_run", is_dry_run}});
    fmt::print("{}\n", SerializeJson(details));
  } else {
    fmt::print("nothing to change; no revision was made\n");
  }
  if (is_dry_run || is_confirmed) return 0;
  fmt::print(stderr,
             "warning: too few replicas confirm that the origin's revision {} is the current one; "
             "repeat the command to wait again\n",
             revision);
  return kExitUnconfirmed;
}

StatusOr<int> CommitAndPrint(OriginClient& client, std::vector<Operation> operations, bool json) {
  ZENITH_ASSIGN_OR_RETURN(const CommitReply reply, client.Commit(std::move(operations)));
  return PrintCommitResult(reply, client.publish_id(), json);
}

StatusOr<int> ReviewCommitAndPrint(OriginClient& client, std::vector<Operation> operations,
                                   const CommitOptions& options, const ReviewOptions& review) {
  const bool is_dry_run = options.client.dry_run;
  ZENITH_RETURN_IF_ERROR(CheckRepositoryPaths(client, review.guard.absolute_paths, operations));
  DraftStore draft(client);
  ChangeSummary summary;
  ZENITH_ASSIGN_OR_RETURN(
      const CommitReply reply,
      ReviewAndCommit(draft, std::move(operations), {}, review, is_dry_run ? &summary : nullptr));
  if (is_dry_run && !options.json) PrintChangeSummary(summary, /*lists_paths=*/true);
  return PrintCommitResult(reply, client.publish_id(), options.json,
                           is_dry_run ? DescribeChangeSummary(summary) : nlohmann::json::object());
}

void PrintChangeSummary(const ChangeSummary& summary, bool lists_paths) {
  fmt::print("{} added, {} modified, {} removed\n", summary.added_count, summary.modified_count,
             summary.removed_count);
  if (!lists_paths) return;
  const auto print_paths = [](char letter, const PathSample& sample) {
    const std::vector<std::string> paths = sample.GetKeptPaths();
    for (const std::string& path : paths) fmt::print("{} {}\n", letter, QuoteIfNeeded(path));
    if (sample.GetCount() == paths.size()) return;
    fmt::print("{} ... and {} more\n", letter, sample.GetCount() - paths.size());
  };
  print_paths('A', summary.added_paths);
  print_paths('M', summary.modified_paths);
  print_paths('D', summary.removed_paths);
}

nlohmann::json DescribeChangeSummary(const ChangeSummary& summary) {
  return {{"added", summary.added_count},
          {"modified", summary.modified_count},
          {"removed", summary.removed_count},
          {"added_paths", summary.added_paths.GetKeptPaths()},
          {"modified_paths", summary.modified_paths.GetKeptPaths()},
          {"removed_paths", summary.removed_paths.GetKeptPaths()}};
}

}  // namespace zenith
