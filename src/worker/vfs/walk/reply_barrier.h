#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "base/mutex.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/request_journal.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/inode/node_storage.h"

namespace zenith {

// Returns a thread for which a switch has to wait, or nullopt.
using BlockingThreadFinder = absl::FunctionRef<std::optional<ThreadId>()>;
// Polls its argument until that returns nullopt. An error ends the switch.
using ThreadWaiter = absl::FunctionRef<Status(BlockingThreadFinder)>;

// Does the job of InvalidationBatch::AddBarrier on a kernel that ignores it, by observing the
// threads that have sent requests. Does nothing on other kernels. Thread-safe.
class ReplyBarrier {
 public:
  explicit ReplyBarrier(PendingRequestLister list_pending_requests,
                        const std::string& kernel_release = GetKernelRelease());

  // Call for every request before answering it. Idempotent.
  void ObserveRequest(const Request& request);

  // Returns once the kernel has stored the replies to all earlier lookups and listings in
  // `directory_ids`.
  Status WaitForReplies(std::span<const NodeId> directory_ids, ThreadWaiter wait);

 private:
  // `header` must have been answered.
  Status WaitUntilStored(const fuse_in_header& header, ThreadWaiter wait);

  const bool is_enabled_;
  const PendingRequestLister list_pending_requests_;
  Mutex mutex_;
  absl::flat_hash_map<ThreadId, fuse_in_header> last_requests_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
