#include "proxy/upstream_balancer.h"

#include <algorithm>

#include "fetch/site_shard.h"
#include "fetch/source_selector.h"

namespace zenith {

UpstreamBalancer::Choice UpstreamBalancer::ChooseUpstream(const std::string& url,
                                                          const Hash& object) const {
  const std::vector<Choice> choices = ListChoices(url);
  if (choices.empty()) return {url};
  return std::ranges::min(choices, {}, [&](const Choice& choice) {
    const auto found = outstanding_bytes_.find(choice.url);
    return std::pair(found == outstanding_bytes_.end() ? 0 : found->second,
                     GetProxyScore(object, GetProxySeed(choice.url)));
  });
}

void UpstreamBalancer::RecordDelivery(const std::string& url, uint64_t size, Duration duration) {
  const double sample = ToSeconds(duration) / static_cast<double>(size);
  const double* previous = seconds_per_byte_.Find(url);
  seconds_per_byte_.InsertOrAssign(url, previous != nullptr ? (*previous + sample) / 2 : sample);
}

std::optional<UpstreamBalancer::Choice> UpstreamBalancer::FindFasterUpstream(
    const std::string& url, const std::string& source_url, double max_seconds_per_byte,
    double default_seconds_per_byte) {
  std::optional<Choice> best;
  for (Choice& choice : ListChoices(url)) {
    const double* measured = seconds_per_byte_.Find(choice.url);
    // An upstream that has requests but has never delivered may be stalled, and a fetch moves once.
    if (measured == nullptr && outstanding_bytes_.contains(choice.url)) continue;
    const double seconds = measured != nullptr ? *measured : default_seconds_per_byte;
    if (choice.url == source_url || seconds > max_seconds_per_byte) continue;
    max_seconds_per_byte = seconds;
    best = std::move(choice);
  }
  return best;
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
  std::erase_if(replicas, [&](const auto& replica) {
    return replica.url != url && (replica.latency > max_latency || IsExcluded(replica.url));
  });
  return replicas;
}

std::vector<UpstreamBalancer::Choice> UpstreamBalancer::ListChoices(const std::string& url) const {
  const std::vector<ManifestCache::Replica> replicas = ListCandidates(url);
  if (replicas.empty()) return {};
  const Duration min_latency =
      std::ranges::min(replicas, {}, &ManifestCache::Replica::latency).latency;
  std::vector<Choice> choices;
  for (const auto& replica : replicas) {
    if (replica.revision < replicas.front().revision || IsExcluded(replica.url)) continue;
    choices.push_back({replica.url, replica.latency - min_latency});
  }
  return choices;
}

bool UpstreamBalancer::IsExcluded(const std::string& url) const {
  const auto found = exclusion_end_times_.find(url);
  return found != exclusion_end_times_.end() && GetMonotonicTime() < found->second;
}

}  // namespace zenith
