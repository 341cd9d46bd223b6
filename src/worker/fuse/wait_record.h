#pragma once

#include <absl/container/flat_hash_map.h>

#include "worker/fuse/slow_job_log.h"

namespace zenith {

// The exact times for which one job's requests have waited. Time in which several wait counts once,
// for the one that ends it. Not thread-safe.
class WaitRecord {
 public:
  explicit WaitRecord(MonotonicTime start_time) : start_time_(start_time) {}

  void BeginWait(uint64_t request_id, SlowJobLog::Cause cause, std::string path, MonotonicTime now);
  // Ignores an unknown request. `cause`, if set, replaces that of BeginWait.
  void EndWait(uint64_t request_id, std::optional<SlowJobLog::Cause> cause, MonotonicTime now);
  // Ends all waits, and returns indented lines of text.
  std::string Finish(MonotonicTime now);

 private:
  const MonotonicTime start_time_;
  const TransferTotals first_transfers_ = TransferTotals::Read();
  absl::flat_hash_map<uint64_t, std::pair<SlowJobLog::Cause, std::string>> active_waits_;
  MonotonicTime counted_time_;  // The waiting up to here has been counted.
  uint64_t request_count_ = 0;
  Duration first_minute_time_{0};
  SlowJobLog::TimesByCause times_by_cause_ = {};
  absl::flat_hash_map<std::string, Duration> times_by_path_;
};

}  // namespace zenith
