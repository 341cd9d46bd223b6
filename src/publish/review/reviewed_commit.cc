#include "publish/review/reviewed_commit.h"

#include <algorithm>

#include "base/clock.h"
#include "catalog/revision_index.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_operations.h"
#include "format/key_list.h"
#include "publish/review/link_guard.h"

namespace zenith {
namespace {

class ChangeReviewer {
 public:
  ChangeReviewer(const DraftStore& draft, const std::vector<Operation>& operations)
      : draft_(draft),
        reader_(draft.reader()),
        head_(draft.origin().base_manifest()),
        operations_(operations),
        base_{head_.revision, head_.root} {}

  uint64_t head_revision() const { return head_.revision; }
  uint64_t base_revision() const { return base_.revision; }

  Status SelectBaseRevision(const std::string& name) {
    ZENITH_ASSIGN_OR_RETURN(const uint64_t revision,
                            ResolveRevisionName(reader_, head_.revision_index, name));
    ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex());
    ZENITH_ASSIGN_OR_RETURN(base_, index.GetRevision(revision));
    return OkStatus();
  }

  // Returns whether the tree changes.
  StatusOr<bool> ReviewChange(const LossGuardOptions& guard, ChangeSummary* summary) const {
    ZENITH_ASSIGN_OR_RETURN(const TreeChange change, PreviewChange(head_, operations_));
    std::vector<TreePath> paths;
    for (const Operation& operation : operations_) {
      ZENITH_RETURN_IF_ERROR(CheckForLoss(change, head_, operation, guard));
      if (operation.EditsTree()) paths.push_back(operation.path);
    }
    if (!guard.force) ZENITH_RETURN_IF_ERROR(CheckLinks(change));
    if (summary != nullptr) ZENITH_RETURN_IF_ERROR(SummarizeChange(change, paths, *summary));
    return *change.before != *change.after;
  }

  StatusOr<bool> IsPublishIdApplied() const {
    OriginClient& origin = draft_.origin();
    ZENITH_ASSIGN_OR_RETURN(const std::string key_list_bytes, origin.GetObject(head_.key_list));
    ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(key_list_bytes));
    const PublisherKey* publisher = key_list.FindPublisher(origin.GetSigner());
    if (publisher == nullptr) return false;
    ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex());
    ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions(kRememberedPublishIdCount));
    return std::ranges::any_of(records, [&](const RevisionRecord& record) {
      return record.publisher == publisher->name && record.publish_id == origin.publish_id();
    });
  }

  // Fails if applying the operations to `revision` would change its tree. The origin compares only
  // their types and paths with those of the earlier commit.
  Status CheckSameContent(uint64_t revision) const {
    const std::string& publish_id = draft_.origin().publish_id();
    if (revision > head_.revision) {
      if (std::ranges::none_of(operations_, &Operation::AddsContent)) return OkStatus();
      return NotFoundError(
          "a concurrent command applied publish id {} as revision {}; repeat this one to compare "
          "their content",
          publish_id, revision);
    }
    ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, OpenIndex());
    ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(revision));
    Manifest applied = head_;  // The current tree stands in for an expired one.
    if (record) applied.root = record->root;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader_.LoadRoot(applied.root));
    std::vector<Operation> repeated;
    for (const Operation& operation : operations_) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr target, reader_.LookUpPath(root, operation.path));
      if (operation.AddsContent() || (operation.type == Operation::Type::kRemove && target)) {
        repeated.push_back(operation);
      }
    }
    ZENITH_ASSIGN_OR_RETURN(const TreeChange change,
                            PreviewChange(applied, repeated, /*detects_conflicts=*/false));
    ZENITH_ASSIGN_OR_RETURN(const auto difference,
                            FindContentDifference(reader_, root.get(), change.after.get()));
    if (!difference) return OkStatus();
    return AlreadyExistsError(
        "publish id {} already names revision {}, which has other content at {}; nothing was "
        "changed; use a new --publish-id",
        publish_id, revision, Quote(FormatTreePath(*difference)));
  }

 private:
  StatusOr<RevisionIndex> OpenIndex() const {
    return RevisionIndex::Open(reader_, head_.revision_index);
  }

  Status CheckLinks(const TreeChange& change) const {
    ZENITH_ASSIGN_OR_RETURN(const auto broken_link,
                            FindBrokenLink(change, operations_, LinkSearch::kWholeChange));
    if (!broken_link) return OkStatus();
    return FailedPreconditionError(
        "{}; nothing was changed; a relative target starts in the link's directory; correct or "
        "remove the link in the same command or first, or use --force",
        *broken_link);
  }

  StatusOr<TreeChange> PreviewChange(const Manifest& head, std::span<const Operation> operations,
                                     bool detects_conflicts = true) const {
    const TreeOperationContext context{.reader = reader_,
                                       .writer = draft_.writer(),
                                       .head = head,
                                       .base_revision = base_.revision,
                                       .base_root = base_.root,
                                       .edit_time = {.seconds = GetUnixSeconds()},
                                       .detects_conflicts = detects_conflicts};
    ZENITH_ASSIGN_OR_RETURN(EntryPtr before, reader_.LoadRoot(head.root));
    ZENITH_ASSIGN_OR_RETURN(Entry after, ApplyTreeOperations(context, operations));
    return TreeChange{reader_, std::move(before), std::make_shared<Entry>(std::move(after))};
  }

  const DraftStore& draft_;
  const TreeReader& reader_;
  const Manifest head_;
  const std::vector<Operation>& operations_;
  RevisionRecord base_;
};

}  // namespace

StatusOr<CommitReply> ReviewAndCommit(const DraftStore& draft, std::vector<Operation> operations,
                                      std::span<const UploadObject> last_objects,
                                      const ReviewOptions& options, ChangeSummary* summary) {
  if (!options.message.empty()) operations.push_back(Operation::MakeSetMessage(options.message));
  ChangeReviewer reviewer(draft, operations);
  if (options.base_revision) {
    const Status status = reviewer.SelectBaseRevision(*options.base_revision);
    if (!status.ok()) return FailedPreconditionError("base revision: {}", status);
  }
  std::optional<bool> changes_tree;
  if (summary != nullptr || !options.guard.force) {
    if (const StatusOr<bool> review = reviewer.ReviewChange(options.guard, summary); review.ok()) {
      changes_tree = *review;
    } else if (!reviewer.IsPublishIdApplied().value_or(false)) {
      // A repeated command is not applied again, so it need not fit the current tree.
      return review.status();
    }
  }
  ZENITH_ASSIGN_OR_RETURN(
      CommitReply reply, draft.origin().Commit(operations, last_objects, reviewer.base_revision()));
  if (reply.state == CommitReply::State::kDryRun) {
    // The origin lacks the content of a dry run.
    reply.tree_changed = changes_tree.value_or(reply.tree_changed);
  } else if (reply.already_applied || reply.revision <= reviewer.head_revision()) {
    ZENITH_RETURN_IF_ERROR(reviewer.CheckSameContent(reply.revision));
  }
  return reply;
}

}  // namespace zenith
