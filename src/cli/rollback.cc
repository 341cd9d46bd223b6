#include <memory>

#include "cli/commit_output.h"

namespace zenith {
namespace {

struct RollbackOptions {
  CommitOptions commit;
  ReviewOptions review;
  std::string revision;
  std::string path = "/";
};

StatusOr<int> RunRollback(RollbackOptions& options) {
  if (options.path.empty()) return InvalidArgumentError("--path is empty; the whole tree is /");
  LossGuardOptions& guard = options.review.guard;
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, guard.ParseTargetPath(options.path));
  guard.rolls_back_to_tag = !ParseUint64(options.revision);
  ZENITH_ASSIGN_OR_RETURN(const auto origin, BeginSession(options.commit, {path}));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision, ResolveRevisionName(*origin, options.revision));
  return ReviewCommitAndPrint(*origin,
                              {Operation::MakeCopy(path, path, revision, /*overwrite=*/true)},
                              options.commit, options.review);
}

const CommandRegistration kRegistration(
    "rollback", "Publish the content of an earlier revision as a new one", [](Command& command) {
      auto options = std::make_shared<RollbackOptions>();
      AddCommitOptions(command, options->commit);
      command.AddOption("REVISION", options->revision, "Revision number or tag").SetRequired();
      command.AddOption("--path", options->path, "Restore only this path").SetValueName("PATH");
      AddReviewOptions(command, options->review, "Roll back even if that erases later releases");
      command.AddExample("zenith rollback http://origin:8000 41 --key publisher.key");
      command.AddExample(
          "zenith rollback http://origin:8000 stable --path /gcc --key publisher.key");
      command.SetActionWithExitCode([options] { return RunRollback(*options); });
    });

}  // namespace
}  // namespace zenith
