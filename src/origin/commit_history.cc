#include "origin/commit_history.h"

#include <algorithm>
#include <utility>

#include "catalog/legacy_descriptions.h"

namespace zenith {

bool AppliedPublish::HasSameOperations(const ChangeSet& change_set) const {
  for (const Operation& operation : change_set.operations) {
    if (operation.type == Operation::Type::kSetMessage &&
        ComputeHash(operation.message).GetPrefix() != message_hash) {
      return false;
    }
  }
  return operations_digest.empty()
             ? MatchesLegacyDescription(description, change_set)
             : operations_digest == ComputeOperationsDigest(change_set.operations);
}

Status CommitHistory::Synchronize(const Manifest& manifest) {
  if (last_revision_ == manifest.revision) return ForgetExpiredPublishes(manifest);
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader_, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records, index.ListRevisions());
  // Recovery may have replaced the revisions that were loaded before.
  publishes_.clear();
  roots_ = std::make_unique<RootCache>(recent_count_);
  ObjectRef previous_root;
  for (const RevisionRecord& record : records) {
    AddCommit(record, record.root != std::exchange(previous_root, record.root));
  }
  last_revision_ = pruning_revision_ = manifest.revision;
  added_count_ = 0;
  return OkStatus();
}

Status CommitHistory::ForgetExpiredPublishes(const Manifest& manifest) {
  if (added_count_ < recent_count_) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader_, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records, index.ListRevisions());
  for (auto& [id, publishes] : publishes_) {
    std::erase_if(publishes, [&](const AppliedPublish& publish) {
      return publish.revision <= pruning_revision_ &&
             !std::ranges::binary_search(records, publish.revision, {}, &RevisionRecord::revision);
    });
  }
  absl::erase_if(publishes_, [](const auto& entry) { return entry.second.empty(); });
  pruning_revision_ = manifest.revision;
  added_count_ = 0;
  return OkStatus();
}

void CommitHistory::AddCommit(const RevisionRecord& record, bool tree_changed) {
  std::vector<AppliedPublish>& publishes = publishes_[record.publish_id];
  std::erase_if(publishes, [&](const AppliedPublish& other) {
    return other.publisher == record.publisher && other.key_list_number == record.key_list_number;
  });
  publishes.push_back({record.revision, record.publisher, record.description, tree_changed,
                       record.key_list_number, record.operations_digest,
                       ComputeHash(record.message).GetPrefix(), record.arguments_hash});
  roots_->Insert(record.revision, record.root, 1);
  last_revision_ = record.revision;
  ++added_count_;
}

std::vector<AppliedPublish> CommitHistory::FindPublishes(const std::string& publish_id) {
  const auto found = publishes_.find(publish_id);
  return found == publishes_.end() ? std::vector<AppliedPublish>() : found->second;
}

StatusOr<ObjectRef> CommitHistory::FindBaseRoot(const ChangeSet& change_set, const Manifest& head,
                                                uint64_t session_revision) {
  if (change_set.base_revision == head.revision ||
      std::ranges::none_of(change_set.operations, &Operation::EditsTree)) {
    return head.root;
  }
  const std::optional<ObjectRef> root = roots_->Find(change_set.base_revision);
  if (root && head.purge_revision > session_revision) return *root;
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader_, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(change_set.base_revision));
  if (record) return record->root;
  if (root) return *root;
  return AbortedError(
      "conflict: this change began at revision {}, which the origin no longer has; nothing was "
      "committed",
      change_set.base_revision);
}

}  // namespace zenith
