#include "origin/decay_detector.h"

#include <algorithm>

#include "origin/tuning.h"
#include "replica/decay_detector.h"

namespace zenith {
namespace {

using Type = Operation::Type;

Status AddOperation(DecayDetector& detector, const Manifest& head, const Operation& operation,
                    bool edits_tree) {
  if (operation.AddsContent()) {
    if (operation.type != Type::kMerge) {
      detector.AddReference({ObjectKind::kCatalog, operation.root_catalog});
      return OkStatus();
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr tree,
                            detector.reader().LoadRoot(operation.root_catalog));
    return detector.AddDifference(detector.FindEntry(head, head.revision, operation.path), tree);
  }
  const uint64_t revision = operation.revision.value_or(head.revision);
  if (operation.type == Type::kCopy) {
    return detector.AddDifference(detector.FindEntry(head, head.revision, operation.path),
                                  detector.FindEntry(head, revision, operation.source_path));
  }
  // A tag that accompanies an edit is not refused for the rest of the tree.
  if (operation.type != Type::kSetTag || (edits_tree && !operation.revision)) return OkStatus();
  return detector.AddTag(operation.tag, detector.FindEntry(head, revision, {}));
}

}  // namespace

void MarkDecayedObjects(ObjectStore& objects, const Manifest& head, const ChangeSet& change_set) {
  const bool edits_tree = std::ranges::any_of(change_set.operations, &Operation::EditsTree);
  DecayDetector detector(&objects, head,
                         {.timeout = origin_tuning::kDecayDetectionTimeout,
                          .thread_count = origin_tuning::kDecayDetectionThreadCount});
  for (const Operation& operation : change_set.operations) {
    AddOperation(detector, head, operation, edits_tree).IgnoreError();
  }
  detector.VerifyObjects().IgnoreError();
}

}  // namespace zenith
