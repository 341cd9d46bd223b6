// Spreads a proxy's speculative fetches over the replicas that are about equally near.
#pragma once

#include <map>
#include <string>

#include "base/hash.h"
#include "base/recent_map.h"
#include "proxy/manifest_cache.h"
#include "proxy/tuning.h"

namespace zenith {

// Each fetch goes to the replica with the fewest outstanding bytes when it starts. An overloaded
// replica finishes fewer fetches, and so gets fewer. See journal/replica-balancing.md. Not
// thread-safe.
class UpstreamBalancer {
 public:
  struct Choice {
    std::string url;
    Duration extra_latency{0};  // Beyond that of the nearest candidate.
  };

  explicit UpstreamBalancer(const ManifestCache& manifests) : manifests_(manifests) {}

  bool HasAlternatives(const std::string& url) const { return ListCandidates(url).size() > 1; }
  // Returns `url`, or an alternative that has at least its revision.
  Choice ChooseUpstream(const std::string& url, const Hash& object) const;

  void AddOutstandingBytes(const std::string& url, uint64_t size);
  void RemoveOutstandingBytes(const std::string& url, uint64_t size);
  void RecordDelivery(const std::string& url, uint64_t size, Duration duration);
  // Returns the candidate for `url`, other than `source_url`, whose recent fetches took the least
  // time per byte, if that is at most `max_seconds_per_byte`. One without any counts as taking
  // `default_seconds_per_byte` while it is idle.
  std::optional<Choice> FindFasterUpstream(const std::string& url, const std::string& source_url,
                                           double max_seconds_per_byte,
                                           double default_seconds_per_byte);
  // For `duration`, `url` is chosen only if it is the named upstream and has no alternative.
  void ExcludeUpstream(const std::string& url, Duration duration);

 private:
  // Those of ListCandidates that have at least the revision of `url`, and are not excluded.
  std::vector<Choice> ListChoices(const std::string& url) const;
  bool IsExcluded(const std::string& url) const;
  // The first is `url`. Empty if that has failed.
  std::vector<ManifestCache::Replica> ListCandidates(const std::string& url) const;

  const ManifestCache& manifests_;
  RecentMap<std::string, double> seconds_per_byte_{proxy_tuning::kMaxManifestUpstreams};
  std::map<std::string, uint64_t> outstanding_bytes_;         // Without zeros.
  std::map<std::string, MonotonicTime> exclusion_end_times_;  // Of upstreams with a manifest.
};

}  // namespace zenith
