#include "replica/decay_detector.h"

#include <algorithm>

#include "catalog/revision_index.h"
#include "catalog/tree_diff.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

constexpr size_t kBatchReferenceCount = 4096;
constexpr uint64_t kMaxSearchedRevisionCount = 1000;

bool EditsTree(const RecordedOperation& operation) {
  return operation.ReplacesPath() || operation.EditsBelowPath();
}

}  // namespace

Status DecayDetector::CheckDeadline() const {
  if (GetMonotonicTime() < deadline_) return OkStatus();
  return DeadlineExceededError("the search for decayed objects has timed out");
}

EntryPtr DecayDetector::FindEntry(const Manifest& manifest, uint64_t revision,
                                  const TreePath& path) const {
  const auto look_up = [&]() -> StatusOr<EntryPtr> {
    ZENITH_ASSIGN_OR_RETURN(const auto index,
                            RevisionIndex::Open(reader_, manifest.revision_index));
    ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(revision));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader_.LoadRoot(record.root));
    return reader_.LookUpPath(root, path);
  };
  return look_up().value_or(nullptr);
}

Status DecayDetector::AddDifference(const EntryPtr& old_root, const EntryPtr& new_root) {
  const auto visit = [&](const TreePath& /*path*/, const Entry* old_entry,
                         const Entry* new_entry) -> StatusOr<bool> {
    ZENITH_RETURN_IF_ERROR(CheckDeadline());
    if (IsDirectory(old_entry) && IsDirectory(new_entry)) return true;
    if (new_entry != nullptr) {
      std::ranges::copy(ListReferences(*Listing::FromEntries({*new_entry})),
                        back_inserter(references_));
    }
    if (references_.size() >= kBatchReferenceCount) ZENITH_RETURN_IF_ERROR(VerifyObjects());
    return false;
  };
  return DiffTrees(reader_, old_root.get(), new_root.get(), visit);
}

Status DecayDetector::AddTag(const std::string& tag, const EntryPtr& root) {
  const StatusOr<uint64_t> previous = ResolveRevisionName(reader_, head_.revision_index, tag);
  return AddDifference(previous.ok() ? FindEntry(head_, *previous, {}) : nullptr, root);
}

Status DecayDetector::AddRevisions(const Manifest& next) {
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader_, next.revision_index));
  ZENITH_ASSIGN_OR_RETURN(
      const auto records,
      index.ListRevisions(std::min(next.revision - head_.revision, kMaxSearchedRevisionCount)));
  for (const RevisionRecord& record : records) {
    if (record.revision <= head_.revision) continue;
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, index.LoadOperations(record));
    const bool edits_tree = std::ranges::any_of(log.operations, EditsTree);
    for (const RecordedOperation& operation : log.operations) {
      ZENITH_RETURN_IF_ERROR(CheckDeadline());
      // As at the origin, a tag that accompanies an edit does not stand for the rest of the tree.
      if (operation.type == Operation::Type::kSetTag && (operation.number || !edits_tree)) {
        AddTag(operation.tag, FindEntry(next, operation.number.value_or(record.revision), {}))
            .IgnoreError();
      } else if (EditsTree(operation)) {
        const EntryPtr old_entry = operation.type == Operation::Type::kPut
                                       ? nullptr
                                       : FindEntry(head_, head_.revision, operation.path);
        AddDifference(old_entry, FindEntry(next, record.revision, operation.path)).IgnoreError();
      }
    }
  }
  return OkStatus();
}

StatusOr<std::vector<Reference>> DecayDetector::LoadReferences(const Reference& reference) const {
  if (options_.load_references) return options_.load_references(reference);
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, objects_.Get(reference.object));
  return ListReferences(reference.kind, bytes);
}

Status DecayDetector::VerifyObjects() {
  // The walker starts a thread per reference, which costs far more than finding a verified pack.
  const auto remove_verified_packs = [this](std::vector<Reference> references) {
    std::erase_if(references, [this](const Reference& reference) {
      return reference.kind == ObjectKind::kPack && objects_.IsVerified(reference.object);
    });
    return references;
  };
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    ZENITH_RETURN_IF_ERROR(CheckDeadline());
    if (!objects_.Verify(reference.object.hash).ok() || reference.kind == ObjectKind::kPack) {
      return std::vector<Reference>();
    }
    ZENITH_ASSIGN_OR_RETURN(std::vector<Reference> children, LoadReferences(reference));
    return remove_verified_packs(std::move(children));
  };
  return walker_.Walk(remove_verified_packs(std::exchange(references_, {})), visit);
}

void MarkDecayedObjects(Repository& repository, const Manifest& next) {
  const auto head = repository.GetHead();
  if (head == nullptr || next.revision <= head->manifest.revision) return;
  DecayDetector detector(
      &repository.objects(), head->manifest,
      {.timeout = replica_tuning::kDecayDetectionTimeout,
       .thread_count = replica_tuning::kDecayDetectionThreadCount,
       .load_references = std::bind_front(&Repository::LoadReferences, &repository)});
  detector.AddRevisions(next).IgnoreError();
  detector.VerifyObjects().IgnoreError();
}

}  // namespace zenith
