#include <memory>

#include "catalog/revision_index.h"
#include "cli/commit_output.h"
#include "publish/modes.h"

namespace zenith {
namespace {

struct RollbackOptions {
  CommitOptions commit;
  ReviewOptions review;
  std::string revision;
  std::string path = "/";
};

// Fails if `path` lacks a parent that was private in `revision`.
Status CheckMissingParents(OriginClient& origin, const TreePath& path, uint64_t revision) {
  const DraftStore store(origin);
  for (TreePath parent; parent.size() + 1 < path.size();) {
    parent.push_back(path[parent.size()]);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, store.LookUpBase(parent));
    if (entry != nullptr) continue;
    ZENITH_ASSIGN_OR_RETURN(
        const RevisionIndex index,
        RevisionIndex::Open(store.reader(), origin.base_manifest().revision_index));
    ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(revision));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, store.reader().LoadRoot(record.root));
    return CheckCreatedParents(store.reader(), old_root, path, parent.size());
  }
  return OkStatus();
}

StatusOr<int> RunRollback(RollbackOptions& options) {
  if (options.path.empty()) return InvalidArgumentError("--path is empty; the whole tree is /");
  LossGuardOptions& guard = options.review.guard;
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, guard.ParseTargetPath(options.path));
  guard.rolls_back_to_tag = !ParseUint64(options.revision);
  ZENITH_ASSIGN_OR_RETURN(const auto origin,
                          BeginSession(options.commit, {path}, options.revision));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision,
                          ResolveRevisionName(*origin, options.commit, options.revision));
  ZENITH_RETURN_IF_ERROR(CheckMissingParents(*origin, path, revision));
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
      AddReviewOptions(command, options->review);
      command.AddExample("zenith rollback http://origin:8000 41 --key publisher.key");
      command.AddExample(
          "zenith rollback http://origin:8000 stable --path /gcc --key publisher.key");
      command.SetActionWithExitCode([options] {
        return RunAttempts(options->commit, [&] { return RunRollback(*options); });
      });
    });

}  // namespace
}  // namespace zenith
