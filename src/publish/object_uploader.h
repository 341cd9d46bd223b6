#pragma once

#include <string>
#include <vector>

#include "base/first_error.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "publish/origin_client.h"
#include "publish/publish_stats.h"
#include "publish/upload_limiter.h"

namespace zenith {

// Sends the objects that the origin lacks, in batches, on several connections. It holds about
// 100 MiB at most, and blocks its callers beyond that. Thread-safe. The arguments must outlive it.
class ObjectUploader {
 public:
  // With `is_dry_run`, it only counts the objects.
  ObjectUploader(OriginClient& origin, bool is_dry_run, PublishStats& stats);

  // Queues an object. A failure appears in GetStatus and Finish.
  void AddObject(UploadObject::Kind kind, const ObjectRef& ref, std::string bytes);
  // Returns the first error of an upload so far.
  Status GetStatus() const { return first_error_.GetStatus(); }

  // Waits for the uploads. Returns the last, partial batch for the commit to carry, which is valid
  // as long as the uploader. Call it once, after every AddObject has returned.
  StatusOr<std::vector<UploadObject>> Finish();

 private:
  struct OwnedObject {
    UploadObject::Kind kind;
    ObjectRef ref;
    std::string bytes;
  };

  // Counts the objects that the origin lacks, and returns those to send.
  StatusOr<std::vector<UploadObject>> SelectMissingObjects(const std::vector<OwnedObject>& objects);
  Status UploadBatch(const std::vector<OwnedObject>& objects);

  OriginClient& origin_;
  const bool is_dry_run_;
  PublishStats& stats_;

  Mutex mutex_;
  std::vector<OwnedObject> batch_ ABSL_GUARDED_BY(mutex_);
  uint64_t batch_bytes_ ABSL_GUARDED_BY(mutex_) = 0;

  FirstError first_error_;
  UploadLimiter limiter_;
  ThreadPool pool_;
};

}  // namespace zenith
