#include "origin/loss_detector.h"

#include "base/logging.h"
#include "replica/tuning.h"

namespace zenith {

StatusOr<std::string> LoadOrProveLoss(ObjectStore& objects, ObjectRepairer& repairer,
                                      const ObjectRef& object) {
  const Status verification = objects.Verify(object.hash, Duration(0));
  if (verification.ok()) return objects.Get(object);
  if (!IsAbsentOrCorrupt(verification)) return verification;
  StatusOr<std::string> bytes = repairer.Fetch(object.hash);
  if (bytes.ok()) return bytes;
  const Status& repair = bytes.status();
  if (!absl::IsNotFound(repair)) {
    return UnavailableError("a replica may still have object {}: {}", object.hash, repair);
  }
  objects.MarkCorrupt(object.hash, repair);
  objects.SetIrreparable(object.hash, true);
  return repair;
}

std::vector<Hash> LossDetector::ListLostObjects(std::span<const Hash> missing_objects,
                                                uint64_t head_revision) {
  ObjectStore& objects = repository_.objects();
  absl::erase_if(examined_objects_, [&](const auto& entry) {
    return entry.second != head_revision && !objects.IsCorrupt(entry.first);
  });
  // A replica behind a mirror reports no object, because it never receives the manifest.
  std::vector<Hash> hashes = objects.ListCorruptObjects();
  hashes.insert(hashes.end(), missing_objects.begin(), missing_objects.end());
  std::erase_if(hashes, [&](const Hash& hash) {
    if (examined_objects_.contains(hash) || !IsAbsentOrCorrupt(objects.Verify(hash, Duration(0))))
      return true;
    // A replica may miss an object that was purged or collected here, so only a mark shows a need.
    if (!objects.IsCorrupt(hash)) return repairer_.Fetch(hash).ok();
    const Status repair = repairer_.RepairMarked(hash);
    return repair.ok() || absl::IsAborted(repair);
  });
  return hashes;
}

Status LossDetector::VisitObjects(const Manifest& manifest, ObjectWalker& walker) {
  ObjectStore& objects = repository_.objects();
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    if (stop_token_.stop_requested()) return CancelledError("the origin is stopping");
    if (reference.kind == ObjectKind::kPack) return std::vector<Reference>();
    StatusOr<std::string> bytes = objects.Get(reference.object);
    if (IsAbsentOrCorrupt(bytes.status())) {
      if (!repairer_.Repair(reference.object.hash).ok()) return std::vector<Reference>();
      bytes = objects.Get(reference.object);
    }
    ZENITH_RETURN_IF_ERROR(bytes.status());
    return ListReferences(reference.kind, *bytes);
  };
  return walker.Walk(ListReferences(manifest), visit);
}

bool LossDetector::DetectLoss(const Manifest& replicated_manifest,
                              std::span<const Hash> missing_objects) {
  const auto head = repository_.GetHead();
  std::vector<Hash> hashes = ListLostObjects(missing_objects, head->manifest.revision);
  if (hashes.empty()) return false;
  ObjectWalker walker(replica_tuning::kScrubThreadCount);
  const auto discard_objects = [&](bool is_visited) {
    std::erase_if(hashes, [&](const Hash& hash) {
      if (walker.HasVisited(hash) != is_visited) return false;
      examined_objects_[hash] = head->manifest.revision;
      return true;
    });
  };
  if (!VisitObjects(replicated_manifest, walker).ok()) return false;
  discard_objects(/*is_visited=*/true);
  // A replica may be working on an old manifest whose objects have been collected since.
  if (!VisitObjects(head->manifest, walker).ok()) return false;
  discard_objects(/*is_visited=*/false);
  if (hashes.empty()) return false;
  LogError("the replicas need object {}, and no node has an intact copy", hashes.front());
  return repository_.complete_set().RetainOnly([](const Reference&) { return false; }).ok();
}

}  // namespace zenith
