#include <sys/prctl.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "catalog/tree_conflicts.h"
#include "cli/publish_runner.h"
#include "transaction/purged_copies.h"
#include "transaction/rebase.h"
#include "transaction/transaction_target.h"
#include "transaction/view_process.h"
#include "transaction/work_changes.h"
#include "worker/job/control_client.h"
#include "worker/prefetch/job_identity.h"

namespace zenith {
namespace {

struct TransactionOptions : PublishRunOptions {
  std::string directory;
  std::vector<std::string> command_line;
  std::optional<std::string> resumed_path;
  bool rebase = false;
  bool accepts_unverified_work = false;
  Duration background_timeout = std::chrono::seconds(10);
};

// A rebase overwrites conflicting changes, so a dry run must not store it.
bool IsRebasePreview(const TransactionOptions& options) {
  return options.rebase && options.commit.client.dry_run;
}

bool HasEmptyCommand(const TransactionOptions& options) {
  return options.command_line == std::vector<std::string>{"true"};
}

// The command may have copied a purged file to a source of --add, which is not in the work log.
bool MayAddPurgedContent(const TransactionOptions& options, const DraftStore& store,
                         const WorkDirectory& work) {
  return store.origin().base_manifest().purge_revision > work.base().revision &&
         std::ranges::count(options.further_changes, PathChange::Type::kPut, &PathChange::type) > 0;
}

Status RebaseWork(const TransactionOptions& options, const DraftStore& store,
                  const MountedPath& target, WorkDirectory& work) {
  if (work.state().began_in_format_1) {
    return FailedPreconditionError(
        "{} was left by an earlier version, and cannot be rebased; resume it with --dry-run, and "
        "copy its changes out for a new transaction",
        Quote(work.path()));
  }
  ZENITH_ASSIGN_OR_RETURN(TransactionBase base,
                          SelectBase(store, target, work.base().writable_paths));
  // An older tree may lack entries that the work removes or changes. The origin's own revision is
  // older only after a restore.
  if (base.revision < std::min(work.base().revision, store.origin().base_manifest().revision)) {
    return FailedPreconditionError(
        "the mount {} lags at revision {}, which is older than revision {} of the work; the work "
        "is "
        "kept: repeat the command when the mount has caught up",
        Quote(target.mount_point), base.revision, work.base().revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_root, LoadBaseRoot(store, base));
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<WorkLog> log, work.OpenLog());
  ZENITH_RETURN_IF_ERROR(RemovePurgedCopies(store, work.base(), new_root, *log));
  RebaseOptions rebase{.can_resume = !IsConflict(LoadBaseRoot(store, work.base()).status()),
                       .allowed_rules = options.publish.review.guard.allowed_rules};
  ZENITH_ASSIGN_OR_RETURN(rebase.old_root, FindRevisionRoot(store, work.base().revision));
  for (const PathChange& change : options.further_changes) {
    rebase.replaced_paths.push_back(change.path);
  }
  const Status status = RebaseLog(*log, store.reader(), new_root, rebase);
  if (!rebase.allowed_rules.Contains(GuardRule::kPurgedContent) &&
      MayAddPurgedContent(options, store, work)) {
    return FailedPreconditionError(
        "a source of --add may hold files that were purged after this transaction began; the work "
        "is kept: remove them from the source, and add {}{}",
        FormatAllowOption(GuardRule::kPurgedContent),
        status.ok() ? "" : fmt::format("; {}", status));
  }
  ZENITH_RETURN_IF_ERROR(status);
  return work.SetBase(std::move(base), *log, /*is_persistent=*/!IsRebasePreview(options));
}

// Sets the publish id in `options`, so that the origin applies the work at most once.
StatusOr<WorkDirectory> ResumeWork(TransactionOptions& options, const DraftStore& store,
                                   const MountedPath& target) {
  ZENITH_ASSIGN_OR_RETURN(WorkDirectory work, WorkDirectory::Open(*options.resumed_path,
                                                                  options.accepts_unverified_work));
  if (work.base().path != target.path) {
    return InvalidArgumentError("{} holds a transaction on {}, not on {}", Quote(work.path()),
                                Quote(FormatTreePath(work.base().path)),
                                Quote(FormatTreePath(target.path)));
  }
  std::string& publish_id = options.commit.client.publish_id;
  const std::vector<std::string>& earlier_ids = work.state().publish_ids;
  // The allowed rule alone may only be repeated from the first attempt.
  const bool is_new_commit = options.publish.review.guard.Allows(GuardRule::kRepeatWork) &&
                             !publish_id.empty() &&
                             std::ranges::count(earlier_ids, publish_id) == 0;
  const auto commit = FindCommittedRevision(store, work.state());
  if (!commit.ok() && !(is_new_commit && absl::IsFailedPrecondition(commit.status())))
    return commit.status();
  if (const std::optional<RevisionRecord> record = commit.value_or(std::nullopt)) {
    ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<WorkLog> log, work.OpenLog());
    if (!HasEmptyCommand(options) || !LoadBaseRoot(store, work.base()).ok() ||
        IsConflict(CheckNoPurgedCopies(store, work.base(), *log))) {
      return FailedPreconditionError(
          "{0} is committed already, as revision {1}; make further changes in a new transaction, "
          "and wait for the confirmation with `-- true` or discard the work with rm -r {0}",
          work.path(), record->revision);
    }
    publish_id = record->publish_id;
    // A repeated commit needs no object, and an upload could store purged content again.
    options.omits_uploads = MayAddPurgedContent(options, store, work);
    return work;
  }
  if (publish_id.empty() && !earlier_ids.empty()) publish_id = earlier_ids.back();
  if (options.rebase) ZENITH_RETURN_IF_ERROR(RebaseWork(options, store, target, work));
  ZENITH_RETURN_IF_ERROR(LoadBaseRoot(store, work.base()).status());
  return work;
}

Status CheckSources(const TransactionOptions& options, const MountedPath& target) {
  for (const PathChange& change : options.further_changes) {
    if (change.HasSource() && change.source != "-" && !change.source.empty()) {
      ZENITH_RETURN_IF_ERROR(CheckSourceIsOutside(target, change.source));
    }
  }
  return OkStatus();
}

// Also checks the key and the tags, so that a long installation is not refused afterwards.
StatusOr<WorkDirectory> PrepareWork(TransactionOptions& options, const MountedPath& target) {
  ZENITH_RETURN_IF_ERROR(CheckSources(options, target));
  for (const std::string& pattern : options.publish.filter.exclude_patterns) {
    ZENITH_RETURN_IF_ERROR(CheckExcludePattern(target, options.directory, pattern));
  }
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json mount_status, FetchMountStatus(target.mount_point));
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginCommand(options.commit));
  const DraftStore store(*origin);
  ZENITH_RETURN_IF_ERROR(CheckSameRepository(store, target, mount_status));
  ZENITH_ASSIGN_OR_RETURN(std::vector<TreePath> writable_paths,
                          SelectWritablePaths(store, target.path));
  std::vector<TreePath> paths = writable_paths;
  for (const PathChange& change : options.further_changes) paths.push_back(change.path);
  ZENITH_RETURN_IF_ERROR(BeginSession(options.commit, std::move(paths)).status());
  if (options.resumed_path) return ResumeWork(options, store, target);
  if (!options.publish.move_tags && options.commit.client.publish_id.empty()) {
    ZENITH_RETURN_IF_ERROR(CheckTagsAreNew(store, options.publish.tags));
  }
  ZENITH_ASSIGN_OR_RETURN(TransactionBase base,
                          SelectBase(store, target, std::move(writable_paths)));
  return WorkDirectory::Create(std::move(base));
}

Status RunCommand(const TransactionOptions& options, const MountedPath& target,
                  const WorkDirectory& work) {
  ViewCommand command{target, options.command_line, options.commit.json,
                      options.background_timeout};
  command.depends_on_groups = options.publish.filter.keeps_modes;
  if (command.command_line.empty()) {
    const char* shell = std::getenv("SHELL");
    command.command_line = {shell != nullptr && *shell != 0 ? shell : "/bin/sh"};
    command.is_default_shell = true;
    fmt::print(stderr,
               "{} of revision {} is writable in this shell; to publish it, type `exit 0`{}\n",
               Quote(options.directory), work.base().revision,
               isatty(STDIN_FILENO) != 0 ? " and then `commit`" : "");
  }
  const StatusOr<int> result = RunInWritableView(work, command);
  // Also after a failure, since a later process may not learn of a failed writeback.
  if (!absl::IsCancelled(result.status())) ZENITH_RETURN_IF_ERROR(work.SyncContent());
  ZENITH_ASSIGN_OR_RETURN(const int exit_code, result);
  if (exit_code == 0) return OkStatus();
  return FailedPreconditionError("{} failed with exit code {}; nothing was published",
                                 Quote(command.command_line.front()), exit_code);
}

StatusOr<int> PublishWork(TransactionOptions& options, WorkDirectory& work) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<WorkLog> log, work.OpenLog());
  ZENITH_ASSIGN_OR_RETURN(std::vector<PathChange> changes,
                          ListWorkChanges(work.base(), *log, options.publish.filter.keeps_modes));
  for (const PathChange& change : options.further_changes) {
    ZENITH_RETURN_IF_ERROR(
        CheckOverlapWithWork(*log, change, options.publish.review.guard.allowed_rules));
  }
  changes.front().open_source = [&, open_work = changes.front().open_source](
                                    const DraftStore& store) -> StatusOr<std::unique_ptr<Source>> {
    if (options.omits_uploads || !MayAddPurgedContent(options, store, work))
      return open_work(store);
    return AbortedError(
        "conflict: a source of --add may hold files that were purged after this transaction "
        "began; remove them from the source, and resume it with --rebase");
  };
  options.further_changes.insert(options.further_changes.begin(), changes.begin() + 1,
                                 changes.end());
  options.publish.review.base_revision = std::to_string(work.base().revision);
  // The work is compared with the purges up to its publish when its source is opened.
  options.commit.client.command->content_revision.reset();
  options.publish.review.guard.renamed_paths = ListRenamedDirectories(*log);
  if (options.commit.client.dry_run) return RunPublish(options, changes.front());

  std::string& publish_id = options.commit.client.publish_id;
  if (publish_id.empty()) publish_id = EncodeHex(GenerateRandomBytes(16));
  const std::vector<std::string> earlier_ids = work.state().publish_ids;
  std::vector<std::string> publish_ids = earlier_ids;
  if (std::ranges::count(publish_ids, publish_id) == 0) publish_ids.push_back(publish_id);
  ZENITH_RETURN_IF_ERROR(work.SetPublishIds(std::move(publish_ids)));
  StatusOr<int> exit_code = RunPublish(options, changes.front());
  // Any other error proves that this attempt has committed nothing.
  if (!exit_code.ok() && !absl::IsUnknown(exit_code.status())) {
    work.SetPublishIds(earlier_ids).IgnoreError();
  }
  return exit_code;
}

std::string DescribeKeptWork(const WorkDirectory& work, bool is_conflict) {
  return fmt::format(
      "the work is kept: to resume it, repeat the transaction with --resume {0}{1} and a further "
      "command, or with `-- true` to publish it as it is; to discard it, run rm -r {0}",
      work.path(), is_conflict ? " --rebase (which overwrites the conflicting changes)" : "");
}

StatusOr<int> RunTransaction(TransactionOptions& options) {
  prctl(PR_SET_NAME, kTransactionThreadName);
  ZENITH_RETURN_IF_ERROR(ValidatePublishOptions(options.publish));
  ZENITH_ASSIGN_OR_RETURN(const MountedPath target, LocateTarget(options.directory));
  for (PathChange& change : options.further_changes)
    change.path = RemoveMountPoint(target, change.path);
  for (TreePath& path : options.publish.review.guard.incomplete_paths)
    path = RemoveMountPoint(target, path);
  std::erase_if(options.publish.review.guard.absolute_paths, [&](const TreePath& path) {
    return RemoveMountPoint(target, path) != path ||
           (!path.empty() && !target.path.empty() && path.front() == target.path.front());
  });
  ZENITH_ASSIGN_OR_RETURN(WorkDirectory work, PrepareWork(options, target));
  Status status = IsRebasePreview(options) ? OkStatus() : RunCommand(options, target, work);
  // The command may have made a source a symlink into the mount.
  if (status.ok()) status = CheckSources(options, target);
  StatusOr<int> exit_code = status.ok() ? PublishWork(options, work) : status;
  const bool is_published = exit_code.ok() && *exit_code == 0 && !options.commit.client.dry_run;
  if (is_published || (absl::IsCancelled(status) && !options.resumed_path)) {
    if (const Status removal = work.Remove(); !removal.ok()) {
      fmt::print(stderr, "warning: {}\n", removal);
    }
    return exit_code;
  }
  const std::string advice =
      exit_code.value_or(0) == 0
          ? DescribeKeptWork(work, IsConflict(exit_code.status()) || IsRebasePreview(options))
          : fmt::format(
                "the work is kept: to wait again, repeat the transaction with --resume {} "
                "and the command `true`",
                work.path());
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
  command.AddFlag("--accept-unverified-work", options->accepts_unverified_work,
                  "With --resume: accept work of an earlier version, or from before a reboot");
  command.AddOption("--background-timeout", options->background_timeout,
                    "How long to wait for the command's background processes");
  AddPublishOptions(command, *options);
  command.AddExample(
      "zenith transaction http://origin:8000 /sw/app/v2 --key publisher.key -- make install");
  command.SetValidator([options] {
    if (options->rebase && !options->resumed_path)
      return InvalidArgumentError("--rebase needs --resume");
    if (IsRebasePreview(*options) && !HasEmptyCommand(*options)) {
      return InvalidArgumentError(
          "--rebase with --dry-run leaves the work as it is, and so needs the command `-- true`");
    }
    return ValidateFilterOptions(*options);
  });
  command.SetActionWithExitCode([options] { return RunTransaction(*options); });
}

const CommandRegistration kRegistration(
    "transaction", "Run a command that writes to a directory of a mount, and publish its changes",
    DefineTransactionCommand);

}  // namespace
}  // namespace zenith
