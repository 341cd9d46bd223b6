#include "publish/review/reviewed_commit.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"
#include "base/logging.h"
#include "catalog/purge_list.h"
#include "catalog/tree_conflicts.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_operations.h"
#include "publish/applied_record.h"
#include "publish/review/link_guard.h"

namespace zenith {
namespace {

// Like FindContentDifference, but ignores the children of directories.
StatusOr<bool> HaveDifferentContent(const TreeReader& reader, const Entry* left,
                                    const Entry* right) {
  if (left == nullptr || right == nullptr) return left != right;
  Entry compared = *right;
  if (left->is_directory() && right->is_directory()) compared.listing = left->listing;
  ZENITH_ASSIGN_OR_RETURN(const auto difference, FindContentDifference(reader, left, &compared));
  return difference.has_value();
}

// Whether the trees differ in at most the hard links and attributes that `change` adds to entries.
StatusOr<bool> AddsOnlyMetadata(const TreeChange& change) {
  bool is_different = false;
  const auto visit = [&](const TreePath&, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    is_different |= before == nullptr || after == nullptr;
    if (is_different) return false;
    Entry compared = *after;
    if (before->metadata == nullptr) compared.metadata = nullptr;
    ZENITH_ASSIGN_OR_RETURN(is_different, HaveDifferentContent(change.reader, before, &compared));
    return !is_different;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return !is_different;
}

StatusOr<bool> PrecedesFormatUpgrade(const RevisionIndex& index, uint64_t revision) {
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  for (const RevisionRecord& record : records) {
    if (record.revision <= revision) continue;
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, index.LoadOperations(record));
    if (log.Contains(Operation::Type::kSetFormatVersion)) return true;
  }
  return false;
}

// Returns a path whose entry `change` alters and `earlier` has not.
StatusOr<std::optional<TreePath>> FindFurtherChange(const TreeChange& change,
                                                    const TreeChange& earlier) {
  std::optional<TreePath> further_path;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (further_path) return false;
    ZENITH_ASSIGN_OR_RETURN(const bool is_changed,
                            HaveDifferentContent(change.reader, before, after));
    if (!is_changed) return true;
    ZENITH_ASSIGN_OR_RETURN(const TreeChange subtree, earlier.SelectSubtree(path));
    ZENITH_ASSIGN_OR_RETURN(
        const bool was_changed,
        HaveDifferentContent(change.reader, subtree.before.get(), subtree.after.get()));
    if (!was_changed) further_path = path;
    return was_changed;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return further_path;
}

// Returns the record of the revision at which the command began or, if a takeover has dropped that
// unconfirmed revision, of the newest one before it.
StatusOr<RevisionRecord> FindStartRecord(const RevisionIndex& index, uint64_t start_revision) {
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  const auto later =
      std::ranges::upper_bound(records, start_revision, {}, &RevisionRecord::revision);
  bool may_have_expired = later == records.begin();
  if (!may_have_expired && std::prev(later)->revision != start_revision) {
    ZENITH_ASSIGN_OR_RETURN(may_have_expired, index.HasExpiry({later, records.end()}));
  }
  if (!may_have_expired) return *std::prev(later);
  return AbortedError(
      "conflict: this change began at revision {}, which the origin no longer has; nothing was "
      "committed",
      start_revision);
}

StatusOr<RevisionRecord> SelectBaseRecord(const DraftStore& draft, const ReviewOptions& options) {
  if (options.base_record) return *options.base_record;
  const Manifest& head = draft.origin().base_manifest();
  const uint64_t start_revision = draft.origin().GetStartRevision();
  const std::string name = options.base_revision.value_or(std::to_string(start_revision));
  if (name == std::to_string(head.revision)) return RevisionRecord{head.revision, head.root};
  ZENITH_ASSIGN_OR_RETURN(const auto index,
                          RevisionIndex::Open(draft.reader(), head.revision_index));
  if (!options.base_revision) return FindStartRecord(index, start_revision);
  if (!ParseUint64(name))
    ZENITH_RETURN_IF_ERROR(CheckTagIsUnchanged(draft.origin(), name, start_revision));
  const StatusOr<uint64_t> revision =
      ResolveRevisionName(draft.reader(), head.revision_index, name);
  StatusOr<RevisionRecord> record =
      revision.ok() ? index.GetRevision(*revision) : revision.status();
  return record.ok() ? record : FailedPreconditionError("base revision: {}", record.status());
}

class ChangeReviewer {
 public:
  ChangeReviewer(const DraftStore& draft, const std::vector<Operation>& operations,
                 RevisionRecord base)
      : draft_(draft),
        reader_(draft.reader()),
        head_(draft.origin().base_manifest()),
        operations_(operations),
        base_(std::move(base)) {}

  Status ReviewWithoutContent(const LossGuardOptions& guard) const {
    if (std::ranges::any_of(operations_, &Operation::AddsContent)) {
      ZENITH_RETURN_IF_ERROR(CheckNoPurgeSince(draft_.origin().GetContentRevision(), head_));
    }
    if (!guard.Allows(GuardRule::kPurgedContent)) ZENITH_RETURN_IF_ERROR(CheckBaseIsAfterPurges());
    // The removals come first, so they do not depend on any content.
    const auto removals_end = std::ranges::find_if(operations_, &Operation::AddsContent);
    if (removals_end != operations_.begin()) {
      ZENITH_RETURN_IF_ERROR(PreviewChange(head_, {operations_.begin(), removals_end}).status());
    }
    if (base_.revision == head_.revision) return OkStatus();
    TreeOperationContext context = MakeContext(head_);
    context.has_content = false;
    const Status status = ApplyTreeOperations(context, operations_).status();
    return IsConflict(status) ? status : OkStatus();
  }

  // Returns whether the tree changes.
  StatusOr<bool> ReviewChange(const LossGuardOptions& guard, ChangeSummary* summary) const {
    ZENITH_ASSIGN_OR_RETURN(const TreeChange change, PreviewChange(head_, operations_));
    ZENITH_RETURN_IF_ERROR(CheckRules(change, guard));
    std::vector<TreePath> paths;
    for (const Operation& operation : operations_) {
      if (operation.EditsTree()) paths.push_back(operation.path);
    }
    if (summary != nullptr) ZENITH_RETURN_IF_ERROR(SummarizeChange(change, paths, *summary));
    return *change.before != *change.after;
  }

  // Returns a path at which applying the operations to the revision of `reply` would change its
  // tree. The origin compares only their types and paths with those of the earlier commit.
  StatusOr<std::optional<TreePath>> FindDifference(const CommitReply& reply) const {
    Manifest applied = head_;
    if (reply.revision > head_.revision) {
      if (std::ranges::none_of(operations_, &Operation::AddsContent)) return std::nullopt;
      ZENITH_ASSIGN_OR_RETURN(applied, draft_.origin().FetchCurrentManifest());
    }
    ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                            RevisionIndex::Open(reader_, applied.revision_index));
    ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(reply.revision));
    if (record) applied.root = record->root;  // The current tree stands in for an expired one.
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
    ZENITH_ASSIGN_OR_RETURN(auto difference,
                            FindContentDifference(reader_, root.get(), change.after.get()));
    ZENITH_ASSIGN_OR_RETURN(const bool adds_metadata,
                            difference ? AddsOnlyMetadata(change) : false);
    if (adds_metadata) {
      ZENITH_ASSIGN_OR_RETURN(const bool lacks_metadata,
                              PrecedesFormatUpgrade(index, reply.revision));
      if (lacks_metadata) difference.reset();
    }
    if (!difference && base_.revision >= reply.revision) {
      return FindUnappliedMerge(index, reply.revision);
    }
    const bool is_original_tree = record && applied.purge_revision < reply.revision;
    if (!difference || is_original_tree || reply.already_applied) return difference;
    // An attempt of this run may have made the revision, so a difference proves nothing.
    return FailedPreconditionError("revision {} has expired, or a purge may have changed it",
                                   reply.revision);
  }

 private:
  // A merge that began after `revision` can leave that tree unchanged without repeating it, as by
  // removing an entry that was added later. Returns a path that it changes and `revision` did not.
  StatusOr<std::optional<TreePath>> FindUnappliedMerge(const RevisionIndex& index,
                                                       uint64_t revision) const {
    for (const Operation& operation : operations_) {
      if (operation.type != Operation::Type::kMerge) continue;
      ZENITH_ASSIGN_OR_RETURN(const auto previous_record, index.FindRevision(revision - 1));
      ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(revision));
      TreeChange earlier{reader_};  // Stays empty if it is unknown.
      if (previous_record && record) {
        ZENITH_ASSIGN_OR_RETURN(earlier.before, LoadEntry(*previous_record, operation.path));
        ZENITH_ASSIGN_OR_RETURN(earlier.after, LoadEntry(*record, operation.path));
      }
      TreeChange merge{reader_};
      ZENITH_ASSIGN_OR_RETURN(merge.before, LoadEntry(base_, operation.path));
      ZENITH_ASSIGN_OR_RETURN(merge.after, reader_.LoadRoot(operation.root_catalog));
      ZENITH_ASSIGN_OR_RETURN(const auto suffix, FindFurtherChange(merge, earlier));
      if (suffix) return JoinTreePaths(operation.path, *suffix);
    }
    return std::nullopt;
  }

  StatusOr<EntryPtr> LoadEntry(const RevisionRecord& record, const TreePath& path) const {
    ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader_.LoadRoot(record.root));
    return reader_.LookUpPath(std::move(root), path);
  }

  // A purge rewrites the base revision too, so it is no conflict with a copy from before it. A
  // transaction, which merges, has compared the root of its base.
  Status CheckBaseIsAfterPurges() const {
    if (base_.revision >= head_.purge_revision ||
        std::ranges::none_of(operations_, &Operation::AddsContent) ||
        std::ranges::count(operations_, Operation::Type::kMerge, &Operation::type) > 0) {
      return OkStatus();
    }
    return AbortedError(
        "conflict: a copy of revision {} may hold files that were purged up to revision {}; "
        "nothing was committed; remove them from the source, and add {}",
        base_.revision, head_.purge_revision, FormatAllowOption(GuardRule::kPurgedContent));
  }

  StatusOr<std::vector<TreePath>> FindIncomingLinks(const IncomingLinkQuery& query) const {
    const StatusOr<std::string> answer =
        draft_.origin().FindIncomingLinks(EncodeIncomingLinkQuery(query));
    if (answer.ok()) return DecodeLinkPaths(*answer);
    if (!absl::IsInvalidArgument(answer.status())) return answer.status();
    LogWarning(
        "only the top of the tree was searched for symlinks to the removed paths; upgrade the "
        "origin");
    return std::vector<TreePath>();
  }

  // The error names every violated rule, so that one more attempt is enough.
  Status CheckRules(const TreeChange& change, const LossGuardOptions& guard) const {
    GuardRuleSet violated_rules;
    std::vector<std::string> violations;
    for (const Operation& operation : operations_) {
      const GuardRuleSet known_rules = violated_rules;
      ZENITH_ASSIGN_OR_RETURN(std::string loss,
                              DescribeLoss(change, head_, operation, guard, violated_rules));
      if (violated_rules != known_rules) violations.push_back(std::move(loss));
    }
    if (!guard.Allows(GuardRule::kBrokenSymlink)) {
      ZENITH_ASSIGN_OR_RETURN(
          const auto broken_link,
          FindBrokenLink(change, operations_, LinkSearch::kWholeChange,
                         std::bind_front(&ChangeReviewer::FindIncomingLinks, this)));
      if (broken_link) {
        violated_rules.AddRule(GuardRule::kBrokenSymlink);
        violations.push_back(fmt::format(
            "{} (rule {}); a relative target starts in the link's directory; correct or remove the "
            "link in the same command or first",
            *broken_link, GetRuleName(GuardRule::kBrokenSymlink)));
      }
    }
    if (violations.empty()) return OkStatus();
    return FailedPreconditionError("{}; nothing was changed; if that is intended, add {}",
                                   fmt::join(violations, "; "), violated_rules.FormatAllowOption());
  }

  TreeOperationContext MakeContext(const Manifest& head) const {
    return {.reader = reader_,
            .writer = draft_.writer(),
            .head = head,
            .base_revision = base_.revision,
            .base_root = base_.root,
            .edit_time = {.seconds = GetUnixSeconds()},
            .detaches_links = false};
  }

  StatusOr<TreeChange> PreviewChange(const Manifest& head, std::span<const Operation> operations,
                                     bool detects_conflicts = true) const {
    TreeOperationContext context = MakeContext(head);
    context.detects_conflicts = detects_conflicts;
    ZENITH_ASSIGN_OR_RETURN(EntryPtr before, reader_.LoadRoot(head.root));
    ZENITH_ASSIGN_OR_RETURN(Entry after, ApplyTreeOperations(context, operations));
    return TreeChange{reader_, std::move(before), std::make_shared<Entry>(std::move(after))};
  }

  const DraftStore& draft_;
  const TreeReader& reader_;
  const Manifest head_;
  const std::vector<Operation>& operations_;
  const RevisionRecord base_;
};

}  // namespace

Status CheckTagsAreNew(const DraftStore& draft, const std::vector<std::string>& tags) {
  for (const std::string& tag : tags) {
    ZENITH_ASSIGN_OR_RETURN(
        const auto index,
        RevisionIndex::Open(draft.reader(), draft.origin().base_manifest().revision_index));
    ZENITH_ASSIGN_OR_RETURN(const auto revision, index.FindTag(tag));
    if (!revision) continue;
    return AlreadyExistsError("tag {} already names revision {}; --move-tag moves it", Quote(tag),
                              *revision);
  }
  return OkStatus();
}

Status ReviewBeforeUpload(const DraftStore& draft, const std::vector<Operation>& operations,
                          ReviewOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(options.base_record, SelectBaseRecord(draft, options));
  return ChangeReviewer(draft, operations, *options.base_record)
      .ReviewWithoutContent(options.guard);
}

StatusOr<CommitReply> ReviewAndCommit(const DraftStore& draft, std::vector<Operation> operations,
                                      std::span<const UploadObject> last_objects,
                                      const ReviewOptions& options, ChangeSummary* summary) {
  if (!options.message.empty()) operations.push_back(Operation::MakeSetMessage(options.message));
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord base, SelectBaseRecord(draft, options));
  const ChangeReviewer reviewer(draft, operations, base);
  std::optional<bool> changes_tree;
  if (summary != nullptr || !options.guard.AllowsAllRules()) {
    if (const StatusOr<bool> review = reviewer.ReviewChange(options.guard, summary); review.ok()) {
      changes_tree = *review;
    } else if (!FindAppliedRecord(draft.origin(), draft.origin().base_manifest())
                    .value_or(std::nullopt)) {
      // A repeated command is not applied again, so it need not fit the current tree.
      return review.status();
    }
  }
  ZENITH_ASSIGN_OR_RETURN(CommitReply reply,
                          draft.origin().Commit(operations, last_objects, base.revision));
  if (reply.state == CommitReply::State::kDryRun) {
    // The origin lacks the content of a dry run.
    reply.tree_changed = changes_tree.value_or(reply.tree_changed);
  } else if (reply.needs_comparison) {
    const std::string& publish_id = draft.origin().publish_id();
    const StatusOr<std::optional<TreePath>> difference = reviewer.FindDifference(reply);
    if (!difference.ok()) return MakeUnknownOutcomeError(difference.status(), publish_id);
    if (*difference) {
      return AlreadyExistsError(
          "publish id {} already names revision {}, which has other content at {}; nothing was "
          "changed; use a new --publish-id",
          publish_id, reply.revision, Quote(FormatTreePath(**difference)));
    }
  }
  return reply;
}

}  // namespace zenith
