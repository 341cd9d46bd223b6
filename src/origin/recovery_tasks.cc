#include "origin/recovery_tasks.h"

namespace zenith {

using enum replication::RunTask::Type;

Status RecoveryTasks::RunOperation(replication::RunTask& task) {
  ObjectStore& objects = repository_.objects();
  switch (task.type) {
    case kSyncToResponses:
      synchronizer_.SyncToResponses(task.query);
      return OkStatus();
    case kMarkCaughtUp:
      repository_.MarkCaughtUp();
      return OkStatus();
    case kCompleteHead:
      return task.source_urls.empty() ? OkStatus() : synchronizer_.CompleteHead(task.source_urls);
    case kReplaceHead:
      return synchronizer_.ReplaceHead(task.manifest, task.source_urls);
    case kResetHead:
      return synchronizer_.ResetTo(task.manifest, task.source_urls);
    case kDetectLoss: {
      ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(task.manifest));
      return loss_detector_.DetectLoss(manifest, task.missing_objects)
                 ? OkStatus()
                 : NotFoundError("no object is lost");
    }
    case kForgetAbsentObjects:
      // The complete set is empty now, so the next commit checks the presence of every object.
      for (const Hash& hash : objects.ListCorruptObjects()) {
        if (absl::IsNotFound(objects.GetObjectInfo(hash).status()))
          objects.ClearCorruptionMark(hash);
      }
      return OkStatus();
    default:
      return InternalError("task {} is not one of an origin", static_cast<int>(task.type));
  }
}

replication::TaskFinished RecoveryTasks::RunTask(replication::RunTask task) {
  ObjectStore& objects = repository_.objects();
  std::optional<ObjectRepairer> witnesses;
  if (task.loss_witness_urls) {
    witnesses.emplace(
        &repository_, &http_, [&] { return *task.loss_witness_urls; },
        /*is_origin=*/[] { return true; }, stop_token_);
    synchronizer_.SetFallbackLoader(
        [&](const ObjectRef& object) { return LoadOrProveLoss(objects, *witnesses, object); });
  }
  replication::TaskFinished finished{.result = RunOperation(task), .query = std::move(task.query)};
  if (witnesses) synchronizer_.SetFallbackLoader(nullptr);
  const std::optional<Hash> missing_object = synchronizer_.GetMissingObject();
  if (task.type == kCompleteHead && !finished.result.ok() && missing_object) {
    finished.missing_object_error = objects.Verify(*missing_object, Duration(0));
  }
  return finished;
}

}  // namespace zenith
