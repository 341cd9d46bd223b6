#include <absl/strings/str_join.h>

#include <algorithm>
#include <cstdio>
#include <memory>

#include "catalog/purge_list.h"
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

// What the attempts of one purge pass on.
struct PurgeState {
  std::optional<PurgeRequest> request;
  bool may_be_applied = false;
  PurgeReport report;
};

StatusOr<PurgeReport> SendRequest(OriginClient& origin, const PurgeRequest& request,
                                  PurgeState& state) {
  const StatusOr<std::string> report = origin.Purge(EncodePurgeRequest(request));
  const Status& error = report.status();
  if (absl::IsInvalidArgument(error)) {
    return AddContext(error, "the origin may need an upgrade for purge");
  }
  // Any other refusal may answer the repetition of a request whose reply was lost.
  state.may_be_applied |= !request.dry_run && !absl::IsPermissionDenied(error);
  ZENITH_RETURN_IF_ERROR(error);
  return DecodePurgeReport(*report);
}

// A later attempt cannot tell which content the user has seen, if the paths have changed.
Status SelectContent(const PurgeOptions& options, OriginClient& origin, PurgeState& state) {
  if (!state.request) {
    ZENITH_ASSIGN_OR_RETURN(state.request, MakePurgeRequest(origin, options.selection));
    state.request->dry_run = options.commit.client.dry_run;
    return OkStatus();
  }
  const std::set<Hash>& hashes = state.request->content_hashes;
  ZENITH_ASSIGN_OR_RETURN(const std::set<Hash> purged_ids,
                          ListPurgedContentIds(DraftStore(origin).reader(), origin.base_manifest(),
                                               origin.GetStartRevision()));
  const auto is_purged = [&](const Hash& hash) {
    return purged_ids.contains(ComputePurgedContentId(hash));
  };
  if (std::ranges::all_of(hashes, is_purged)) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const PurgeRequest request, MakePurgeRequest(origin, options.selection));
  if (request.content_hashes == hashes) return OkStatus();
  return AbortedError(
      "conflict: the files have other content in revision {} than in revision {}, which this "
      "command has read; name the intended one with --revision",
      origin.base_manifest().revision, origin.GetStartRevision());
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

StatusOr<int> AttemptPurge(const PurgeOptions& options, PurgeState& state) {
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit));
  ZENITH_RETURN_IF_ERROR(SelectContent(options, *origin, state));
  const PurgeRequest& request = *state.request;
  if (!options.commit.json && !request.dry_run) {
    ZENITH_ASSIGN_OR_RETURN(
        const PurgeReport plan,
        SendRequest(*origin, {request.content_hashes, {}, /*dry_run=*/true}, state));
    PrintAffectedFiles(plan);
  }
  ZENITH_ASSIGN_OR_RETURN(state.report, SendRequest(*origin, request, state));
  return 0;
}

StatusOr<PurgeReport> PurgeContent(PurgeOptions& options) {
  PurgeState state;
  const Status status =
      RunAttempts(options.commit, [&] { return AttemptPurge(options, state); }).status();
  if (!status.ok() && state.may_be_applied) {
    const std::string_view message = GetMessage(status);
    return Status(StatusCode::kUnknown,
                  fmt::format("{}; the purge may or may not be committed: see `zenith log`, or "
                              "repeat it with --content",
                              message.substr(0, message.rfind("; nothing was committed"))));
  }
  ZENITH_RETURN_IF_ERROR(status);
  const PurgeRequest& request = *state.request;
  const PurgeReport& report = state.report;
  const bool prints_text = !options.commit.json;
  if (prints_text && request.dry_run) PrintAffectedFiles(report);
  if (prints_text && !report.sharing_paths.empty()) {
    fmt::print("other files that keep a part of the content, and may hold the same secret: {}\n",
               EscapeControlCharacters(absl::StrJoin(report.sharing_paths, ", ")));
  }
  if (prints_text && report.has_more_sharing_paths) {
    fmt::print("further files are omitted, which keep no more of it than these\n");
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
  // During the wait, a standby may have taken over without this purge, and committed a later one.
  if (progress.purge_revision > 0) {
    ZENITH_ASSIGN_OR_RETURN(const auto current_origin, BeginSession(options.commit));
    ZENITH_RETURN_IF_ERROR(CheckPurgeIsRetained(
        *current_origin, result.value("origin_revision", progress.purge_revision)));
  }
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
  // After a purge, all replicas were asked, and one with a successor's later purge has a problem.
  if (progress.purge_revision > 0 || options.HasContent()) return is_complete;
  ZENITH_ASSIGN_OR_RETURN(const bool is_current, origin->ConfirmBaseRevision());
  if (!is_current) fmt::print(stderr, "zenith purge: {}\n", kUnconfirmedOriginMessage);
  return is_current;
}

StatusOr<int> RunPurge(PurgeOptions& options) {
  const bool is_dry_run = options.commit.client.dry_run;
  if (!options.HasContent()) options.commit.client.confirm_timeout = options.timeout;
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
  command.SetValidator([options] {
    const PurgeSelection& given = options->selection;
    if (given.revision && given.paths.empty() && options->HasContent()) {
      return InvalidArgumentError("--revision selects the revision of PATH, and not of --content");
    }
    if (given.skips_scan && !options->HasContent()) {
      return InvalidArgumentError("--quick needs PATH or --content");
    }
    return OkStatus();
  });
  command.SetActionWithExitCode([options] { return RunPurge(*options); });
}

const CommandRegistration kRegistration("purge",
                                        "Delete a file's content from all revisions and servers",
                                        DefinePurgeCommand);

}  // namespace
}  // namespace zenith
