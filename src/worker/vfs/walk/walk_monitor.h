#pragma once

#include <atomic>
#include <stop_token>

#include "worker/fuse/request_journal.h"
#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {

// Finds the threads that are in no path walk by sampling their scheduler states, and reports them
// to a WalkTracker. Thread-safe.
class WalkMonitor {
 public:
  WalkMonitor(WalkTracker* tracker, PendingRequestLister list_pending_requests)
      : tracker_(*tracker), list_pending_requests_(std::move(list_pending_requests)) {}

  // Samples the threads whenever the tracker is active, until a stop is requested. One at a time.
  void Run(const std::stop_token& stop_token);

  // Samples each thread whose walk was restarted, and returns true if there was none.
  bool SampleRestartedThreads();

 private:
  void SampleThreads(std::vector<ThreadSample> samples);

  WalkTracker& tracker_;
  const PendingRequestLister list_pending_requests_;
  std::atomic<uint64_t> last_unique_ = 0;  // Of the newest request that an earlier sample listed.
};

}  // namespace zenith
