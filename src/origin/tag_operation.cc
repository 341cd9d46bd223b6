#include "origin/tag_operation.h"

#include <algorithm>

namespace zenith {
namespace {

struct TagChange {
  std::optional<uint64_t> old_revision;  // Unset if the tag is absent.
  std::optional<uint64_t> new_revision;  // Unset for a removal.
  TagHistory history;
  bool changes_expiry = false;    // Of a tag that keeps its revision.
  bool postpones_expiry = false;  // Which needs no `overwrite`, so that a command can be repeated.

  bool HasEffect() const { return new_revision != old_revision || changes_expiry; }
};

// `expiry_ms` is the tag's next expiry, or 0 for none.
void CompareExpiries(uint64_t expiry_ms, TagChange& change) {
  if (!change.old_revision || change.new_revision != change.old_revision) return;
  const uint64_t old_expiry_ms = change.history.GetExpiryRunTimeMs(*change.old_revision);
  change.changes_expiry = expiry_ms != old_expiry_ms;
  change.postpones_expiry = old_expiry_ms > 0 && expiry_ms > old_expiry_ms;
}

Status CheckForConflict(const RevisionRequest& request, const std::string& tag,
                        const TagChange& change) {
  const uint64_t changed_by = change.history.changed_by;
  if (changed_by <= request.start_revision || changed_by == request.revision ||
      !change.HasEffect()) {
    return OkStatus();
  }
  return AbortedError(
      "conflict: tag {} was {} by revision {}, after this command began; nothing was committed",
      Quote(tag), change.old_revision ? fmt::format("set to {}", *change.old_revision) : "removed",
      changed_by);
}

// A publisher keeps its tags if it is renamed or gets another key.
StatusOr<bool> IsTagOwner(const ObjectLoader& loader, const RepositoryHead& head,
                          const Principal& principal, const TagOwner& owner) {
  const auto& publishers = head.key_list.publisher_keys;
  const auto publisher = std::ranges::find(publishers, principal.name, &PublisherKey::name);
  if (owner.key_list_number == 0 || publisher == publishers.end())
    return owner.name == principal.name;
  return HadPublisherName(loader, head.manifest.key_list, publisher->key, owner.name,
                          owner.key_list_number);
}

// Tags share one namespace, so a publisher with a path prefix may move or remove only those that it
// set last. Returns the tag's owner after `operation`.
StatusOr<TagOwner> AuthorizeChange(const RevisionIndex& index, const ObjectLoader& loader,
                                   const RepositoryHead& head, const Principal& principal,
                                   const Operation& operation, const TagChange& change) {
  TagOwner requester{principal.name, head.key_list.number};
  if (!change.old_revision || (operation.overwrite && principal.OwnsWholeTree())) return requester;
  ZENITH_ASSIGN_OR_RETURN(TagOwner owner, index.GetTagOwner(operation.tag, head.manifest.revision));
  if (change.old_revision == operation.revision && !change.changes_expiry) return owner;
  if (!operation.overwrite && !change.postpones_expiry) {
    return AlreadyExistsError("tag {} already names revision {}; --move-tag {}",
                              Quote(operation.tag), *change.old_revision,
                              change.changes_expiry ? "changes its expiry" : "moves it");
  }
  if (principal.OwnsWholeTree()) return owner;
  ZENITH_ASSIGN_OR_RETURN(const bool is_owner, IsTagOwner(loader, head, principal, owner));
  if (is_owner) return requester;
  return PermissionDeniedError(
      "publisher {} may not change tag {}, which {} has set; that needs the prefix /",
      Quote(principal.name), Quote(operation.tag),
      owner.name.empty()             ? "an unknown publisher"
      : owner.name == principal.name ? "an earlier publisher of that name"
                                     : Quote(owner.name));
}

// To a mount that follows it, a tag that is removed and created on an older revision moves back
// too.
Status CheckDirection(const Operation& operation, const TagChange& change) {
  const uint64_t min_revision = change.old_revision.value_or(change.history.highest_revision);
  if (operation.may_move_back || !change.new_revision || *change.new_revision >= min_revision) {
    return OkStatus();
  }
  return FailedPreconditionError(
      "tag {0} would move back from revision {1} to {2}, and mounts that follow it would refuse "
      "new "
      "jobs; run `zenith rollback` to {2} and tag the new revision or, if no mount follows the "
      "tag, "
      "use `zenith tag --move-back` of a version after 0.4.0",
      Quote(operation.tag), min_revision, *change.new_revision);
}

}  // namespace

Status ApplyTagOperation(RevisionIndex& index, const ObjectLoader& loader,
                         const ObjectWriter& writer, const RepositoryHead& head,
                         const RevisionRequest& request, const Operation& operation) {
  const std::string& tag = operation.tag;
  ZENITH_RETURN_IF_ERROR(ValidateTagName(tag));
  TagChange change;
  ZENITH_ASSIGN_OR_RETURN(change.old_revision, index.FindTag(tag));
  ZENITH_ASSIGN_OR_RETURN(change.history, index.GetTagHistory(tag));
  if (operation.type == Operation::Type::kSetTag) {
    change.new_revision = operation.revision.value_or(request.revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(request.revision));
  const uint64_t expiry_ms =
      operation.tag_lifetime_ms > 0 ? record.run_time_ms + operation.tag_lifetime_ms : 0;
  CompareExpiries(expiry_ms, change);
  ZENITH_RETURN_IF_ERROR(CheckForConflict(request, tag, change));
  ZENITH_ASSIGN_OR_RETURN(
      const TagOwner owner,
      AuthorizeChange(index, loader, head, request.principal, operation, change));
  if (change.new_revision) ZENITH_RETURN_IF_ERROR(index.GetRevision(*change.new_revision).status());
  ZENITH_RETURN_IF_ERROR(CheckDirection(operation, change));

  if (change.HasEffect()) {
    TagHistory history{request.revision,
                       std::max({change.history.highest_revision, change.old_revision.value_or(0),
                                 change.new_revision.value_or(0)})};
    if (expiry_ms > 0) {
      history.expiry_run_time_ms = expiry_ms;
      history.expiring_revision = change.new_revision.value_or(0);
    }
    history.publish_id = request.publish_id;
    ZENITH_RETURN_IF_ERROR(index.SetTagHistory(writer, tag, history));
  }
  ZENITH_RETURN_IF_ERROR(index.RecordTagLoss(writer, tag, request.revision));
  if (!change.new_revision) return index.RemoveTag(writer, tag);
  ZENITH_RETURN_IF_ERROR(index.SetTag(writer, tag, *change.new_revision));
  return index.SetTagOwner(writer, tag, owner);
}

}  // namespace zenith
