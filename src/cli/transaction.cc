#include <cstdlib>
#include <memory>

#include "catalog/tree_conflicts.h"
#include "cli/publish_runner.h"
#include "transaction/rebase_check.h"
#include "transaction/transaction_target.h"
#include "transaction/view_process.h"
#include "transaction/work_source.h"

namespace zenith {
namespace {

struct TransactionOptions : PublishRunOptions {
  std::string directory;
  std::vector<std::string> command_line;
  std::optional<std::string> resumed_path;
  bool rebase = false;
};

// Also checks the key and the tags, so that a long installation is not refused afterwards.
StatusOr<WorkDirectory> PrepareWork(const TransactionOptions& options, const MountedPath& target) {
  std::vector<TreePath> paths = {target.path};
  for (const PathChange& change : options.further_changes) paths.push_back(change.path);
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, std::move(paths)));
  ZENITH_RETURN_IF_ERROR(CheckSameRepository(*origin, target));
  DraftStore store(*origin);
  if (!options.resumed_path) {
    if (!options.publish.move_tags && options.commit.client.publish_id.empty()) {
      ZENITH_RETURN_IF_ERROR(CheckTagsAreNew(store, options.publish.tags));
    }
    ZENITH_ASSIGN_OR_RETURN(TransactionBase base, SelectBase(store, target));
    return WorkDirectory::Create(std::move(base));
  }
  ZENITH_ASSIGN_OR_RETURN(WorkDirectory work, WorkDirectory::Open(*options.resumed_path));
  if (work.base().path != target.path) {
    return InvalidArgumentError("{} holds a transaction on {}, not on {}", Quote(work.path()),
                                Quote(FormatTreePath(work.base().path)),
                                Quote(FormatTreePath(target.path)));
  }
  if (options.rebase) {
    ZENITH_ASSIGN_OR_RETURN(TransactionBase base, SelectBase(store, target));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_root, LoadBaseRoot(store, base));
    ZENITH_RETURN_IF_ERROR(CheckRebase(work, store.reader(), new_root));
    ZENITH_RETURN_IF_ERROR(work.SetBase(std::move(base)));
  }
  ZENITH_RETURN_IF_ERROR(LoadBaseRoot(store, work.base()).status());
  return work;
}

Status RunCommand(const TransactionOptions& options, const MountedPath& target,
                  const WorkDirectory& work) {
  ViewCommand command{target, options.command_line, options.commit.json};
  if (command.command_line.empty()) {
    const char* shell = std::getenv("SHELL");
    command.command_line = {shell != nullptr && *shell != 0 ? shell : "/bin/sh"};
    fmt::print(stderr,
               "{} of revision {} is writable in this shell; `exit 0` publishes it, and `exit 1` "
               "does not\n",
               Quote(options.directory), work.base().revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const int exit_code, RunInWritableView(work, command));
  if (exit_code == 0) return OkStatus();
  return FailedPreconditionError("{} failed with exit code {}; nothing was published",
                                 Quote(command.command_line.front()), exit_code);
}

StatusOr<int> PublishWork(TransactionOptions& options, const WorkDirectory& work) {
  PathChange change{.type = PathChange::Type::kMerge, .path = work.base().path};
  change.open_source = [&work](const DraftStore& store) -> StatusOr<std::unique_ptr<Source>> {
    ZENITH_ASSIGN_OR_RETURN(EntryPtr base_root, LoadBaseRoot(store, work.base()));
    return OpenWorkSource(work, store.reader(), std::move(base_root));
  };
  options.publish.review.base_revision = std::to_string(work.base().revision);
  return RunPublish(options, change);
}

std::string DescribeKeptWork(const WorkDirectory& work, bool is_conflict) {
  return fmt::format(
      "the work is kept: to resume it, repeat the transaction with --resume {0}{1} and a further "
      "command, or with `-- true` to publish it as it is; to discard it, run rm -r {0}",
      work.path(), is_conflict ? " --rebase (which overwrites the conflicting changes)" : "");
}

StatusOr<int> RunTransaction(TransactionOptions& options) {
  ZENITH_RETURN_IF_ERROR(ValidatePublishOptions(options.publish));
  ZENITH_ASSIGN_OR_RETURN(const MountedPath target, LocateTarget(options.directory));
  for (PathChange& change : options.further_changes)
    change.path = RemoveMountPoint(target, change.path);
  for (TreePath& path : options.publish.review.guard.incomplete_paths)
    path = RemoveMountPoint(target, path);
  ZENITH_ASSIGN_OR_RETURN(const WorkDirectory work, PrepareWork(options, target));
  const Status status = RunCommand(options, target, work);
  StatusOr<int> exit_code = status.ok() ? PublishWork(options, work) : status;
  const bool is_published = exit_code.ok() && *exit_code == 0 && !options.commit.client.dry_run;
  if (is_published || (absl::IsCancelled(status) && !options.resumed_path)) {
    if (const Status removal = work.Remove(); !removal.ok()) {
      fmt::print(stderr, "warning: {}\n", removal);
    }
    return exit_code;
  }
  const std::string advice = DescribeKeptWork(work, IsConflict(exit_code.status()));
  if (!exit_code.ok()) {
    return Status(exit_code.status().code(), fmt::format("{}; {}", exit_code.status(), advice));
  }
  fmt::print(stderr, "{}\n", EscapeControlCharacters(advice));
  return exit_code;
}

void DefineTransactionCommand(Command& command) {
  auto options = std::make_shared<TransactionOptions>();
  AddCommitOptions(command, options->commit);
  command.SetSynopsis("ORIGIN_URL DIRECTORY --key FILE [OPTIONS] [-- COMMAND...]");
  command
      .AddOption("DIRECTORY", options->directory, "A new or existing directory in a Zenith mount")
      .SetRequired();
  command.AddOption("COMMAND", options->command_line,
                    "The command and its arguments, after -- (default: a shell)");
  command.AddCustomOption("--resume", "DIRECTORY",
                          "Continue the work that an earlier transaction kept",
                          [options](const std::string& path) {
                            options->resumed_path = path;
                            return OkStatus();
                          });
  command.AddFlag("--rebase", options->rebase,
                  "With --resume: move the work to the current revision, overwriting conflicts");
  AddPublishOptions(command, *options);
  command.AddExample(
      "zenith transaction http://origin:8000 /sw/app/v2 --key publisher.key -- make install");
  command.SetValidator([options] {
    if (options->rebase && !options->resumed_path)
      return InvalidArgumentError("--rebase needs --resume");
    return ValidateModeOptions(*options);
  });
  command.SetActionWithExitCode([options] { return RunTransaction(*options); });
}

const CommandRegistration kRegistration(
    "transaction", "Run a command that writes to a directory of a mount, and publish its changes",
    DefineTransactionCommand);

}  // namespace
}  // namespace zenith
