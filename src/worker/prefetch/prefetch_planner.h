// Plans prefetching for every job of a mount. docs/prefetch.md gives the overview.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <random>

#include "worker/prefetch/job_identity.h"
#include "worker/prefetch/job_planner.h"

namespace zenith {

// Assigns each access to a job, and reports a job's trace when it pauses. Thread-safe.
class PrefetchPlanner final : public AccessObserver {
 public:
  // Before destruction, stop the fetcher and wait until the tasks of `context` have ended. If
  // `recorder` is set, it observes every access, and none is hidden.
  PrefetchPlanner(const PrefetchContext& context, bool should_report, AccessObserver* recorder);

  // Starts to fetch the root page of the trace index, so that the first job need not wait for it.
  void LoadIndex() {
    source_.index().FetchPage("", [] {});
  }

  void ObserveAccess(const Access& access) override;
  bool NeedsExactPages(const Access& read) override;
  bool AllowsKernelReadAhead() const override {
    return recorder_ == nullptr || recorder_->AllowsKernelReadAhead();
  }

  // Sends the traces that are not reported yet, and waits up to a second for the responses.
  void FlushReports();

 private:
  struct Requester {
    JobId job = 0;
    MountedTree tree;           // Of its last lookup or listing, since a read does not tell.
    MonotonicTime expiry_time;  // A thread can move to another job, and its ID can be reused.
    bool is_transaction = false;
  };

  Requester IdentifyRequester(const Access& access);
  std::shared_ptr<JobPlanner> GetJob(const Access& access);
  void ScheduleMaintenance();
  // Reports the jobs that have paused, and forgets those that have ended.
  void MaintainJobs(bool is_final);
  void SendReport(const TraceReport& report);

  const PrefetchContext context_;
  const bool should_report_;
  AccessObserver* const recorder_;
  TraceSource source_{context_};
  Mutex maintenance_mutex_;  // Held during MaintainJobs.

  Mutex mutex_;
  std::mt19937_64 random_ ABSL_GUARDED_BY(mutex_){std::random_device()()};
  RecentMap<uint32_t, Requester> threads_ ABSL_GUARDED_BY(mutex_){4096};
  RecentMap<JobId, MountedTree> trees_by_job_ ABSL_GUARDED_BY(mutex_){4096};
  // By a hash of the job and its revision.
  absl::flat_hash_map<JobId, std::shared_ptr<JobPlanner>> jobs_ ABSL_GUARDED_BY(mutex_);
  bool is_maintenance_scheduled_ ABSL_GUARDED_BY(mutex_) = false;
  size_t unanswered_report_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::condition_variable report_answered_;
};

}  // namespace zenith
