// The options and the output that every subcommand that commits a revision shares.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "base/json.h"
#include "cli/command.h"
#include "publish/origin_client.h"
#include "publish/review/reviewed_commit.h"

namespace zenith {

inline constexpr std::string_view kUnconfirmedOriginMessage =
    "too few replicas confirm that this origin is the current one; a standby may have replaced it";

struct CommitOptions {
  OriginClientOptions client;
  std::string key_path;
  bool json = false;
};

// Adds --trust and --allow-unverified-origin, and makes the command record the origin's key list.
void AddOriginTrustOptions(Command& command, OriginTrustOptions& options);

// Adds the positional argument ORIGIN_URL, and --key, --publish-id, --dry-run, --retry-timeout,
// --confirm-timeout, --json and those of AddOriginTrustOptions. Returns the option --key.
Option& AddCommitOptions(Command& command, CommitOptions& options,
                         const std::string& key_description = "Private key of a publisher");

// Adds --allow and --force.
void AddGuardOptions(Command& command, LossGuardOptions& options);
// Adds those and --message, for a command that changes the tree.
void AddReviewOptions(Command& command, ReviewOptions& options);

// Runs a command whose `attempt` begins its sessions with `options`, which thus share one
// CommandState. While `can_repeat` accepts its error, `attempt` runs again with the same publish
// id.
StatusOr<int> RunAttempts(CommitOptions& options, absl::FunctionRef<StatusOr<int>()> attempt,
                          absl::FunctionRef<bool(const Status&)> can_repeat = IsDecisionOutdated);

// Loads the key and begins a session that will write `paths`. Calls IgnoreOutputErrors, except for
// a dry run.
StatusOr<std::unique_ptr<OriginClient>> BeginSession(const CommitOptions& options,
                                                     std::vector<TreePath> paths = {});

// Like BeginSession, for a command that reads input before RunAttempts. The later sessions with
// `options` share the CommandState of this one.
StatusOr<std::unique_ptr<OriginClient>> BeginCommand(CommitOptions& options,
                                                     std::vector<TreePath> paths = {});

// Like BeginSession, for a command that resolves `revision_name` with ResolveRevisionName.
StatusOr<std::unique_ptr<OriginClient>> BeginSession(CommitOptions options,
                                                     std::vector<TreePath> paths,
                                                     const std::string& revision_name);

// Returns the revision that `name`, a number or a tag, stands for in the base revision of `origin`.
// If the command is repeated with its publish id, returns the one that its first run has used.
StatusOr<uint64_t> ResolveRevisionName(OriginClient& origin, const CommitOptions& options,
                                       const std::string& name);

// Prints one line of text or, with `json`, the object `details` with the members "revision",
// "publish_id", "confirmed", "changed", "already_applied" and "dry_run" added. Returns the exit
// code: 0, or kExitUnconfirmed after a warning on standard error.
int PrintCommitResult(const CommitReply& reply, const std::string& publish_id, bool json,
                      nlohmann::json details = nlohmann::json::object());

// Like PrintCommitResult, for a command that has found nothing to commit. It waits until the
// revision in which the command has found that is confirmed.
StatusOr<int> ConfirmAndPrintUnchanged(OriginClient& client, const CommitOptions& options,
                                       nlohmann::json details = nlohmann::json::object());

// Commits `operations`, which need no upload, prints the result and returns the exit code.
StatusOr<int> CommitAndPrint(OriginClient& client, std::vector<Operation> operations, bool json);

// Like CommitAndPrint, through ReviewAndCommit. A dry run also prints the ChangeSummary.
StatusOr<int> ReviewCommitAndPrint(OriginClient& client, std::vector<Operation> operations,
                                   const CommitOptions& options, const ReviewOptions& review);

// Prints the counts and, with `lists_paths`, one line for each top-level path.
void PrintChangeSummary(const ChangeSummary& summary, bool lists_paths);
// Returns an object with the members "added", "modified" and "removed", and "..._paths" for each.
nlohmann::json DescribeChangeSummary(const ChangeSummary& summary);

}  // namespace zenith
