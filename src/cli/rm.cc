#include <memory>

#include "cli/commit_output.h"

namespace zenith {
namespace {

struct RemoveOptions {
  CommitOptions commit;
  std::vector<std::string> paths;
  ReviewOptions review;
  bool recursive = false;  // Accepted for those who type it by habit.
};

StatusOr<int> RunRemove(RemoveOptions& options) {
  std::vector<TreePath> paths;
  for (const std::string& text : options.paths) {
    ZENITH_ASSIGN_OR_RETURN(paths.emplace_back(),
                            options.review.guard.ParseTargetPath(text.empty() ? "/" : text));
  }
  // A path that is repeated, or lies below another, no longer exists when it is removed.
  std::vector<Operation> operations;
  for (TreePath& path : SelectOutermostPaths(paths)) {
    operations.push_back(Operation::MakeRemove(std::move(path)));
  }
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, std::move(paths)));
  return ReviewCommitAndPrint(*origin, std::move(operations), options.commit, options.review);
}

const CommandRegistration kRegistration(
    "rm", "Remove files and subtrees, in one new revision", [](Command& command) {
      auto options = std::make_shared<RemoveOptions>();
      AddCommitOptions(command, options->commit);
      command.AddOption("PATH", options->paths, "Paths in the repository").SetRequired();
      AddReviewOptions(command, options->review,
                       "Allow /, and a trailing slash on a directory with several subdirectories");
      command.AddFlag("-r,--recursive", options->recursive, "No effect: subtrees need no option");
      command.AddExample("zenith rm http://origin:8000 /nightly/monday --key publisher.key");
      command.SetActionWithExitCode([options] { return RunRemove(*options); });
    });

}  // namespace
}  // namespace zenith
