// Sends a mount's WorkerReports, if a proxy with --site asks for them.
#pragma once

#include "fetch/fetcher.h"
#include "worker/vfs/mount_context.h"

namespace zenith {

// What no proxy has accepted goes into the next report, or to the cache's next mount. Thread-safe.
// Stop the client before destroying it.
class WorkerReporter {
 public:
  // `describe_mount` sets `job_revision` and `problem`, and must not block.
  WorkerReporter(MountContext* context, std::function<void(WorkerReport&)> describe_mount);

  // Returns the time between reports, or nullopt if none are sent.
  std::optional<Duration> GetInterval() const;

  // Call about once a second. Never blocks.
  void SendReportIfDue();
  // Sends all that is left, and waits briefly for the answer. Without one, it saves the uses.
  void SendFinalReport();

 private:
  void SendReport();
  // Returns false if a report is still active after `timeout`.
  bool WaitForAnswers(Duration timeout);
  void LoadUnsentUses();
  void FinishReport(const WorkerReport& report, bool is_accepted);

  MountContext& context_;
  Fetcher* const fetcher_;
  const std::function<void(WorkerReport&)> describe_mount_;
  const uint64_t worker_id_;

  Mutex mutex_;
  std::condition_variable report_finished_;
  int active_report_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_final_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<MonotonicTime> due_time_ ABSL_GUARDED_BY(mutex_);
  JobCounts taken_totals_ ABSL_GUARDED_BY(mutex_);  // Of the client's error counts.
  JobCounts unsent_counts_ ABSL_GUARDED_BY(mutex_);
  // Those of the reports that await their answers.
  UsageTable active_uses_ ABSL_GUARDED_BY(mutex_){kMaxUsesPerReport};
  ThreadPool disk_thread_{"unsent-uses", /*max_threads=*/1};
};

}  // namespace zenith
