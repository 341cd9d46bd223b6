#include "fetch/source_selector.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "fetch/published_replica_store.h"
#include "fetch/site_shard.h"

namespace zenith {
namespace {

using namespace fetch_tuning;

constexpr size_t kMaxHotObjects = 4096;
constexpr Duration kMaxPathLatency = std::chrono::milliseconds(400);

}  // namespace

void SourceSelector::Source::RecordFailure(const Status& error, MonotonicTime now,
                                           Duration first_backoff, FailureKind kind) {
  status.last_error = GetMessage(error);
  manifest_failure_proxy.reset();
  is_silent = false;
  // Concurrent requests that fail together are one failure.
  if (!status.is_healthy && now < backoff_end) return;
  status.is_healthy = false;
  is_slow = kind == FailureKind::kSlow;
  backoff_end = now + (is_slow ? kFirstSlowSourceBackoff : first_backoff) * (1 << failure_count);
  failure_count = std::min(failure_count + 1, max_failure_count);
}

void SourceSelector::Source::RecordAlive(MonotonicTime now) {
  if (now >= backoff_end) status.is_healthy = true;
}

void SourceSelector::Source::RecordDelivery() {
  if (is_slow) return;
  status.is_healthy = true;
  failure_count = 0;
  backoff_end = {};
}

SourceSelector::SourceSelector(std::vector<std::string> replica_urls,
                               std::vector<std::string> proxy_urls, bool allow_direct,
                               const std::vector<std::string>& backup_proxy_urls)
    : configured_replica_urls_(std::move(replica_urls)),
      primary_proxy_count_(static_cast<int>(proxy_urls.size())),
      proxy_urls_(std::move(proxy_urls)),
      allow_direct_(allow_direct || proxy_urls_.empty()) {
  for (const std::string& url : configured_replica_urls_) replicas_.emplace_back().status.url = url;
  for (const std::string& url : backup_proxy_urls) {
    if (std::ranges::count(proxy_urls_, url) == 0) proxy_urls_.push_back(url);
  }
  for (int proxy = 0; proxy < std::ssize(proxy_urls_); ++proxy) {
    Source& source = proxies_.emplace_back();
    source.status = {.url = proxy_urls_[proxy], .is_backup = IsBackupProxy(proxy)};
    if (HasBackupProxies() && !IsBackupProxy(proxy)) {
      source.max_failure_count = kMaxPrimaryBackoffDoublings;
    }
    proxy_seeds_.push_back(GetProxySeed(proxy_urls_[proxy]));
  }
}

int SourceSelector::replica_count() const {
  const MutexLock lock(mutex_);
  return static_cast<int>(replicas_.size());
}

std::string SourceSelector::replica_url(int replica) const {
  const MutexLock lock(mutex_);
  return replicas_[replica].status.url;
}

std::vector<int> SourceSelector::RankProxies(const Hash& key, bool includes_backups) const {
  std::vector<int> order(proxy_urls_.size());
  std::iota(order.begin(), order.end(), 0);
  const MutexLock lock(mutex_);
  const auto is_healthy = [&](int proxy) {
    mutex_.AssumeHeld();
    return proxies_[proxy].status.is_healthy;
  };
  const bool omits_backups = HasBackupProxies() && !includes_backups &&
                             std::any_of(order.begin(), order.begin() + proxy_count(), is_healthy);
  if (omits_backups) order.resize(proxy_count());
  std::ranges::sort(order, std::greater(), [&](int proxy) {
    return std::tuple(is_healthy(proxy), !IsBackupProxy(proxy),
                      GetProxyScore(key, proxy_seeds_[proxy]));
  });
  if (allow_direct_ && !omits_backups) {
    order.insert(std::ranges::partition_point(order, is_healthy), kDirect);
  }
  return order;
}

void SourceSelector::SetPublishedReplicas(const PublishedReplicas& published) {
  const std::vector<std::string> urls = SelectReplicaUrls(configured_replica_urls_, published);
  const MutexLock lock(mutex_);
  for (const std::string& url : urls) {
    const auto has_url = [&](const Source& replica) { return replica.status.url == url; };
    if (std::ranges::none_of(replicas_, has_url)) replicas_.emplace_back().status.url = url;
  }
  for (Source& replica : replicas_) {
    replica.status.is_removed = std::ranges::count(urls, replica.status.url) == 0;
  }
}

uint64_t SourceSelector::GetHighestRevision() const {
  uint64_t revision = 0;
  for (const Source& replica : replicas_) {
    revision = std::max(revision, replica.status.revision.value_or(0));
  }
  return revision;
}

std::vector<int> SourceSelector::ListReplicasInUse() const {
  const MutexLock lock(mutex_);
  const uint64_t highest_revision = GetHighestRevision();
  const bool omits_removed = std::ranges::any_of(replicas_, [&](const Source& replica) {
    const SourceStatus& status = replica.status;
    return !status.is_removed && status.is_healthy && status.revision == highest_revision;
  });
  std::vector<int> result;
  for (int replica = 0; replica < std::ssize(replicas_); ++replica) {
    if (!omits_removed || !replicas_[replica].status.is_removed) result.push_back(replica);
  }
  return result;
}

std::vector<int> SourceSelector::RankReplicas() const {
  const MutexLock lock(mutex_);
  std::vector<int> order(replicas_.size());
  std::iota(order.begin(), order.end(), 0);
  const uint64_t highest_revision = GetHighestRevision();
  const auto get_tier = [&](int replica) {
    mutex_.AssumeHeld();
    const SourceStatus& status = replicas_[replica].status;
    return std::tuple(!status.is_healthy, status.revision != highest_revision,
                      !replicas_[replica].has_answered, status.is_removed);
  };
  const auto best_tier = get_tier(std::ranges::min(order, {}, get_tier));
  Duration lowest_latency = std::chrono::hours(1);
  for (const int replica : order) {
    if (get_tier(replica) != best_tier) continue;
    lowest_latency =
        std::min(lowest_latency, replicas_[replica].status.latency.value_or(lowest_latency));
  }
  const Duration near_latency = GetMaxSimilarLatency(lowest_latency);
  std::ranges::stable_sort(order, {}, [&](int replica) {
    mutex_.AssumeHeld();
    const Duration latency = replicas_[replica].status.latency.value_or(Duration::max());
    return std::pair(get_tier(replica), std::max(latency, near_latency));
  });
  return order;
}

std::optional<int> SourceSelector::FindReplica(std::string_view url) const {
  const MutexLock lock(mutex_);
  for (int replica = 0; replica < std::ssize(replicas_); ++replica) {
    if (replicas_[replica].status.url == url) return replica;
  }
  return std::nullopt;
}

Duration SourceSelector::GetReplicaLatency(int replica) const {
  const MutexLock lock(mutex_);
  return std::min(replicas_[replica].status.latency.value_or(Duration(0)), kMaxPathLatency);
}

bool SourceSelector::IsReplicaHealthy(int replica) const {
  const MutexLock lock(mutex_);
  return replicas_[replica].status.is_healthy;
}

bool SourceSelector::IsZenithProxy(int proxy) const {
  const MutexLock lock(mutex_);
  return proxy != kDirect && proxies_[proxy].status.is_zenith_proxy;
}

void SourceSelector::SetTakesReports(int proxy, bool takes_reports) {
  const MutexLock lock(mutex_);
  proxies_[proxy].takes_reports = takes_reports;
}

bool SourceSelector::TakesReports(int proxy) const {
  const MutexLock lock(mutex_);
  return proxy != kDirect && proxies_[proxy].takes_reports;
}

bool SourceSelector::IsProxyHealthy(int proxy) const {
  const MutexLock lock(mutex_);
  return proxy == kDirect || proxies_[proxy].status.is_healthy;
}

std::vector<int> SourceSelector::ListProxiesToProbe(MonotonicTime now) const {
  std::vector<int> result;
  const MutexLock lock(mutex_);
  for (int proxy = 0; proxy < std::ssize(proxies_); ++proxy) {
    const Source& source = proxies_[proxy];
    if (!source.status.is_healthy && now >= source.backoff_end) result.push_back(proxy);
  }
  return result;
}

void SourceSelector::ReportHotObject(const Hash& object) {
  const MutexLock lock(mutex_);
  if (hot_objects_.size() >= kMaxHotObjects) hot_objects_.clear();
  hot_objects_.insert(object);
}

bool SourceSelector::IsHotObject(const Hash& object) const {
  const MutexLock lock(mutex_);
  return hot_objects_.contains(object);
}

bool SourceSelector::HasProxyAnswered(int proxy) const {
  const MutexLock lock(mutex_);
  return proxy == kDirect || proxies_[proxy].has_answered;
}

bool SourceSelector::HasProxyRespondedSince(int proxy, MonotonicTime time) const {
  const MutexLock lock(mutex_);
  return proxies_[proxy].response_time >= time;
}

bool SourceSelector::IsProxySilent(int proxy) const {
  const MutexLock lock(mutex_);
  return proxy != kDirect && !proxies_[proxy].has_answered &&
         std::ranges::any_of(proxies_, [is_backup = IsBackupProxy(proxy)](const Source& other) {
           return other.has_answered && other.status.is_healthy &&
                  other.status.is_backup == is_backup;
         });
}

void SourceSelector::ReportProxySilence(int proxy, MonotonicTime now) {
  const MutexLock lock(mutex_);
  Source& source = proxies_[proxy];
  if (source.has_answered || !source.status.is_healthy) return;
  source.RecordFailure(DeadlineExceededError("{}: no response", source.status.url), now,
                       kFirstProxyBackoff, FailureKind::kError);
  source.is_silent = true;
}

void SourceSelector::ReportProxyResponse(int proxy, MonotonicTime now) {
  const MutexLock lock(mutex_);
  proxies_[proxy].response_time = now;
}

void SourceSelector::ReportProxyKind(int proxy, bool is_zenith_proxy) {
  const MutexLock lock(mutex_);
  proxies_[proxy].has_answered = true;
  if (std::exchange(proxies_[proxy].is_silent, false)) {
    proxies_[proxy].RecordDelivery();
    proxies_[proxy].status.last_error.clear();
  }
  proxies_[proxy].status.is_zenith_proxy = is_zenith_proxy;
  // A site's proxies are usually alike. Otherwise a new mount would fetch whole packs, without
  // hints, spreading or peers, from each one until it had answered. A wrong guess lasts for one
  // response.
  for (Source& other : proxies_) {
    if (!other.has_answered) other.status.is_zenith_proxy = is_zenith_proxy;
  }
}

void SourceSelector::ReportProxyFailure(int proxy, const Status& error, MonotonicTime now,
                                        FailureKind kind) {
  const MutexLock lock(mutex_);
  proxies_[proxy].RecordFailure(error, now, kFirstProxyBackoff, kind);
  const auto primaries = std::span(proxies_).first(proxy_count());
  const auto is_healthy = [](const Source& source) { return source.status.is_healthy; };
  if (!HasBackupProxies() || std::ranges::any_of(primaries, is_healthy)) return;
  // A slow primary still works, so it ranks before the backups.
  for (Source& primary : primaries) {
    if (std::exchange(primary.is_slow, false)) primary.RecordDelivery();
  }
}

void SourceSelector::ReportProxyAlive(int proxy, MonotonicTime now) {
  const MutexLock lock(mutex_);
  proxies_[proxy].RecordAlive(now);
}

void SourceSelector::ReportProxyDelivery(int proxy) {
  const MutexLock lock(mutex_);
  proxies_[proxy].RecordDelivery();
}

void SourceSelector::ReportReplicaFailure(int replica, const Status& error, MonotonicTime now,
                                          FailureKind kind) {
  const MutexLock lock(mutex_);
  replicas_[replica].RecordFailure(error, now, kFirstReplicaBackoff, kind);
}

void SourceSelector::ReportManifestFailure(int replica, int proxy, const Status& error) {
  const MutexLock lock(mutex_);
  if (replicas_[replica].status.is_healthy) replicas_[replica].manifest_failure_proxy = proxy;
  replicas_[replica].status.is_healthy = false;
  replicas_[replica].status.last_error = GetMessage(error);
}

void SourceSelector::RetractManifestFailures(int proxy) {
  const MutexLock lock(mutex_);
  for (Source& replica : replicas_) {
    if (replica.manifest_failure_proxy != proxy) continue;
    replica.status.is_healthy = true;
    replica.status.last_error.clear();
  }
}

void SourceSelector::ReportReplicaAlive(int replica, MonotonicTime now) {
  const MutexLock lock(mutex_);
  replicas_[replica].has_answered = true;
  replicas_[replica].RecordAlive(now);
}

void SourceSelector::ReportReplicaDelivery(int replica) {
  const MutexLock lock(mutex_);
  replicas_[replica].RecordDelivery();
}

void SourceSelector::ReportReplicaLatency(int replica, Duration latency) {
  const MutexLock lock(mutex_);
  std::optional<Duration>& estimate = replicas_[replica].status.latency;
  // Noise only ever adds delay, so a lower sample is taken as it is and a higher one is averaged.
  estimate = std::min(latency, (latency + estimate.value_or(latency)) / 2);
}

void SourceSelector::ReportReplicaRevision(int replica, uint64_t revision) {
  const MutexLock lock(mutex_);
  replicas_[replica].status.revision = revision;
}

std::vector<SourceStatus> SourceSelector::CopyStatuses(const std::vector<Source>& sources) {
  std::vector<SourceStatus> result;
  result.reserve(sources.size());
  for (const Source& source : sources) result.push_back(source.status);
  return result;
}

std::vector<SourceStatus> SourceSelector::GetReplicaStatuses() const {
  const MutexLock lock(mutex_);
  return CopyStatuses(replicas_);
}

std::vector<SourceStatus> SourceSelector::GetProxyStatuses() const {
  const MutexLock lock(mutex_);
  return CopyStatuses(proxies_);
}

}  // namespace zenith
