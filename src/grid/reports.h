// What workers, proxies and the origin tell each other about sites. docs/grid.md specifies the
// requests. Nothing here is authenticated.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/byte_stream.h"
#include "base/clock.h"
#include "base/status.h"
#include "base/text.h"
#include "grid/usage_table.h"
#include "http/protocol.h"

namespace zenith {

// Paths below a repository's base URL. A WorkerReport goes to kWorkerReportUrlPath of a proxy.
inline constexpr std::string_view kSitesUrlPath = "/sites";  // POST a SiteReport, or GET the page.
inline constexpr std::string_view kSiteReportsUrlPath = "/site-reports";  // GET a GridState.
inline constexpr std::string_view kSiteUsageUrlPath = "/site-usage";      // Likewise, with uses.

inline constexpr size_t kMaxNameBytesInReport = 128;
inline constexpr size_t kMaxTextBytesInReport = 256;
inline constexpr size_t kMaxUsesPerReport = 1536;
inline constexpr size_t kMaxPushesPerReport = 32;
inline constexpr uint64_t kMaxReportBytes = kMiB;
inline constexpr size_t kMaxSiteCount = 4096;
inline constexpr size_t kMaxProxiesPerSite = 64;
inline constexpr size_t kMaxProxyCount = 8192;
inline constexpr size_t kMaxGridUsageKeys = 262'144;
inline constexpr uint64_t kMaxGridStateBytes = 320 * kMiB;
inline constexpr std::chrono::milliseconds kMinReportInterval{50};
inline constexpr std::chrono::milliseconds kMaxReportInterval = std::chrono::minutes(10);

// A name has from 1 to kMaxNameBytesInReport bytes of printable UTF-8.
Status ValidateSiteName(std::string_view name);

// The upper bounds of all buckets of JobCounts::start_counts but the last.
inline constexpr std::array kStartBucketSeconds = {0.5, 1.0, 2.0, 3.0, 5.0, 10.0, 20.0, 60.0};

struct JobCounts {
  void AddStart(Duration wait_time);
  uint64_t CountStarts() const;
  // Returns the bucket that holds the quantile `fraction` of the starts, unless there are none.
  std::optional<size_t> FindStartBucket(double fraction) const;

  JobCounts& operator+=(const JobCounts& other);
  friend bool operator==(const JobCounts&, const JobCounts&) = default;

  uint64_t io_error_count = 0;
  uint64_t failed_request_count = 0;
  // Jobs, by the time for which their start waited for the mount.
  std::array<uint64_t, kStartBucketSeconds.size() + 1> start_counts = {};
};

struct WorkerReport {
  friend bool operator==(const WorkerReport&, const WorkerReport&) = default;

  uint64_t worker_id = 0;  // Random.
  bool is_final = false;
  uint64_t job_revision = 0;
  std::string problem;
  JobCounts counts;  // These two cover the time since the previous report.
  UsageTable::UseMap uses;
};

// In ascending order of severity. Only a sum of several proxies can be kPartial.
enum class PushState : uint8_t { kComplete = 1, kFetching, kOverBudget, kFailed, kPartial };
inline constexpr auto kPushStateNames = std::to_array<std::string_view>(
    {"", "complete", "fetching", "over-budget", "failed", "partial"});

inline std::string_view GetPushStateName(PushState state) {
  return kPushStateNames.at(static_cast<size_t>(state));
}

struct PushReport {
  friend bool operator==(const PushReport&, const PushReport&) = default;

  std::string release;  // Without a leading slash.
  PushState state = PushState::kComplete;
  uint64_t cached_bytes = 0;
  uint64_t total_bytes = 0;
  // The trace bundle that was pushed. A report of 0.5.0 and an encoded GridState have none.
  std::optional<Hash> bundle;
};

// Each report of a proxy replaces its previous one.
struct ProxyStatus {
  friend bool operator==(const ProxyStatus&, const ProxyStatus&) = default;

  std::string name;
  std::string version;
  uint64_t interval_ms = 0;
  uint64_t revision = 0;
  std::string problem;
  // These count the workers that prefer this proxy.
  uint64_t worker_count = 0;
  uint64_t unhealthy_worker_count = 0;
  uint64_t min_job_revision = 0;
  std::string worker_problem;
  JobCounts counts;                        // Of the last hour.
  uint64_t unreporting_address_count = 0;  // These poll for manifests, but send no reports.
  std::vector<PushReport> pushes;          // The newest first.
};

struct SiteReport {
  friend bool operator==(const SiteReport&, const SiteReport&) = default;

  std::string site_name;
  ProxyStatus status;
  // The origin's last answer, or 0. If the answer changes, the proxy sends all its uses again.
  uint64_t record_id = 0;
  int64_t usage_begin_unix_seconds = 0;
  bool has_more_uses = false;
  UsageTable::UseMap uses;
};

struct ProxyRecord {
  friend bool operator==(const ProxyRecord&, const ProxyRecord&) = default;

  ProxyStatus status;
  int64_t report_unix_seconds = 0;
  uint64_t record_id = 0;  // Not encoded.
};

struct SiteRecord {
  friend bool operator==(const SiteRecord&, const SiteRecord&) = default;

  std::map<std::string, ProxyRecord> proxies;  // By name. Not empty.
  // The period whose uses have all arrived. Both are 0 until there is one.
  int64_t usage_begin_unix_seconds = 0;
  int64_t usage_end_unix_seconds = 0;
};

// All that the origin knows. Its times are by the origin's clock.
struct GridState {
  int64_t unix_seconds = 0;
  uint64_t revision = 0;
  // Proxies that may have reported to another origin have not all had time to report to this one.
  bool may_lack_sites = false;
  std::map<std::string, SiteRecord> sites;  // By name.
  UsageTable usage{kMaxGridUsageKeys};
};

// Times travel as ages at `now`, so that the clocks of the nodes need not agree. The encoders clamp
// numbers and truncate texts to the limits. The decoders return kInvalidArgument or kDataLoss.
std::string EncodeWorkerReport(const WorkerReport& report, int64_t now);
std::string EncodeSiteReport(const SiteReport& report, int64_t now);
StatusOr<WorkerReport> DecodeWorkerReport(std::string_view bytes, int64_t now);
StatusOr<SiteReport> DecodeSiteReport(std::string_view bytes, int64_t now);

void WriteUses(ByteWriter& writer, const UsageTable::UseMap& uses, int64_t now);
UsageTable::UseMap ReadUses(ByteReader& reader, size_t max_count, int64_t now);

std::string EncodeGridState(const GridState& state, bool includes_usage);
StatusOr<GridState> DecodeGridState(std::string_view bytes);

}  // namespace zenith
