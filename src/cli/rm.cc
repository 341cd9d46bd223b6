#include <algorithm>
#include <memory>

#include "cli/commit_output.h"

namespace zenith {
namespace {

struct RemoveOptions {
  CommitOptions commit;
  std::vector<std::string> paths;
  bool force = false;
  bool recursive = false;  // Accepted for those who type it by habit.
};

StatusOr<int> RunRemove(const RemoveOptions& options) {
  std::vector<TreePath> paths;
  for (const std::string& text : options.paths) {
    ZENITH_ASSIGN_OR_RETURN(paths.emplace_back(), ParseTreePath(text));
    if (paths.back().empty() && !options.force) {
      return InvalidArgumentError("path {} is the whole tree; use --force to empty it",
                                  Quote(text));
    }
  }
  // A path that is repeated, or lies below another, no longer exists when it is removed.
  std::ranges::sort(paths);
  std::vector<Operation> operations;
  for (const TreePath& path : paths) {
    if (operations.empty() || !HasPathPrefix(path, operations.back().path)) {
      operations.push_back(Operation::MakeRemove(path));
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, std::move(paths)));
  return CommitAndPrint(*origin, std::move(operations), options.commit.json);
}

const CommandRegistration kRegistration(
    "rm", "Remove files and subtrees, in one new revision", [](Command& command) {
      auto options = std::make_shared<RemoveOptions>();
      AddCommitOptions(command, options->commit);
      command.AddOption("PATH", options->paths, "Paths in the repository").SetRequired();
      command.AddFlag("-f,--force", options->force, "Allow / as a path");
      command.AddFlag("-r,--recursive", options->recursive, "No effect: subtrees need no option");
      command.AddExample("zenith rm http://origin:8000 /nightly/monday --key publisher.key");
      command.SetActionWithExitCode([options] { return RunRemove(*options); });
    });

}  // namespace
}  // namespace zenith
