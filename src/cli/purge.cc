#include <absl/strings/str_join.h>

#include <cstdio>
#include <memory>

#include "cli/commit_output.h"
#include "cli/repository_options.h"
#include "origin/purge/purge_client.h"

namespace zenith {
namespace {

struct PurgeOptions {
  bool HasContent() const { return !selection.paths.empty() || !selection.local_paths.empty(); }

  CommitOptions commit;
  PurgeSelection selection;
  std::vector<std::string> server_urls;
  Duration timeout = std::chrono::seconds(30);
};

StatusOr<PurgeReport> SendRequest(OriginClient& origin, const PurgeRequest& request) {
  const StatusOr<std::string> report = origin.Purge(EncodePurgeRequest(request));
  if (report.ok()) return DecodePurgeReport(*report);
  const Status& error = report.status();
  if (absl::IsInvalidArgument(error)) {
    return AddContext(error, "the origin may need an upgrade for purge");
  }
  // Any other refusal may answer the repetition of a request whose reply was lost.
  if (request.dry_run || absl::IsPermissionDenied(error)) return error;
  return Status(
      StatusCode::kUnknown,
      fmt::format("{}; the purge may or may not be committed: see `zenith log`, or repeat "
                  "it with --content",
                  error));
}

void PrintAffectedFiles(const PurgeReport& report) {
  for (const std::string& path : report.paths) fmt::print("D {}\n", EscapeControlCharacters(path));
  if (report.paths.size() == kMaxReportedPathCount) fmt::print("further paths are omitted\n");
  const auto print_list = [](std::string_view label, const auto& values) {
    fmt::print("{}: {}\n", label,
               values.empty() ? "none" : EscapeControlCharacters(absl::StrJoin(values, ", ")));
  };
  print_list("revisions", report.revisions);
  print_list("tags", report.tags);
  std::fflush(stdout);
}

StatusOr<PurgeReport> PurgeContent(const PurgeOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit));
  ZENITH_ASSIGN_OR_RETURN(PurgeRequest request, MakePurgeRequest(*origin, options.selection));
  request.dry_run = options.commit.client.dry_run;
  const bool prints_text = !options.commit.json;
  if (prints_text && !request.dry_run) {
    ZENITH_ASSIGN_OR_RETURN(const PurgeReport plan,
                            SendRequest(*origin, {request.content_hashes, {}, /*dry_run=*/true}));
    PrintAffectedFiles(plan);
  }
  ZENITH_ASSIGN_OR_RETURN(const PurgeReport report, SendRequest(*origin, request));
  if (prints_text && request.dry_run) PrintAffectedFiles(report);
  if (prints_text && !report.sharing_paths.empty()) {
    fmt::print("other files that keep a part of the content, and may hold the same secret: {}\n",
               EscapeControlCharacters(absl::StrJoin(report.sharing_paths, ", ")));
  }
  if (prints_text) {
    fmt::print("{} {} packs\n", request.dry_run ? "would purge" : "purged", report.pack_count);
  }
  if (options.selection.skips_scan) {
    fmt::print(stderr, "zenith purge: with --quick, copies that no revision uses may remain\n");
  }
  return report;
}

// Adds the servers to `result`, and returns whether all have completed the purge.
StatusOr<bool> ReportServers(const PurgeOptions& options, nlohmann::json& result) {
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit));
  if (result.contains("origin_revision")) {
    ZENITH_RETURN_IF_ERROR(CheckPurgeIsRetained(*origin, result["origin_revision"]));
  }
  ZENITH_ASSIGN_OR_RETURN(
      const PurgeProgress progress,
      WaitForPurge(options.commit.client, *origin, options.server_urls, options.timeout));
  result["purge_revision"] = progress.purge_revision;
  result["servers"] = nlohmann::json::array();
  std::string text = progress.purge_revision == 0
                         ? "nothing was ever purged\n"
                         : fmt::format("purges up to revision {}:\n", progress.purge_revision);
  bool is_complete = true;
  for (const auto& [url, problem] : progress.servers) {
    result["servers"].push_back({{"url", url}, {"purged", problem.empty()}, {"problem", problem}});
    text += fmt::format("  {}: {}{}\n", url, problem.empty() ? "purged" : "NOT purged: ", problem);
    is_complete &= problem.empty();
  }
  if (!options.commit.json) fmt::print("{}", text);
  return is_complete;
}

StatusOr<int> RunPurge(const PurgeOptions& options) {
  const bool is_dry_run = options.commit.client.dry_run;
  nlohmann::json result;
  if (options.HasContent()) {
    ZENITH_ASSIGN_OR_RETURN(const PurgeReport report, PurgeContent(options));
    result = nlohmann::json::parse(EncodePurgeReport(report));
  } else if (const std::optional<std::string>& text = options.selection.revision) {
    const std::optional<uint64_t> revision = ParseUint64(*text);
    if (!revision) return InvalidArgumentError("without PATH, --revision must be a number");
    result["origin_revision"] = *revision;
  }
  result["dry_run"] = is_dry_run;
  const StatusOr<bool> is_complete =
      is_dry_run && options.HasContent() ? true : ReportServers(options, result);
  if (!is_complete.ok() && !options.HasContent()) return is_complete.status();
  if (options.commit.json) fmt::print("{}\n", SerializeJson(result));
  if (is_complete.value_or(false)) return 0;
  std::fflush(stdout);
  std::string message = is_complete.ok()
                            ? "not every server has purged"
                            : fmt::format("{}; repeat the command", is_complete.status());
  if (is_complete.ok() && options.HasContent()) {
    message += fmt::format("; to ask again, replace PATH and --content by --revision {}",
                           result["origin_revision"].get<uint64_t>());
  }
  fmt::print(stderr, "zenith purge: {}\n", message);
  return kExitUnconfirmed;
}

void DefinePurgeCommand(Command& command) {
  auto options = std::make_shared<PurgeOptions>();
  OriginClientOptions& client = options->commit.client;
  PurgeSelection& selection = options->selection;
  command
      .AddOption("ORIGIN_URL", client.url,
                 "Base URL of the origin, and those of its standbys after commas")
      .SetRequired();
  command.AddOption("PATH", selection.paths,
                    "Published files whose content to purge; without any, only report the servers");
  command
      .AddOption("--key", options->commit.key_path, "Private key of a publisher of the whole tree")
      .SetValueName("FILE")
      .SetRequired();
  AddOriginTrustOptions(command, client.trust);
  command.AddCustomOption("--revision", "REVISION",
                          "Number or tag of the revision that has PATH (default: the current one); "
                          "without PATH, the number of the purge to report on",
                          [&selection](const std::string& text) {
                            selection.revision = text;
                            return OkStatus();
                          });
  command.AddOption("--content", selection.local_paths, "A local copy of a file to purge")
      .SetValueName("FILE");
  command.AddFlag("--quick", selection.skips_scan,
                  "Do not read all packs to find copies that no retained revision uses");
  AddUrlListOption(command, "--server", options->server_urls,
                   "A proxy or mirror to report on, besides the origin and its replicas");
  command.AddFlag("-n,--dry-run", client.dry_run,
                  "Name the affected paths, revisions and tags, and change nothing");
  command.AddOption("--timeout", options->timeout, "How long to wait for the servers");
  command.AddOption("--retry-timeout", client.retry_timeout,
                    "How long to retry while the origin is unreachable or recovering");
  command.AddFlag("--json", options->commit.json, "Print the result as JSON");
  command.AddExample("zenith purge http://origin:8000 app/licence.dat --key publisher.key -n");
  command.AddExample(
      "zenith purge http://origin:8000 --key publisher.key --server http://proxy:3128");
  command.SetActionWithExitCode([options] { return RunPurge(*options); });
}

const CommandRegistration kRegistration("purge",
                                        "Delete a file's content from all revisions and servers",
                                        DefinePurgeCommand);

}  // namespace
}  // namespace zenith
