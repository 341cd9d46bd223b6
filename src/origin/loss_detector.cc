#include "origin/loss_detector.h"

#include "base/logging.h"

namespace zenith {

LossDetector::LossDetector(Repository* repository, Scrubber* scrubber)
    : repository_(*repository),
      scrubber_(*scrubber),
      path_(repository->state_directory() + "/confirmed") {
  const std::string text = ReadFile(repository_.file_system(), path_, kKiB).value_or("");
  confirmed_revision_ = ParseUint64(text).value_or(0);
}

void LossDetector::RecordConfirmedRevision(uint64_t revision) {
  if (revision <= confirmed_revision_) return;
  confirmed_revision_ = revision;
  WriteFileDurably(repository_.file_system(), path_, std::to_string(revision)).IgnoreError();
}

bool LossDetector::IsLost(const Hash& hash) {
  const uint64_t head_revision = repository_.GetHead()->manifest.revision;
  if (unneeded_objects_.Find(hash) == head_revision) return false;
  const auto file = repository_.objects().OpenObject(hash);
  if (file.ok() ? VerifyObjectFile(**file, hash).ok() : !absl::IsNotFound(file.status())) {
    return false;
  }
  // The replica may be working on an old manifest whose objects have been collected since.
  if (scrubber_.HasIrreparableCorruption(hash)) return true;
  unneeded_objects_.Insert(hash, head_revision, 1);
  return false;
}

bool LossDetector::DetectLoss(std::span<const Hash> missing_objects) {
  for (const Hash& hash : missing_objects) {
    if (!IsLost(hash)) continue;
    LogError("the replicas need object {}, and no node has an intact copy", hash);
    if (!repository_.complete_set().RetainOnly([](const Reference&) { return false; }).ok()) break;
    // Deduplication would otherwise use the corrupt file again.
    repository_.objects().Remove(hash).IgnoreError();
    return true;
  }
  return false;
}

}  // namespace zenith
