#include <memory>

#include "cli/commit_output.h"

namespace zenith {
namespace {

struct CopyOptions {
  CommitOptions commit;
  std::string source;
  std::string destination;
  std::string revision;
  ReviewOptions review;
  bool recursive = false;  // Accepted for those who type it by habit.
};

StatusOr<int> RunCopy(CopyOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath source,
                          options.review.guard.ParseTargetPath(options.source));
  ZENITH_ASSIGN_OR_RETURN(const TreePath destination,
                          options.review.guard.ParseTargetPath(options.destination));
  ZENITH_ASSIGN_OR_RETURN(const auto origin,
                          BeginSession(options.commit, {destination}, options.revision));
  std::optional<uint64_t> revision;
  if (!options.revision.empty()) {
    ZENITH_ASSIGN_OR_RETURN(revision,
                            ResolveRevisionName(*origin, options.commit, options.revision));
  }
  return ReviewCommitAndPrint(
      *origin,
      {Operation::MakeCopy(source, destination, revision,
                           options.review.guard.Allows(GuardRule::kOverwrite))},
      options.commit, options.review);
}

const CommandRegistration kRegistration(
    "cp", "Copy a file or subtree inside the repository, without an upload", [](Command& command) {
      auto options = std::make_shared<CopyOptions>();
      AddCommitOptions(command, options->commit);
      command.AddOption("SOURCE", options->source, "Existing path").SetRequired();
      command.AddOption("DESTINATION", options->destination, "Path of the copy itself")
          .SetRequired();
      command.AddOption("--revision", options->revision, "Take SOURCE from this revision or tag")
          .SetValueName("REVISION")
          .RejectEmptyValue();
      AddReviewOptions(command, options->review);
      command.AddFlag("-r,--recursive", options->recursive, "No effect: subtrees need no option");
      command.AddExample(
          "zenith cp http://origin:8000 /nightly/monday /releases/2.0 --key publisher.key");
      command.SetActionWithExitCode(
          [options] { return RunAttempts(options->commit, [&] { return RunCopy(*options); }); });
    });

}  // namespace
}  // namespace zenith
