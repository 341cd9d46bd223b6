// The jobs whose waits a mount records for `zenith run --report`.
#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "base/status.h"
#include "worker/fuse/wait_record.h"

namespace zenith {

// A watch covers the descendants of the process that began it, as far as they run as its user or
// it is root's. Thread-safe. No method waits for more than /proc.
class JobWatches {
 public:
  // Returns the ID of the new watch.
  StatusOr<uint64_t> BeginWatch(uint32_t process_id, uint32_t user_id);
  // Returns the text of its WaitRecord.
  StatusOr<std::string> EndWatch(uint64_t watch_id, uint32_t user_id);
  // Call regularly. Drops the watches of processes that were killed.
  void RemoveAbandonedWatches();

  // Returns the ID of the watch that covers the sender of a request, or 0. Free without watches.
  uint64_t FindWatch(const fuse_in_header& header);
  // See WaitRecord. These ignore a watch that has ended.
  void BeginWait(uint64_t watch_id, uint64_t request_id, SlowJobLog::Cause cause, std::string path);
  void EndWait(uint64_t watch_id, uint64_t request_id, std::optional<SlowJobLog::Cause> cause);

 private:
  struct Watch {
    uint32_t process_id = 0;
    uint32_t user_id = 0;
    WaitRecord record{GetMonotonicTime()};
  };

  std::atomic<bool> has_watches_ = false;
  Mutex mutex_;
  std::map<uint64_t, Watch> watches_ ABSL_GUARDED_BY(mutex_);
  // Starts at the monotonic time, so that the IDs of an earlier daemon are not found.
  uint64_t next_watch_id_ ABSL_GUARDED_BY(mutex_) = GetMonotonicTime().time_since_epoch().count();
  RecentMap<uint32_t, uint64_t> watch_ids_by_thread_ ABSL_GUARDED_BY(mutex_){4096};
};

}  // namespace zenith
