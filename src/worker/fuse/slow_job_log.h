#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/recent_map.h"
#include "grid/reports.h"
#include "worker/prefetch/job_identity.h"

namespace zenith {

// Totals of the whole mount.
struct TransferTotals {
  static TransferTotals Read();
  // Returns a clause on what the mount has transferred since these totals were read.
  std::string DescribeIncrease() const;

  double fetched_bytes = 0;
  double prefetched_bytes = 0;
  double proxy_miss_count = 0;
  double failure_count = 0;
};

// Describes each job that has waited long for the mount in one line. It works from periodic samples
// of the waiting requests, so a request costs it nothing. Not thread-safe.
class SlowJobLog {
 public:
  // A job gets its line once it has waited for kMinWaitTime and then not at all for kIdleTime, or
  // once it has waited for kMaxWaitTime.
  static constexpr std::chrono::seconds kMinWaitTime{2};
  static constexpr std::chrono::seconds kIdleTime{3};
  static constexpr std::chrono::seconds kMaxWaitTime{60};
  static constexpr size_t kMaxJobCount = 1024;

  enum class Cause { kContent, kCatalog, kRevision, kOutage, kUserLimit };
  static constexpr std::array kCauseNames = {"file content", "catalogs", "a revision or tag",
                                             "the end of an outage", "its user's other requests"};
  using TimesByCause = std::array<Duration, kCauseNames.size()>;

  struct Wait {
    JobId job = 0;
    uint32_t thread_id = 0;
    uint32_t user_id = 0;
    Cause cause = Cause::kContent;
    Duration age{0};
    std::string path;
    std::string scheduler_job_id;  // Empty if unknown.
  };

  // Each of `waits` stands for the `interval` before `now`, and a job counts only its oldest one.
  // Returns the lines that are due.
  std::vector<std::string> AddSample(std::span<const Wait> waits, Duration interval,
                                     MonotonicTime now);
  // True if no job is tracked. Otherwise keep calling AddSample, which logs the jobs that stop
  // waiting.
  bool IsEmpty() const { return jobs_.empty(); }

  // Returns the starts since the previous call. A job's start is its first period of waiting, which
  // ends like that of its line.
  JobCounts TakeStarts(bool includes_waiting_jobs);

 private:
  struct Job {
    TransferTotals first_transfers;
    Wait longest_wait;
    TimesByCause times_by_cause = {};
    Duration wait_time{0};
    MonotonicTime last_wait_time;
    bool is_logged = false;
  };

  static std::string DescribeJob(const Job& job);
  void CountStart(JobId id, const Job& job);

  absl::flat_hash_map<JobId, Job> jobs_;
  RecentSet<JobId> started_jobs_{kMaxJobCount};
  JobCounts starts_;
};

}  // namespace zenith
