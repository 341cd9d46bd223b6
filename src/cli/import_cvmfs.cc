#include <malloc.h>

#include <memory>
#include <thread>

#include "cli/import_pass.h"
#include "http/url.h"

namespace zenith::cvmfs {
namespace {

constexpr int kMaxConnectionCount = 1024;

void PrintProblems(const ImportResult& result) {
  for (const std::string& problem : result.problems) fmt::print(stderr, "warning: {}\n", problem);
}

bool MayPassLater(const Status& error, const ObjectClient& client) {
  // The old repository may have collected an object of the revision that the pass began with.
  return absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) || absl::IsAborted(error) ||
         (absl::IsNotFound(error) && client.FetchVerifiedManifest().ok());
}

// Returns only if the first pass fails in a way that no retry can change.
Status FollowRepository(const ImportOptions& options, const ObjectClient& client) {
  std::vector<std::string> known_problems;
  for (bool is_first = true;; is_first = false) {
    const StatusOr<ImportResult> result = RunImportPass(options, client, is_first);
    if (!result.ok()) {
      const Status& status = result.status();
      if (is_first && !MayPassLater(status, client)) return status;
      fmt::print(stderr, "warning: {}; trying again\n", status);
    } else if (result->problems != known_problems) {
      known_problems = result->problems;
      PrintProblems(*result);
    }
    std::fflush(stdout);
    std::this_thread::sleep_for(options.interval);
  }
}

StatusOr<int> RunImport(ImportOptions& options) {
  // By default the threshold rises to the size of a chunk, and the arena of each download thread
  // then keeps the most that it ever held.
  mallopt(M_MMAP_THRESHOLD, kMiB);
  options.client.retry_timeout = options.run.commit.client.retry_timeout;
  ZENITH_ASSIGN_OR_RETURN(const auto client, ObjectClient::Create(options.client));
  if (options.follows) return FollowRepository(options, *client);
  ZENITH_ASSIGN_OR_RETURN(const ImportResult result,
                          RunImportPass(options, *client, /*repeats_last_commit=*/true));
  PrintProblems(result);
  if (result.problems.empty() || result.exit_code != 0) return result.exit_code;
  return FailedPreconditionError("{} tags were not imported; all else was", result.problems.size());
}

Status ValidateOptions(const ImportOptions& options) {
  const OriginClientOptions& client = options.run.commit.client;
  if (!client.publish_id.empty())
    return InvalidArgumentError("an import needs no --publish-id to be repeated");
  if (client.dry_run && (options.follows || options.has_tags)) {
    return InvalidArgumentError("--dry-run excludes --follow and --tags");
  }
  if (options.connection_count < 1 || options.connection_count > kMaxConnectionCount) {
    return InvalidArgumentError("--connections {} is not between 1 and {}",
                                options.connection_count, kMaxConnectionCount);
  }
  if (options.interval < std::chrono::milliseconds(100))
    return InvalidArgumentError("--interval is under 100ms");
  if (!options.client.proxy_url.empty())
    ZENITH_RETURN_IF_ERROR(ParseUrl(options.client.proxy_url).status());
  return ParseUrl(options.client.url).status();
}

void DefineImportCommand(Command& command) {
  auto options = std::make_shared<ImportOptions>();
  AddCommitOptions(command, options->run.commit);
  command.AddOption("CVMFS_URL", options->client.url, "The URL that holds .cvmfspublished")
      .SetRequired();
  Option& key = command.AddCustomOption(
      "--cvmfs-key", "FILE", "A public master key of that repository",
      [options](const std::string& path) -> Status {
        ZENITH_ASSIGN_OR_RETURN(options->client.master_keys.emplace_back(), LoadMasterKey(path));
        return OkStatus();
      });
  key.SetRequired().is_repeatable = true;
  command
      .AddOption("--cvmfs-blacklist", options->client.blacklist_paths,
                 fmt::format("Revoked certificates and revisions, besides those in {}",
                             kSystemBlacklistPath))
      .SetValueName("FILE");
  LossGuardOptions& guard = options->run.publish.review.guard;
  command.AddParsedOption("--path", "PATH", options->path,
                          std::bind_front(&LossGuardOptions::ParseTargetPath, &guard),
                          "Where the old repository's root appears (default: /)");
  command.AddFlag("--follow", options->follows, "Keep running, and import each new revision");
  command.AddOption("--interval", options->interval, "How often --follow asks for one");
  command.AddFlag("--tags", options->has_tags, "Also import the tagged revisions and their tags");
  command.AddOption("--cvmfs-proxy", options->client.proxy_url, "A forward proxy for CVMFS_URL")
      .SetValueName("URL");
  command.AddOption("--connections", options->connection_count, "Concurrent downloads");
  command.AddByteSizeOption("--checkpoint-size", options->checkpoint_bytes,
                            "Commit the progress of a long import after this much content");
  AddGuardOptions(command, guard);
  command.AddFlag("-q,--quiet", options->run.quiet, "Print no progress");
  AddTuningOptions(command, options->run.publish);
  command.AddExample(
      "zenith import-cvmfs http://origin:8000 http://stratum1:8000/cvmfs/sw.example.org "
      "--cvmfs-key example.org.pub --tags --follow --key publisher.key");
  command.SetValidator([options] { return ValidateOptions(*options); });
  command.SetActionWithExitCode([options] { return RunImport(*options); });
}

const CommandRegistration kRegistration("import-cvmfs", "Import or follow a CernVM-FS repository",
                                        DefineImportCommand);

}  // namespace
}  // namespace zenith::cvmfs
