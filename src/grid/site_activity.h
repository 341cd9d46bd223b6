// What one proxy knows about its site's workers of one repository.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "grid/reports.h"

namespace zenith {

// Workers report this many times less often than their proxy.
inline constexpr int kProxyReportsPerWorkerReport = 6;

// Does no I/O. Every `now` is a Unix time in seconds. Not thread-safe.
class SiteActivity {
 public:
  static constexpr size_t kMaxUsageKeys = 65'536;
  static constexpr size_t kMaxWorkerCount = 65'536;

  // `interval` is that of the proxy's reports.
  SiteActivity(Duration interval, int64_t usage_begin_unix_seconds);

  // A worker sends each report to one proxy, and a copy to the others.
  void AddWorkerReport(const WorkerReport& report, const std::string& address, bool is_copy,
                       int64_t now);
  void RecordManifestRequest(const std::string& address, int64_t now);
  void RecordUses(const UsageTable::UseMap& uses);

  // Returns a report with the fields that concern workers. Follow each call by one of FinishReport,
  // with the origin's answer if there is one.
  SiteReport BeginReport(int64_t now);
  void FinishReport(const SiteReport& report, std::optional<uint64_t> record_id);
  // True if the origin has answered, and the next report would bring it uses that it lacks.
  bool HasBacklog() const { return has_backlog_; }

  const UsageTable& usage() const { return usage_; }
  int64_t usage_begin_unix_seconds() const { return usage_begin_unix_seconds_; }
  uint64_t usage_change_count() const { return usage_change_count_; }

 private:
  struct Worker {
    int64_t report_unix_seconds = 0;
    uint64_t job_revision = 0;
    std::string problem;
  };
  struct Address {
    int64_t first_request_unix_seconds = 0;  // Since its last report.
    int64_t last_request_unix_seconds = 0;
  };

  const int64_t worker_timeout_seconds_;
  const int64_t usage_resolution_seconds_;
  const int64_t usage_begin_unix_seconds_;
  absl::flat_hash_map<uint64_t, Worker> workers_;
  absl::flat_hash_map<std::string, Address> addresses_;
  std::map<int64_t, JobCounts> counts_by_minute_;
  UsageTable usage_{kMaxUsageKeys};
  UsageTable unsent_usage_{kMaxUsageKeys};
  uint64_t usage_change_count_ = 0;
  uint64_t record_id_ = 0;
  bool has_backlog_ = false;
};

}  // namespace zenith
