#include "origin/revision_builder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/listing_builder.h"
#include "catalog/tree_operations.h"

namespace zenith {
namespace {

using Type = Operation::Type;

class RevisionBuilder {
 public:
  RevisionBuilder(const ObjectLoader& loader, const std::shared_ptr<CatalogCache>& cache,
                  const RepositoryHead& head, const RevisionRequest& request)
      : loader_(loader),
        head_(head),
        request_(request),
        draft_{head.manifest, head.key_list, {}, {}},
        reader_(std::bind_front(&RevisionBuilder::LoadObject, this), cache),
        writer_(std::bind_front(&RevisionBuilder::KeepObject, this)),
        index_(RevisionIndex::CreateEmpty(reader_)) {}

  StatusOr<RevisionDraft> Build() && {
    ZENITH_ASSIGN_OR_RETURN(index_, RevisionIndex::Open(reader_, head_.manifest.revision_index));
    const std::vector<Operation>& operations = request_.change_set.operations;
    const TreeOperationContext context{.reader = reader_,
                                       .writer = writer_,
                                       .head = head_.manifest,
                                       .base_revision = request_.change_set.base_revision,
                                       .base_root = request_.base_root,
                                       .new_directory_mtime = {request_.publish_unix_seconds},
                                       .has_content = !request_.dry_run};
    ZENITH_ASSIGN_OR_RETURN(const Entry root, ApplyTreeOperations(context, operations));
    ZENITH_RETURN_IF_ERROR(AddRevisionRecord(root));
    // These do not depend on the tree, and a tag may name the new revision.
    for (const Operation& operation : operations) {
      if (!operation.EditsTree()) ZENITH_RETURN_IF_ERROR(EditMetadata(operation));
    }
    ZENITH_ASSIGN_OR_RETURN(draft_.manifest.revision_index, index_.Write(writer_));
    return std::move(draft_);
  }

 private:
  StatusOr<std::string> LoadObject(const ObjectRef& object) {
    const auto found = draft_.new_objects.find(object);
    if (found != draft_.new_objects.end()) return found->second;
    return loader_(object);
  }

  Status KeepObject(const ObjectRef& object, std::string bytes) {
    draft_.new_objects.try_emplace(object, std::move(bytes));
    return OkStatus();
  }

  Status AddRevisionRecord(const Entry& root) {
    Manifest& manifest = draft_.manifest;
    manifest.revision = request_.revision;
    manifest.publish_unix_seconds = request_.publish_unix_seconds;
    ZENITH_ASSIGN_OR_RETURN(manifest.root, WriteRootCatalog(writer_, root));
    draft_.record = {
        manifest.revision,       manifest.root,       manifest.publish_unix_seconds,
        request_.principal.name, request_.publish_id, DescribeChangeSet(request_.change_set)};
    for (const Operation& operation : request_.change_set.operations) {
      if (operation.type == Type::kSetMessage) draft_.record.message = operation.message;
    }
    return index_.AddRevision(writer_, draft_.record);
  }

  Status EditMetadata(const Operation& operation) {
    if (operation.type == Type::kSetMessage) return OkStatus();
    if (operation.type == Type::kSetKeyList) return SetKeyList(operation.key_list);
    if (operation.type == Type::kExpireRevisions) {
      return ExpireRevisions(operation.expired_revisions);
    }
    ZENITH_RETURN_IF_ERROR(CheckTagChange(operation));
    ZENITH_RETURN_IF_ERROR(index_.RecordTagLoss(writer_, operation.tag, request_.revision));
    if (operation.type == Type::kRemoveTag) return index_.RemoveTag(writer_, operation.tag);
    const uint64_t revision = operation.revision.value_or(request_.revision);
    ZENITH_RETURN_IF_ERROR(index_.GetRevision(revision).status());
    return index_.SetTag(writer_, operation.tag, revision);
  }

  // Tags share one namespace, so a publisher with a path prefix may move or remove only those that
  // name a revision of its own.
  Status CheckTagChange(const Operation& operation) const {
    ZENITH_RETURN_IF_ERROR(ValidateTagName(operation.tag));
    ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> revision, index_.FindTag(operation.tag));
    if (!revision || (operation.type == Type::kSetTag && revision == operation.revision)) {
      return OkStatus();
    }
    if (!operation.overwrite) {
      return AlreadyExistsError(
          "tag {} already names revision {}; `publish --move-tag` or `tag --force` moves it",
          Quote(operation.tag), *revision);
    }
    ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index_.GetRevision(*revision));
    const Principal& principal = request_.principal;
    if (principal.OwnsWholeTree() || record.publisher == principal.name) return OkStatus();
    return PermissionDeniedError("publisher {} may not change tag {}, which names a revision of {}",
                                 Quote(principal.name), Quote(operation.tag),
                                 Quote(record.publisher));
  }

  Status ExpireRevisions(std::vector<uint64_t> revisions) {
    ZENITH_ASSIGN_OR_RETURN(const auto tags, index_.ListTags());
    absl::flat_hash_set<uint64_t> tagged_revisions;
    for (const auto& [name, revision] : tags) tagged_revisions.insert(revision);
    for (const uint64_t revision : revisions) {
      // The client selected `revisions` before this tag was set and removed again.
      ZENITH_ASSIGN_OR_RETURN(const auto record, index_.FindRevision(revision));
      if (record && record->untagged_by > request_.change_set.base_revision) {
        tagged_revisions.insert(revision);
      }
    }
    std::erase_if(revisions, [&](uint64_t revision) {
      return revision >= head_.manifest.revision || tagged_revisions.contains(revision);
    });
    return index_.RemoveRevisions(writer_, revisions);
  }

  Status SetKeyList(const std::string& bytes) {
    ZENITH_ASSIGN_OR_RETURN(KeyList list, DecodeKeyList(bytes));
    if (list.previous != draft_.manifest.key_list) {
      return AbortedError("conflict: key list {} does not follow the current key list {}",
                          list.number, draft_.key_list.number);
    }
    ZENITH_RETURN_IF_ERROR(ValidateKeyListSuccession(draft_.key_list, list));
    // Mounts that have adopted a void manifest must be mounted again.
    for (const RevokedSigningKey& revoked : list.revoked_signing_keys) {
      if (revoked.key == head_.manifest.signing_key &&
          revoked.last_valid_revision < head_.manifest.revision) {
        return AbortedError(
            "conflict: revoking key {} after revision {} would void the current revision {}",
            revoked.key.ToHex(), revoked.last_valid_revision, head_.manifest.revision);
      }
    }
    ZENITH_ASSIGN_OR_RETURN(draft_.manifest.key_list, WriteObject(writer_, bytes));
    draft_.manifest.key_list_number = list.number;
    draft_.key_list = std::move(list);
    return OkStatus();
  }

  const ObjectLoader& loader_;
  const RepositoryHead& head_;
  const RevisionRequest& request_;
  RevisionDraft draft_;
  const TreeReader reader_;
  const ObjectWriter writer_;
  RevisionIndex index_;
};

}  // namespace

StatusOr<RevisionDraft> BuildRevision(const ObjectLoader& loader,
                                      const std::shared_ptr<CatalogCache>& cache,
                                      const RepositoryHead& head, const RevisionRequest& request) {
  return RevisionBuilder(loader, cache, head, request).Build();
}

}  // namespace zenith
