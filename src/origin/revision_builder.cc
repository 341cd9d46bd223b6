#include "origin/revision_builder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/listing_builder.h"
#include "catalog/tree_editor.h"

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
        editor_(reader_, writer_, Timestamp{request.publish_unix_seconds}),
        index_(RevisionIndex::CreateEmpty(reader_)) {}

  StatusOr<RevisionDraft> Build() && {
    ZENITH_ASSIGN_OR_RETURN(index_, RevisionIndex::Open(reader_, head_.manifest.revision_index));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader_.LoadRoot(head_.manifest.root));
    root_ = *root;
    const std::vector<Operation>& operations = request_.change_set.operations;
    for (const Operation& operation : operations) {
      if (operation.EditsTree()) ZENITH_RETURN_IF_ERROR(BatchOrEditTree(operation));
    }
    ZENITH_RETURN_IF_ERROR(FlushBatch());
    ZENITH_RETURN_IF_ERROR(AddRevisionRecord());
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

  // Alone, each operation would rewrite and store every catalog above its path.
  Status BatchOrEditTree(const Operation& operation) {
    const bool is_batchable = operation.type == Type::kPut || operation.type == Type::kRemove;
    if (!is_batchable || !batch_.CanAdd(operation.path)) {
      ZENITH_RETURN_IF_ERROR(FlushBatch());
      return EditTree(operation);
    }
    if (operation.type == Type::kRemove) {
      ZENITH_RETURN_IF_ERROR(editor_.CheckPathExists(root_, operation.path));
      batch_.AddEdit(operation.path, std::nullopt);
    } else {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, LoadUploadedRoot(operation));
      batch_.AddEdit(operation.path, *entry);
    }
    return OkStatus();
  }

  Status FlushBatch() {
    ZENITH_ASSIGN_OR_RETURN(root_, editor_.ApplyBatch(root_, std::exchange(batch_, {})));
    return OkStatus();
  }

  Status EditTree(const Operation& operation) {
    if (operation.type == Type::kRemove) {
      ZENITH_ASSIGN_OR_RETURN(root_, editor_.Remove(root_, operation.path));
      return OkStatus();
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, operation.type == Type::kCopy
                                                      ? LoadCopySource(operation)
                                                      : LoadUploadedRoot(operation));
    if (operation.path.empty() && !entry->is_directory()) {
      return InvalidArgumentError("the root of the repository must be a directory");
    }
    ZENITH_ASSIGN_OR_RETURN(root_, operation.type == Type::kOverlay
                                       ? editor_.Overlay(root_, operation.path, *entry)
                                       : editor_.Put(root_, operation.path, *entry));
    return OkStatus();
  }

  StatusOr<EntryPtr> LoadUploadedRoot(const Operation& operation) {
    if (request_.dry_run) return std::make_shared<const Entry>(MakeDirectoryEntry("empty"));
    return reader_.LoadRoot(operation.root_catalog);
  }

  StatusOr<EntryPtr> LoadCopySource(const Operation& operation) {
    EntryPtr source_root = std::make_shared<const Entry>(root_);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr target, reader_.LookUpPath(source_root, operation.path));
    if (target != nullptr && !operation.overwrite) {
      return AlreadyExistsError(
          "{} already exists; name the path of the copy itself, or replace it entirely with "
          "--force",
          Quote(FormatTreePath(operation.path)));
    }
    if (operation.revision) {
      ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, GetRecord(*operation.revision));
      ZENITH_ASSIGN_OR_RETURN(source_root, reader_.LoadRoot(record.root));
    }
    ZENITH_ASSIGN_OR_RETURN(EntryPtr source,
                            reader_.LookUpPath(source_root, operation.source_path));
    if (source != nullptr) return source;
    return FailedPreconditionError("{} does not exist in revision {}",
                                   Quote(FormatTreePath(operation.source_path)),
                                   operation.revision.value_or(head_.manifest.revision));
  }

  StatusOr<RevisionRecord> GetRecord(uint64_t revision) const {
    ZENITH_ASSIGN_OR_RETURN(std::optional<RevisionRecord> record, index_.FindRevision(revision));
    if (record) return *std::move(record);
    return FailedPreconditionError("revision {} does not exist or has expired", revision);
  }

  Status AddRevisionRecord() {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr reserved, reader_.LookUp(root_, kReservedRootName));
    if (reserved != nullptr) {
      return InvalidArgumentError("the name {} is reserved at the root", kReservedRootName);
    }
    Manifest& manifest = draft_.manifest;
    manifest.revision = request_.revision;
    manifest.publish_unix_seconds = request_.publish_unix_seconds;
    ZENITH_ASSIGN_OR_RETURN(manifest.root, WriteRootCatalog(writer_, root_));
    draft_.record = {
        manifest.revision,       manifest.root,       manifest.publish_unix_seconds,
        request_.principal.name, request_.publish_id, DescribeChangeSet(request_.change_set)};
    return index_.AddRevision(writer_, draft_.record);
  }

  Status EditMetadata(const Operation& operation) {
    if (operation.type == Type::kSetKeyList) return SetKeyList(operation.key_list);
    if (operation.type == Type::kExpireRevisions) {
      return ExpireRevisions(operation.expired_revisions);
    }
    ZENITH_RETURN_IF_ERROR(CheckTagChange(operation));
    if (operation.type == Type::kRemoveTag) return index_.RemoveTag(writer_, operation.tag);
    const uint64_t revision = operation.revision.value_or(request_.revision);
    ZENITH_RETURN_IF_ERROR(GetRecord(revision).status());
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
    ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, GetRecord(*revision));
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
  TreeEditor editor_;
  RevisionIndex index_;
  Entry root_;
  EditBatch batch_;  // Not yet applied to root_.
};

}  // namespace

StatusOr<RevisionDraft> BuildRevision(const ObjectLoader& loader,
                                      const std::shared_ptr<CatalogCache>& cache,
                                      const RepositoryHead& head, const RevisionRequest& request) {
  return RevisionBuilder(loader, cache, head, request).Build();
}

}  // namespace zenith
