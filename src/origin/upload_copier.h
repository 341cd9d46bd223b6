// Has the replicas copy the objects of one publish while its upload continues.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "format/object_ref.h"
#include "http/client.h"

namespace zenith {

// What the copiers of all publishes share.
struct CopyTargets {
  std::vector<std::string> replica_urls;
  HttpClient* http = nullptr;
  std::function<StatusOr<std::string>(std::string_view payload)> sign_request;
  // A replica whose disk hangs reports its copy as running for good. It counts as failed after this
  // time, plus a second per MiB.
  Duration min_batch_timeout = std::chrono::seconds(30);
};

// Replicas sync one manifest at a time. So a large publish is committed only once a quorum has its
// objects, and until then delays no other. Nothing here is needed for a confirmation to be right.
// Starts one thread per replica, but only for a large publish. Thread-safe.
class UploadCopier {
 public:
  explicit UploadCopier(const CopyTargets* targets) : targets_(*targets) {}
  ~UploadCopier() { Stop(); }

  // The origin serves `object`, and the replicas may lack it.
  void AddObject(const ObjectRef& object);

  // Returns true once ceil(R/2) replicas have every object, or too many fail for that to happen,
  // and false if neither is known by `deadline`.
  bool WaitUntilCopied(MonotonicTime deadline);

  // Leaves the remaining objects to the replicas' syncs, and frees the memory.
  void Stop();

 private:
  struct Progress {
    size_t copied_count = 0;  // Of `objects_`.
    bool has_failed = false;  // Its last request.
  };

  void CopyToReplica(size_t index, const std::stop_token& stop_token);
  // Returns false if the replica is still copying.
  StatusOr<bool> RequestCopy(const std::string& url, std::span<const ObjectRef> objects,
                             const std::stop_token& stop_token);

  const CopyTargets& targets_;

  Mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<ObjectRef> objects_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Hash> hashes_ ABSL_GUARDED_BY(mutex_);
  uint64_t byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Progress> replicas_ ABSL_GUARDED_BY(mutex_);  // Empty while the publish is small.
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
