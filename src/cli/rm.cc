#include <algorithm>
#include <memory>

#include "cli/commit_output.h"
#include "cli/mount_arguments.h"
#include "publish/applied_record.h"

namespace zenith {
namespace {

struct RemoveOptions {
  CommitOptions commit;
  std::vector<std::string> paths;
  ReviewOptions review;
  bool recursive = false;  // Accepted for those who type it by habit.
};

// False for a path through a symlink, which the user may take for an existing one.
StatusOr<bool> IsAbsent(const DraftStore& store, const ObjectRef& root, const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, store.reader().LoadRoot(root));
  for (const std::string& name : path) {
    if (entry == nullptr || entry->is_symlink()) break;
    ZENITH_ASSIGN_OR_RETURN(entry, store.reader().LookUp(*entry, name));
  }
  return entry == nullptr;
}

// Returns those of `paths` that exist or, in a repeated command, that its first run removed.
StatusOr<std::vector<TreePath>> SelectExistingPaths(const RemoveOptions& options,
                                                    OriginClient& origin,
                                                    const std::vector<TreePath>& paths) {
  const DraftStore store(origin);
  std::optional<AppliedOperations> applied;
  if (!options.commit.client.publish_id.empty()) {
    ZENITH_ASSIGN_OR_RETURN(applied, FindAppliedOperations(origin));
  }
  if (applied) {
    // The first run may have skipped absent paths. The origin refuses its id for any other change.
    const std::vector<TreePath> removed_paths = applied->ListRemovedPaths();
    bool is_repetition = options.review.guard.Allows(GuardRule::kMissingPath) &&
                         !removed_paths.empty() && std::ranges::includes(paths, removed_paths);
    for (const TreePath& path : paths) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_absent, IsAbsent(store, applied->record.root, path));
      is_repetition &= is_absent;
    }
    return is_repetition ? removed_paths : paths;
  }
  std::vector<TreePath> existing_paths;
  for (const TreePath& path : paths) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_absent,
                            IsAbsent(store, origin.base_manifest().root, path));
    if (!is_absent) existing_paths.push_back(path);
    if (!is_absent || options.review.guard.Allows(GuardRule::kMissingPath)) continue;
    return FailedPreconditionError(
        "{} does not exist (rule {}); nothing was changed; to remove the other paths, add {}",
        Quote(FormatTreePath(path)), GetRuleName(GuardRule::kMissingPath),
        FormatAllowOption(GuardRule::kMissingPath));
  }
  return existing_paths;
}

StatusOr<int> RunRemove(RemoveOptions& options) {
  std::vector<TreePath> paths;
  for (const std::string& text : options.paths) {
    ZENITH_ASSIGN_OR_RETURN(paths.emplace_back(),
                            options.review.guard.ParseTargetPath(text.empty() ? "/" : text));
  }
  // A path that is repeated, or lies below another, no longer exists when it is removed.
  paths = SelectOutermostPaths(std::move(paths));
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, paths));
  ZENITH_RETURN_IF_ERROR(CheckRepositoryPaths(*origin, options.review.guard.absolute_paths));
  ZENITH_ASSIGN_OR_RETURN(paths, SelectExistingPaths(options, *origin, paths));
  if (paths.empty()) return ConfirmAndPrintUnchanged(*origin, options.commit);
  std::vector<Operation> operations(paths.size());
  std::ranges::transform(paths, operations.begin(), Operation::MakeRemove);
  return ReviewCommitAndPrint(*origin, std::move(operations), options.commit, options.review);
}

const CommandRegistration kRegistration(
    "rm", "Remove files and subtrees, in one new revision", [](Command& command) {
      auto options = std::make_shared<RemoveOptions>();
      AddCommitOptions(command, options->commit);
      command.AddOption("PATH", options->paths, "Paths in the repository").SetRequired();
      AddReviewOptions(command, options->review);
      command.AddFlag("-r,--recursive", options->recursive, "No effect: subtrees need no option");
      command.AddExample("zenith rm http://origin:8000 /nightly/monday --key publisher.key");
      command.SetActionWithExitCode(
          [options] { return RunAttempts(options->commit, [&] { return RunRemove(*options); }); });
    });

}  // namespace
}  // namespace zenith
