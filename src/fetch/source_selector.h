// What a node knows about its replicas and proxies, and the order in which to use them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "base/status.h"
#include "fetch/tuning.h"
#include "format/key_list.h"

namespace zenith {

// The proxy index of a request that goes straight to a replica.
inline constexpr int kDirect = -1;

// A replica up to the returned latency counts as no farther than one at `latency`.
constexpr Duration GetMaxSimilarLatency(Duration latency) {
  return latency * 3 / 2 + std::chrono::milliseconds(15);
}

// A slow source still delivers objects, so only the end of a long backoff restores its rank.
enum class FailureKind { kError, kSlow };

struct SourceStatus {
  std::string url;
  bool is_healthy = true;
  std::string last_error;
  bool is_zenith_proxy = false;      // Proxies only.
  bool is_backup = false;            // Proxies only.
  bool is_removed = false;           // Replicas only. See SetPublishedReplicas.
  std::optional<uint64_t> revision;  // Replicas only.
  std::optional<Duration> latency;   // Replicas only.
};

// A source that fails is ranked last, never excluded. It regains its rank when it delivers a
// verified object, or when it answers a probe or a manifest poll after a backoff that doubles with
// each failure. Does no I/O. Thread-safe.
class SourceSelector {
 public:
  // The URLs are normalized. Without proxies, every request is direct.
  SourceSelector(std::vector<std::string> replica_urls, std::vector<std::string> proxy_urls,
                 bool allow_direct, const std::vector<std::string>& backup_proxy_urls = {});

  // Replicas are only ever appended, so an index stays valid.
  int replica_count() const;
  std::string replica_url(int replica) const;
  // Counts the primary proxies. The indexes of the backup proxies follow theirs.
  int proxy_count() const { return primary_proxy_count_; }
  bool HasBackupProxies() const { return std::ssize(proxy_urls_) > primary_proxy_count_; }
  bool IsBackupProxy(int proxy) const { return proxy >= primary_proxy_count_; }
  const std::string& proxy_url(int proxy) const { return proxy_urls_[proxy]; }

  // Returns the healthy primary proxies in rendezvous order for `key`, then the healthy backups,
  // then kDirect if it is allowed, then the failed proxies. Every worker of a site computes the
  // same order. If there are backups and a primary is healthy, only the primaries are returned,
  // unless `includes_backups` is set.
  std::vector<int> RankProxies(const Hash& key, bool includes_backups = false) const;

  // Adds the replicas of `published`. One that it removes, or that neither it nor the constructor
  // names, ranks after its equals. It stays known, since a site's proxies may allow no other.
  void SetPublishedReplicas(const PublishedReplicas& published);
  // Returns the replicas to poll. That excludes the removed ones while another replica is healthy
  // and holds the highest reported revision.
  std::vector<int> ListReplicasInUse() const;

  // Returns the replicas by health, then by whether they hold the highest reported revision, then
  // by whether they have ever answered, then by whether they are removed, then by latency. Similar
  // latencies keep the configured order, so that the workers of a site agree and a cache that is
  // keyed by URL stores each object once.
  std::vector<int> RankReplicas() const;

  std::optional<int> FindReplica(std::string_view url) const;
  // Zero while it is unknown, and at most that of the longest path on Earth.
  Duration GetReplicaLatency(int replica) const;

  bool IsReplicaHealthy(int replica) const;
  bool IsZenithProxy(int proxy) const;
  bool IsProxyHealthy(int proxy) const;

  // Returns the failed proxies whose backoff has expired.
  std::vector<int> ListProxiesToProbe(MonotonicTime now) const;

  // A proxy has asked for the requests for `object` to be spread over more proxies.
  void ReportHotObject(const Hash& object);
  bool IsHotObject(const Hash& object) const;

  bool HasProxyAnswered(int proxy) const;
  bool HasProxyRespondedSince(int proxy, MonotonicTime time) const;
  // True if `proxy` has never responded to this node, and a healthy proxy of its tier has.
  bool IsProxySilent(int proxy) const;
  // Demotes a silent proxy like a failed one, but only until its first response.
  void ReportProxySilence(int proxy, MonotonicTime now);
  // Call both for each response.
  void ReportProxyResponse(int proxy, MonotonicTime now);
  void ReportProxyKind(int proxy, bool is_zenith_proxy);
  void ReportProxyFailure(int proxy, const Status& error, MonotonicTime now,
                          FailureKind kind = FailureKind::kError);
  void ReportProxyAlive(int proxy, MonotonicTime now);
  void ReportReplicaFailure(int replica, const Status& error, MonotonicTime now,
                            FailureKind kind = FailureKind::kError);
  // Demotes the replica only until its next manifest, or until `proxy` turns out to be at fault.
  void ReportManifestFailure(int replica, int proxy, const Status& error);
  void RetractManifestFailures(int proxy);
  void ReportReplicaAlive(int replica, MonotonicTime now);
  void ReportReplicaLatency(int replica, Duration latency);
  // `revision` comes from a verified manifest.
  void ReportReplicaRevision(int replica, uint64_t revision);
  void ReportProxyDelivery(int proxy);
  void ReportReplicaDelivery(int replica);

  // Whether the last response of `proxy` has had kReportIntervalHeader.
  void SetTakesReports(int proxy, bool takes_reports);
  bool TakesReports(int proxy) const;
  // The last value of kReportIntervalHeader, or 0 if no proxy has sent one.
  void SetReportIntervalMs(uint64_t interval_ms) { report_interval_ms_ = interval_ms; }
  uint64_t GetReportIntervalMs() const { return report_interval_ms_; }

  std::vector<SourceStatus> GetReplicaStatuses() const;
  std::vector<SourceStatus> GetProxyStatuses() const;

 private:
  struct Source {
    SourceStatus status;
    bool has_answered = false;  // A replica: with a manifest, verified or not.
    bool takes_reports = false;
    bool is_silent = false;  // Only ReportProxySilence has demoted it.
    int failure_count = 0;   // Since the last verified object.
    int max_failure_count = fetch_tuning::kMaxBackoffDoublings;
    bool is_slow = false;
    // The proxy through which a manifest request failed, if that is the only cause of the demotion.
    std::optional<int> manifest_failure_proxy;
    MonotonicTime backoff_end;
    std::optional<MonotonicTime> response_time;  // Of the latest ReportProxyResponse.

    void RecordFailure(const Status& error, MonotonicTime now, Duration first_backoff,
                       FailureKind kind);
    void RecordAlive(MonotonicTime now);
    void RecordDelivery();
  };

  static std::vector<SourceStatus> CopyStatuses(const std::vector<Source>& sources);
  uint64_t GetHighestRevision() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::vector<std::string> configured_replica_urls_;
  const int primary_proxy_count_;
  std::vector<std::string> proxy_urls_;
  const bool allow_direct_;
  std::vector<uint64_t> proxy_seeds_;

  std::atomic<uint64_t> report_interval_ms_ = 0;
  mutable Mutex mutex_;
  std::vector<Source> replicas_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<Hash> hot_objects_ ABSL_GUARDED_BY(mutex_);
  std::vector<Source> proxies_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
