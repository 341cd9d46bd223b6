#include <absl/strings/str_join.h>

#include <cstdio>
#include <memory>

#include "base/json.h"
#include "cli/command.h"
#include "cli/commit_output.h"
#include "cli/lifetime_option.h"
#include "cli/record_output.h"
#include "cli/repository_options.h"
#include "origin/gc_client.h"
#include "replica/directory_owner.h"

namespace zenith {
namespace {

struct GcCommandOptions {
  CommitOptions commit;
  GcOptions gc;  // Without its client.
};

void PrintJson(const GcResult& result, bool is_dry_run) {
  nlohmann::json value = nlohmann::json::parse(EncodeCollectReport(result.report));
  value["revision"] = result.revision;
  value["expired_revisions"] = result.expired_revisions;
  value["expired_tags"] = result.expired_tags;
  value["confirmed"] = result.is_confirmed;
  value["dry_run"] = is_dry_run;
  fmt::print("{}\n", SerializeJson(value));
}

void PrintTagUsage(const std::vector<TagUsage>& usages) {
  if (usages.empty()) return;
  constexpr std::string_view kRowFormat = "{:>10} {:>12} {:>12}  {}\n";
  fmt::print(
      "\ntags retain this beyond the current revision; no other row shares the exclusive part\n");
  fmt::print(kRowFormat, "REVISION", "RETAINED", "EXCLUSIVE", "TAGS");
  for (const TagUsage& usage : usages) {
    fmt::print(kRowFormat, usage.revision, FormatByteSize(usage.retained_bytes),
               FormatByteSize(usage.exclusive_bytes),
               EscapeControlCharacters(absl::StrJoin(usage.tags, ", ")));
  }
}

void PrintText(const GcResult& result, bool is_dry_run) {
  const CollectReport& report = result.report;
  for (const std::string& tag : result.expired_tags)
    fmt::print("{} the expired tag {}\n", is_dry_run ? "would remove" : "removed", Quote(tag));
  fmt::print("{} {} revisions; the current one is {}\n", is_dry_run ? "would expire" : "expired",
             result.expired_revisions.size(), result.revision);
  fmt::print("{} {} objects, {}\n", is_dry_run ? "would remove" : "removed", report.removed_objects,
             FormatByteSize(report.removed_bytes));
  fmt::print("deferred {} objects, {}: within the grace period, or in use by a publish\n",
             report.deferred_objects, FormatByteSize(report.deferred_bytes));
  fmt::print("kept {} objects, {}, of which {} is dead space inside packs\n", report.live_objects,
             FormatByteSize(report.live_bytes), FormatByteSize(report.dead_bytes_in_live_packs));
  PrintTagUsage(report.tagged_revisions);
}

StatusOr<GcResult> CollectTarget(const GcCommandOptions& options) {
  const CommitOptions& commit = options.commit;
  GcOptions gc_options = options.gc;
  gc_options.client = commit.client;
  if (!IsUrl(commit.client.url)) {
    ZENITH_RETURN_IF_ERROR(CheckDirectoryOwner(commit.client.url));
    return RunLocalGc(commit.client.url, gc_options);
  }
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey key, PrivateKey::Load(commit.key_path));
  gc_options.client.trust.default_root_path = GetDefaultRootPath(commit.key_path);
  gc_options.client.publish_id.clear();  // It may commit twice, and selects anew in each attempt.
  return RunRemoteGc(gc_options, key);
}

StatusOr<int> RunGc(const GcCommandOptions& options) {
  const bool is_dry_run = options.commit.client.dry_run;
  if (!is_dry_run) IgnoreOutputErrors();
  ZENITH_ASSIGN_OR_RETURN(const GcResult result, CollectTarget(options));
  (options.commit.json ? PrintJson : PrintText)(result, is_dry_run);
  if (!result.warning.empty()) fmt::print(stderr, "zenith gc: {}\n", result.warning);
  if (result.is_confirmed) return 0;
  fmt::print(stderr, "zenith gc: too few replicas serve revision {} yet\n", result.revision);
  return kExitUnconfirmed;
}

void DefineGcCommand(Command& command) {
  auto options = std::make_shared<GcCommandOptions>();
  OriginClientOptions& client = options->commit.client;
  command
      .AddOption("TARGET", client.url,
                 "URL of the origin or a replica, or the directory of a stopped one")
      .SetRequired();
  command
      .AddOption("--key", options->commit.key_path, "Private key of a publisher of the whole tree")
      .SetValueName("FILE");
  AddOriginTrustOptions(command, client.trust);
  Option& keep = command.AddOption(
      "--keep", options->gc.retention_period,
      "At an origin's URL: keep every revision current or tagged within this period");
  keep.store = [options, store = keep.store](const std::string& text) {
    options->gc.has_explicit_retention = true;
    return store(text);
  };
  RequireUnit(keep);
  RequireUnit(command.AddOption("--grace", options->gc.grace_period,
                                "How long an object stays after it has become unreachable"));
  command.AddFlag("-n,--dry-run", client.dry_run,
                  "Report what would happen and what each tag retains, and change nothing");
  command.AddOption("--retry-timeout", client.retry_timeout,
                    "How long to retry an unreachable node");
  command.AddOption("--confirm-timeout", client.confirm_timeout,
                    "How long to wait for the replicas");
  command.AddFlag("--json", options->commit.json, "Print the result as JSON");
  command.EnableConfigFile();
  command.AddExample("zenith gc http://origin:8000 --key publisher.key --dry-run");
  command.AddExample("zenith gc http://replica1:8000 --key publisher.key --grace 0");
  command.SetValidator([options] {
    if (!IsUrl(options->commit.client.url) || !options->commit.key_path.empty()) return OkStatus();
    return InvalidArgumentError("--key is required with a URL");
  });
  command.SetActionWithExitCode(
      [options] { return RunAttempts(options->commit, [&] { return RunGc(*options); }); });
}

const CommandRegistration kRegistration("gc", "Expire old revisions and delete unreachable objects",
                                        DefineGcCommand);

}  // namespace
}  // namespace zenith
