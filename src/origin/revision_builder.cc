#include "origin/revision_builder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/listing_builder.h"
#include "catalog/purge_list.h"
#include "catalog/tree_operations.h"
#include "catalog/walk_budget.h"
#include "format/trust.h"
#include "origin/tag_operation.h"
#include "publish/review/link_guard.h"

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
        reader_(MakeReader(cache)),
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
                                       .edit_time = request_.publish_time,
                                       .has_content = !request_.dry_run};
    ZENITH_ASSIGN_OR_RETURN(const Entry root, ApplyTreeOperations(context, operations));
    ZENITH_RETURN_IF_ERROR(CheckForLinkConflict(context, root));
    ZENITH_RETURN_IF_ERROR(AddRevisionRecord(root));
    // These do not depend on the tree, and a tag may name the new revision.
    for (const Operation& operation : operations) {
      if (!operation.EditsTree()) ZENITH_RETURN_IF_ERROR(EditMetadata(operation));
    }
    ZENITH_ASSIGN_OR_RETURN(draft_.manifest.revision_index, index_.Write(writer_));
    return std::move(draft_);
  }

 private:
  // A base tree from before a purge may have catalogs of which only redacted copies exist. These
  // must stay out of `shared_cache`, because a later commit may publish the originals again.
  TreeReader MakeReader(const std::shared_ptr<CatalogCache>& shared_cache) {
    const ObjectLoader loader = std::bind_front(&RevisionBuilder::LoadObject, this);
    if (request_.base_root == head_.manifest.root ||
        request_.change_set.base_revision >= head_.manifest.purge_revision) {
      return TreeReader(loader, shared_cache, nullptr, &walk_budget_);
    }
    const auto load_redacted = [this, reader = TreeReader(loader, shared_cache)](
                                   const ObjectRef& catalog,
                                   const Status& error) -> StatusOr<ListingPtr> {
      if (!absl::IsNotFound(error)) return error;
      const ListingPtr listing =
          LoadRedactedCatalog(reader, head_.manifest, catalog).value_or(nullptr);
      return listing != nullptr ? listing : StatusOr<ListingPtr>(error);
    };
    return TreeReader(loader, std::make_shared<CatalogCache>(TreeReader::kDefaultCacheBytes),
                      nullptr, &walk_budget_, load_redacted);
  }

  StatusOr<std::string> LoadObject(const ObjectRef& object) {
    const auto found = draft_.new_objects.find(object);
    if (found != draft_.new_objects.end()) return found->second;
    return loader_(object);
  }

  Status KeepObject(const ObjectRef& object, std::string bytes) {
    draft_.new_objects.try_emplace(object, std::move(bytes));
    return OkStatus();
  }

  // Returns the tree that the change gives in its base revision, where the publisher has reviewed
  // it, or null if it does not apply there. Only a forced command skips that review.
  EntryPtr BuildReviewedRoot() const {
    Manifest base = head_.manifest;
    base.root = request_.base_root;
    base.revision = request_.change_set.base_revision;
    StatusOr<Entry> root = ApplyTreeOperations({reader_, writer_, base, base.revision, base.root},
                                               request_.change_set.operations);
    return root.ok() ? std::make_shared<const Entry>(*std::move(root)) : nullptr;
  }

  // Returns a sentence about a symlink that the change breaks in the head but not in its base
  // revision. A link that also breaks in the base revision was allowed by the publisher.
  StatusOr<std::optional<std::string>> FindLinkConflict(const Entry& root) const {
    const std::vector<Operation>& operations = request_.change_set.operations;
    ZENITH_ASSIGN_OR_RETURN(EntryPtr head_root, reader_.LoadRoot(head_.manifest.root));
    const TreeChange change{reader_, std::move(head_root), std::make_shared<Entry>(root)};
    ZENITH_ASSIGN_OR_RETURN(
        auto broken_link,
        FindLinkWithLostTarget(
            change, operations, [this] { return BuildReviewedRoot(); }, request_.outgoing_links));
    if (broken_link) return broken_link;
    ConcurrentLinks links = request_.concurrent_links.value_or(ConcurrentLinks(request_.base_root));
    ZENITH_RETURN_IF_ERROR(links.SearchRevision(reader_, head_.manifest.root, operations));
    ZENITH_ASSIGN_OR_RETURN(broken_link, links.FindBrokenLink(change));
    if (broken_link) return broken_link;
    ZENITH_ASSIGN_OR_RETURN(broken_link,
                            FindBrokenLink(change, operations, LinkSearch::kAboveWrittenPaths));
    EntryPtr reviewed_root = broken_link ? BuildReviewedRoot() : nullptr;
    if (reviewed_root == nullptr) return std::nullopt;
    ZENITH_ASSIGN_OR_RETURN(EntryPtr base_root, reader_.LoadRoot(request_.base_root));
    ZENITH_ASSIGN_OR_RETURN(
        const auto forced_link,
        FindBrokenLink({reader_, std::move(base_root), std::move(reviewed_root)}, operations,
                       LinkSearch::kAboveWrittenPaths));
    return forced_link ? std::nullopt : broken_link;
  }

  Status CheckForLinkConflict(const TreeOperationContext& context, const Entry& root) const {
    if (request_.dry_run || request_.base_root == head_.manifest.root) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(const auto broken_link, FindLinkConflict(root));
    if (!broken_link) return OkStatus();
    return AbortedError(
        "conflict: {}, because of a change after revision {}; nothing was committed", *broken_link,
        context.base_revision);
  }

  Status AddRevisionRecord(const Entry& root) {
    Manifest& manifest = draft_.manifest;
    manifest.revision = request_.revision;
    manifest.publish_unix_seconds = request_.publish_time.seconds;
    ZENITH_ASSIGN_OR_RETURN(manifest.root, WriteRootCatalog(writer_, root));
    draft_.record = {
        manifest.revision,       manifest.root,       manifest.publish_unix_seconds,
        request_.principal.name, request_.publish_id, DescribeChangeSet(request_.change_set)};
    draft_.record.key_list_number = head_.key_list.number;
    ZENITH_ASSIGN_OR_RETURN(const auto head_record, index_.FindRevision(head_.manifest.revision));
    draft_.record.run_time_ms = (head_record ? head_record->run_time_ms : 0) + request_.head_age_ms;
    for (const Operation& operation : request_.change_set.operations) {
      if (operation.type == Type::kSetMessage) draft_.record.message = operation.message;
    }
    draft_.record.operations_digest = ComputeOperationsDigest(request_.change_set.operations);
    draft_.record.arguments_hash = request_.arguments_hash;
    return index_.AddRevision(writer_, draft_.record, request_.change_set.operations);
  }

  Status EditMetadata(const Operation& operation) {
    if (operation.type == Type::kSetMessage) return OkStatus();
    if (operation.type == Type::kSetFormatVersion)
      return SetFormatVersion(operation.format_version);
    if (operation.type == Type::kSetKeyList) return SetKeyList(operation.key_list);
    if (operation.type == Type::kExpireRevisions) {
      return ExpireRevisions(operation.expired_revisions);
    }
    return ApplyTagOperation(index_, loader_, writer_, head_, request_, operation);
  }

  Status SetFormatVersion(uint64_t version) {
    if (version < draft_.manifest.format_version || version > kNewestFormatVersion) {
      return FailedPreconditionError("format version {} is not between the current {} and {}",
                                     version, draft_.manifest.format_version, kNewestFormatVersion);
    }
    draft_.manifest.format_version = version;
    return OkStatus();
  }

  Status ExpireRevisions(std::vector<uint64_t> revisions) {
    ZENITH_ASSIGN_OR_RETURN(const auto tags, index_.ListTags());
    absl::flat_hash_set<uint64_t> tagged_revisions;
    for (const auto& [name, revision] : tags) tagged_revisions.insert(revision);
    for (const uint64_t revision : revisions) {
      // Keep a revision that lost a tag after base_revision: the client selected `revisions`
      // without knowing of that tag.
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

  // After a rotation from A to B and back, a node that trusts A would still accept lists of B.
  Status CheckRootKeyIsNew(const PublicKey& key) {
    ZENITH_ASSIGN_OR_RETURN(
        const std::set<PublicKey> used_keys,
        ListCurrentAndFormerKeys(std::bind_front(&RevisionBuilder::LoadObject, this),
                                 draft_.manifest.key_list));
    if (!used_keys.contains(key)) return OkStatus();
    return AlreadyExistsError(
        "key {} was used in this repository before, and cannot become its root key; create a new "
        "one with `zenith key generate`",
        key.ToHex());
  }

  Status SetKeyList(const std::string& bytes) {
    ZENITH_ASSIGN_OR_RETURN(KeyList list, DecodeKeyList(bytes));
    if (list.previous != draft_.manifest.key_list) {
      return AbortedError("conflict: key list {} does not follow the current key list {}",
                          list.number, draft_.key_list.number);
    }
    ZENITH_RETURN_IF_ERROR(ValidateKeyListSuccession(draft_.key_list, list));
    if (list.root_key != draft_.key_list.root_key) {
      ZENITH_RETURN_IF_ERROR(CheckRootKeyIsNew(list.root_key));
    }
    ZENITH_RETURN_IF_ERROR(
        CheckFormerRootKeysStayInReach(bytes, std::bind_front(&RevisionBuilder::LoadObject, this)));
    // Releases before 0.3.0 omit the lines that they do not know when they change keys.
    if (list.replicas != draft_.key_list.replicas &&
        list.replicas.serial <= draft_.key_list.replicas.serial) {
      return FailedPreconditionError(
          "key list {} would drop the published replicas; change keys with zenith 0.3.0 or later",
          list.number);
    }
    // Mounts that have adopted a void manifest must be mounted again.
    for (const RevokedSigningKey& revoked : list.revoked_signing_keys) {
      if (revoked.last_valid_revision >= request_.revision &&
          std::ranges::count(draft_.key_list.revoked_signing_keys, revoked) == 0) {
        return InvalidArgumentError(
            "revoking key {} after revision {} would keep it valid in the new revision {}",
            revoked.key.ToHex(), revoked.last_valid_revision, request_.revision);
      }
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
  WalkBudget walk_budget_;  // The caller holds the commit lock.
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
