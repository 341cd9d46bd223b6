#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <tuple>
#include <vector>

#include "base/mutex.h"
#include "worker/fuse/request.h"

namespace zenith {

// Collects requests, and tells from them when the kernel's queue has been read past an instant,
// even if that queue is never empty. Thread-safe.
//
// The queue is in order, and at any instant a thread has at most one unanswered synchronous
// request, and the mount at most `max_background_count` asynchronous ones. So if more than that
// are received after the instant, one of them was queued after it.
class RequestRecorder {
 public:
  explicit RequestRecorder(size_t max_background_count)
      : max_background_count_(max_background_count) {}

  // After MarkInstant, `header` must be unanswered, and be added only once.
  void AddRequest(const fuse_in_header& header);
  void MarkInstant();
  // True once a request that was queued after MarkInstant is known to have been added.
  bool HasPassedInstant() const { return has_passed_instant_; }
  // Returns the oldest request of each sender, opcode and node.
  std::vector<fuse_in_header> ListRequests() const;

 private:
  const size_t max_background_count_;
  std::atomic<bool> has_passed_instant_ = false;
  mutable Mutex mutex_;
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, uint64_t>, fuse_in_header> headers_
      ABSL_GUARDED_BY(mutex_);
  bool has_instant_ ABSL_GUARDED_BY(mutex_) = false;
  // Since the instant: the senders, and the requests beyond the first of each.
  absl::flat_hash_set<uint32_t> synchronous_sender_ids_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<uint32_t> other_sender_ids_ ABSL_GUARDED_BY(mutex_);
  size_t other_repetition_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
