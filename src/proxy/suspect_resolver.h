// Finds the upstreams that have completed a purge, and asks them about the suspect objects.
#pragma once

#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/lru_cache.h"
#include "proxy/manifest_cache.h"
#include "proxy/proxy_cache.h"
#include "proxy/purge_record.h"
#include "proxy/siblings/shared_object_log.h"

namespace zenith {

// The arguments must outlive it. Its methods block. Not thread-safe.
class SuspectResolver {
 public:
  SuspectResolver(const PurgeRecord& record, SuspectObjects& suspects, ProxyCache& cache,
                  HttpClient& client, SharedObjectLog& shared_objects);

  ObjectLoader MakeLoader(const std::string& upstream_url, const std::stop_token& stop_token);
  // Returns the hash of the first key list, because two repositories may have the same name.
  StatusOr<Hash> FindRepositoryId(const std::string& upstream_url, const Manifest& manifest,
                                  const std::stop_token& stop_token);

  // Call before an inventory is applied, after PurgeRecord::BeginInventory.
  void SuspectAllUpstreams();
  void UpdateUpstreams(const std::vector<ManifestCache::UpstreamStatus>& statuses,
                       const std::stop_token& stop_token);
  // Erases the suspect objects that an upstream which has purged lacks, and accepts those it has.
  Status ResolveSuspects(const std::stop_token& stop_token);

 private:
  struct Upstream {
    std::optional<Hash> repository_id;
    uint64_t revision = 0;
    bool has_purged = false;
    MonotonicTime retry_time;
  };

  Status UpdateUpstream(const ManifestCache::UpstreamStatus& status, Upstream& upstream,
                        const std::stop_token& stop_token);
  bool IsRepositoryKnown(const std::string& url) const;
  // Returns an upstream that has purged, and that has all which the source of `suspect` may rightly
  // deliver, or "". For a source that shows no manifest, such as a standby, any one has to do.
  std::string FindWitness(const SuspectObjects::Suspect& suspect) const;

  const PurgeRecord& record_;
  SuspectObjects& suspects_;
  ProxyCache& cache_;
  HttpClient& client_;
  SharedObjectLog& shared_objects_;
  std::map<std::string, Upstream> upstreams_;
  LruCache<Hash, Hash> repository_ids_{4096};  // By the hash of a key list.
};

}  // namespace zenith
