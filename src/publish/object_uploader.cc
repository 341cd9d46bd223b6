#include "publish/object_uploader.h"

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "publish/tuning.h"

namespace zenith {

using namespace publish_tuning;

ObjectUploader::ObjectUploader(OriginClient& origin, bool is_dry_run, PublishStats& stats)
    : origin_(origin),
      is_dry_run_(is_dry_run),
      stats_(stats),
      limiter_(kUploadConnectionCount),
      pool_("upload", kUploadConnectionCount, kMaxQueuedUploadCount) {}

void ObjectUploader::AddObject(UploadObject::Kind kind, const ObjectRef& ref, std::string bytes) {
  MutexLock lock(mutex_);
  batch_bytes_ += bytes.size();
  batch_.push_back({kind, ref, std::move(bytes)});
  if (batch_bytes_ < kUploadBatchBytes && batch_.size() < kMaxUploadBatchObjectCount) return;
  auto objects = std::make_shared<std::vector<OwnedObject>>(std::exchange(batch_, {}));
  batch_bytes_ = 0;
  lock.unlock();
  pool_.Submit([this, objects] { first_error_.Update(UploadBatch(*objects)); });
}

StatusOr<std::vector<UploadObject>> ObjectUploader::Finish() {
  pool_.WaitUntilIdle();
  ZENITH_RETURN_IF_ERROR(GetStatus());
  const MutexLock lock(mutex_);
  return SelectMissingObjects(batch_);
}

StatusOr<std::vector<UploadObject>> ObjectUploader::SelectMissingObjects(
    const std::vector<OwnedObject>& objects) {
  std::vector<UploadObject> selected;
  if (objects.empty()) return selected;
  std::vector<ObjectRef> refs;
  for (const OwnedObject& object : objects) refs.push_back(object.ref);
  ZENITH_ASSIGN_OR_RETURN(refs, origin_.FindMissingObjects(refs));
  absl::flat_hash_set<ObjectRef> missing(refs.begin(), refs.end());
  for (const OwnedObject& object : objects) {
    if (missing.erase(object.ref) == 0) continue;
    ++stats_.uploaded_object_count;
    (object.kind == UploadObject::Kind::kPack ? stats_.uploaded_pack_bytes
                                              : stats_.uploaded_metadata_bytes) += object.ref.size;
    if (!is_dry_run_) selected.push_back({object.kind, object.ref, object.bytes});
  }
  return selected;
}

Status ObjectUploader::UploadBatch(const std::vector<OwnedObject>& objects) {
  ZENITH_RETURN_IF_ERROR(GetStatus());
  ZENITH_ASSIGN_OR_RETURN(const auto selected, SelectMissingObjects(objects));
  if (selected.empty()) return OkStatus();
  limiter_.BeginUpload();
  const MonotonicTime start_time = GetMonotonicTime();
  Status status = origin_.Upload(selected);
  limiter_.FinishUpload(GetMonotonicTime() - start_time);
  return status;
}

}  // namespace zenith
