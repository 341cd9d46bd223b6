#include "origin/upload_copier.h"

#include <algorithm>

#include "base/logging.h"
#include "origin/tuning.h"
#include "replication/copy_request.h"
#include "replication/epoch.h"

namespace zenith {

using namespace origin_tuning;

namespace {

constexpr uint64_t kMinBatchBytesPerSecond = kMiB;

}  // namespace

void UploadCopier::AddObject(const ObjectRef& object) {
  const MutexLock lock(mutex_);
  if (targets_.replica_urls.empty() || is_stopped_ || !hashes_.insert(object.hash).second) return;
  objects_.push_back(object);
  byte_count_ += object.size;
  changed_.notify_all();
  if (byte_count_ < kMinCopiedPublishBytes || !replicas_.empty()) return;
  replicas_.resize(targets_.replica_urls.size());
  for (size_t index = 0; index < replicas_.size(); ++index) {
    threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { CopyToReplica(index, stop_token); });
  }
}

bool UploadCopier::WaitUntilCopied(MonotonicTime deadline) {
  MutexLock lock(mutex_);
  return changed_.wait_until(lock, deadline, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    size_t finished_count = 0;
    size_t working_count = 0;
    for (const Progress& replica : replicas_) {
      finished_count += replica.copied_count == objects_.size() ? 1 : 0;
      working_count += replica.has_failed ? 0 : 1;
    }
    const size_t quorum = GetConfirmationQuorum(replicas_.size());
    return is_stopped_ || finished_count >= quorum || working_count < quorum;
  });
}

void UploadCopier::Stop() {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  objects_ = std::vector<ObjectRef>();
  hashes_ = absl::flat_hash_set<Hash>();
  std::vector<std::jthread> threads = std::exchange(threads_, {});
  changed_.notify_all();
  lock.unlock();
  for (std::jthread& thread : threads) thread.request_stop();
}

StatusOr<bool> UploadCopier::RequestCopy(const std::string& url, std::span<const ObjectRef> objects,
                                         const std::stop_token& stop_token) {
  HttpClientRequest request;
  request.method = "POST";
  request.url = url + std::string(kCopyUrlPath);
  ZENITH_ASSIGN_OR_RETURN(request.body, targets_.sign_request(EncodeCopyRequest(objects)));
  request.max_response_bytes = 64 * kKiB;
  request.total_timeout = kCopyRequestTimeout;
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response,
                          targets_.http->Send(std::move(request), stop_token));
  ZENITH_RETURN_IF_ERROR(response.ToStatus());
  return response.status != kCopyPendingStatusCode;
}

void UploadCopier::CopyToReplica(size_t index, const std::stop_token& stop_token) {
  const std::string& url = targets_.replica_urls[index];
  std::vector<ObjectRef> batch;
  MonotonicTime batch_deadline;
  Duration retry_delay = kFirstCopyRetryDelay;
  while (!stop_token.stop_requested()) {
    MutexLock lock(mutex_);
    const size_t first = replicas_[index].copied_count;
    if (!changed_.wait(lock, stop_token, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
          return first < objects_.size();
        })) {
      return;
    }
    // The replica recognizes a running copy by its objects.
    if (batch.empty()) {
      uint64_t byte_count = 0;
      while (first + batch.size() < objects_.size() && batch.size() < kMaxCopyObjectCount &&
             byte_count < kCopyBatchBytes) {
        byte_count += batch.emplace_back(objects_[first + batch.size()]).size;
      }
      batch_deadline = GetMonotonicTime() + targets_.min_batch_timeout +
                       std::chrono::seconds(byte_count / kMinBatchBytesPerSecond);
    }
    lock.unlock();
    StatusOr<bool> is_finished = RequestCopy(url, batch, stop_token);
    if (!is_finished.value_or(true) && GetMonotonicTime() > batch_deadline)
      is_finished = DeadlineExceededError("its copy of {} objects is too slow", batch.size());
    lock.lock();
    Progress& progress = replicas_[index];
    if (is_finished.value_or(false)) progress.copied_count += std::exchange(batch, {}).size();
    // A replica of 0.4.0 fails every request, and one that has lost its upstream reports each
    // attempt as running until it fails.
    const bool has_failed = !is_finished.ok() || (progress.has_failed && !*is_finished);
    const bool is_first_failure = !std::exchange(progress.has_failed, has_failed) && has_failed;
    changed_.notify_all();
    lock.unlock();
    if (is_first_failure && !stop_token.stop_requested()) {
      LogInfo("replica {} does not copy a publish before its commit: {}", url,
              is_finished.status());
    }
    if (!is_finished.ok()) SleepUnlessStopped(retry_delay, stop_token);
    retry_delay = has_failed ? std::min(2 * retry_delay, kMaxCopyRetryDelay) : kFirstCopyRetryDelay;
  }
}

}  // namespace zenith
