#include "proxy/upstream_balancer.h"

#include <algorithm>

#include "fetch/site_shard.h"
#include "fetch/source_selector.h"

namespace zenith {

UpstreamBalancer::Choice UpstreamBalancer::ChooseUpstream(const std::string& url,
                                                          const Hash& object) const {
  std::vector<ManifestCache::Replica> replicas = ListCandidates(url);
  if (replicas.empty()) return {url};
  std::erase_if(replicas, [min_revision = replicas.front().revision](const auto& replica) {
    return replica.revision < min_revision;
  });
  const auto best = std::ranges::min(replicas, {}, [&](const auto& replica) {
    const auto found = outstanding_bytes_.find(replica.url);
    return std::pair(found == outstanding_bytes_.end() ? 0 : found->second,
                     GetProxyScore(object, GetProxySeed(replica.url)));
  });
  const auto nearest = std::ranges::min(replicas, {}, &ManifestCache::Replica::latency);
  return {best.url, best.latency - nearest.latency};
}

void UpstreamBalancer::AddOutstandingBytes(const std::string& url, uint64_t size) {
  if (size > 0) outstanding_bytes_[url] += size;
}

void UpstreamBalancer::RemoveOutstandingBytes(const std::string& url, uint64_t size) {
  if ((outstanding_bytes_[url] -= size) == 0) outstanding_bytes_.erase(url);
}

void UpstreamBalancer::ExcludeUpstream(const std::string& url, Duration duration) {
  const MonotonicTime now = GetMonotonicTime();
  std::erase_if(exclusion_end_times_, [now](const auto& item) { return item.second <= now; });
  exclusion_end_times_[url] = std::max(exclusion_end_times_[url], now + duration);
}

std::vector<ManifestCache::Replica> UpstreamBalancer::ListCandidates(const std::string& url) const {
  std::vector<ManifestCache::Replica> replicas = manifests_.ListReplicas(url);
  if (replicas.empty()) return {};
  const Duration max_latency = GetMaxSimilarLatency(replicas.front().latency);
  std::erase_if(replicas, [&, now = GetMonotonicTime()](const auto& replica) {
    const auto found = exclusion_end_times_.find(replica.url);
    return replica.url != url && (replica.latency > max_latency ||
                                  (found != exclusion_end_times_.end() && now < found->second));
  });
  return replicas;
}

}  // namespace zenith
