// What a mount records about its jobs for people: the log, `zenith run --report` and site reports.
#pragma once

#include "base/mutex.h"
#include "base/recent_map.h"
#include "grid/reports.h"
#include "worker/fuse/job_watches.h"
#include "worker/fuse/slow_job_log.h"

namespace zenith {

// Returns the ID of the batch job whose cgroup `cgroups`, the text of /proc/PID/cgroup, names.
std::string FindJobIdInCgroups(std::string_view cgroups);

// Thread-safe. No method waits for more than /proc.
class JobLedger {
 public:
  // Says that the scheduler's ID of the job of `thread_id` is `job_id`. It applies to the threads
  // of that user in the same cgroup and session.
  void RecordSchedulerJobId(uint32_t thread_id, uint32_t user_id, std::string_view job_id);

  // Completes `waits`, passes them to the SlowJobLog, and logs its lines.
  void AddSample(std::vector<SlowJobLog::Wait> waits, Duration interval);
  // True while AddSample must be called even without waits.
  bool NeedsSamples();
  // See SlowJobLog::TakeStarts.
  JobCounts TakeStarts(bool includes_waiting_jobs);

  void RecordUse(std::string_view usage_key, int64_t unix_seconds);
  UsageTable::UseMap TakeUses(size_t max_count);

  JobWatches& watches() { return watches_; }

 private:
  JobWatches watches_;
  Mutex job_mutex_;
  SlowJobLog slow_jobs_ ABSL_GUARDED_BY(job_mutex_);
  RecentMap<size_t, std::string> scheduler_job_ids_ ABSL_GUARDED_BY(job_mutex_){1024};
  Mutex usage_mutex_;
  UsageTable usage_ ABSL_GUARDED_BY(usage_mutex_){8192};
};

}  // namespace zenith
