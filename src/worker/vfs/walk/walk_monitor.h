#pragma once

#include <stop_token>

#include "worker/fuse/request_journal.h"
#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {

// Finds the threads that are in no path walk by sampling their scheduler states, and reports them
// to a WalkTracker. Thread-safe.
class WalkMonitor {
 public:
  WalkMonitor(WalkTracker* tracker, PendingRequestLister list_pending_requests,
              bool allows_other_users)
      : tracker_(*tracker),
        list_pending_requests_(std::move(list_pending_requests)),
        allows_other_users_(allows_other_users) {}

  // Samples the threads whenever the tracker is active, until a stop is requested. One at a time.
  void Run(const std::stop_token& stop_token);

  // Samples each thread whose walk was restarted, and returns one that may still be in that walk.
  std::optional<ThreadId> FindRestartedThread();

 private:
  void SampleThreads(std::vector<ThreadSample> samples);
  ThreadSample::Sleep ClassifySleep(const ThreadSample& sample) const;
  bool MayUseMount(ThreadId thread_id) const;

  WalkTracker& tracker_;
  const PendingRequestLister list_pending_requests_;
  const bool allows_other_users_;
};

}  // namespace zenith
