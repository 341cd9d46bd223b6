#include <unistd.h>

#include <iostream>
#include <memory>

#include "cli/commit_output.h"

namespace zenith {
namespace {

// The first release that reads kNewestFormatVersion.
constexpr std::string_view kRequiredRelease = "0.5.0";

struct UpgradeOptions {
  CommitOptions commit;
  bool is_confirmed = false;
};

Status ConfirmUpgrade(const UpgradeOptions& options, const Manifest& manifest) {
  fmt::print(
      stderr,
      "Repository {0} has format version {1}. Version {2} keeps hard links and user.* "
      "attributes.\nEvery worker, proxy, replica and publisher needs zenith {3} or later for "
      "it.\nAn older worker stays on its last revision, and cannot mount with an empty "
      "cache.\nThe upgrade cannot be undone.\n",
      manifest.repository_name, manifest.format_version, kNewestFormatVersion, kRequiredRelease);
  if (options.is_confirmed || options.commit.client.dry_run) return OkStatus();
  if (isatty(STDIN_FILENO) == 0) {
    return FailedPreconditionError("nothing was changed; without a terminal, confirm with --yes");
  }
  fmt::print(stderr, "Type \"upgrade\" to continue: ");
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "upgrade" ? OkStatus() : CancelledError("nothing was changed");
}

StatusOr<int> RunUpgrade(const UpgradeOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(auto origin, BeginSession(options.commit));
  if (origin->base_manifest().format_version < kNewestFormatVersion) {
    ZENITH_RETURN_IF_ERROR(ConfirmUpgrade(options, origin->base_manifest()));
    // The session may have expired during the question.
    ZENITH_ASSIGN_OR_RETURN(origin, BeginSession(options.commit));
  } else if (options.commit.client.publish_id.empty()) {
    fmt::print(stderr, "the repository already has format version {}\n", kNewestFormatVersion);
    return ConfirmAndPrintUnchanged(*origin, options.commit);
  }
  const StatusOr<int> result = CommitAndPrint(
      *origin, {Operation::MakeSetFormatVersion(kNewestFormatVersion)}, options.commit.json);
  if (!absl::IsInvalidArgument(result.status())) return result;
  return FailedPreconditionError("{}; the origin must run zenith {} or later", result.status(),
                                 kRequiredRelease);
}

const CommandRegistration kRegistration(
    "upgrade-format", "Let a repository keep hard links and extended attributes",
    [](Command& command) {
      auto options = std::make_shared<UpgradeOptions>();
      AddCommitOptions(command, options->commit, "A publisher key for the whole tree");
      command.AddFlag("--yes", options->is_confirmed,
                      fmt::format("Confirm that every node runs {} or later", kRequiredRelease));
      command.AddExample("zenith upgrade-format http://origin:8000 --key publisher.key");
      command.SetActionWithExitCode(
          [options] { return RunAttempts(options->commit, [&] { return RunUpgrade(*options); }); });
    });

}  // namespace
}  // namespace zenith
