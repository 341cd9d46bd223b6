// Keeps the packs that the upstreams' purge lists name out of the proxy's cache.
#pragma once

#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "format/manifest.h"
#include "http/client.h"
#include "proxy/proxy_cache.h"

namespace zenith {

// A list decides only what is cached, never what is served, so a forged one cannot make a read
// fail. It stores no state: after a start, each upstream's manifest names the list again.
// Thread-safe.
class PurgeFollower {
 public:
  PurgeFollower(ProxyCache* cache, HttpClient* client) : cache_(*cache), client_(*client) {}

  // Never blocks.
  void HandleManifest(const std::string& upstream_url, const Manifest& manifest);

  // The Manifest::purge_revision of `upstream_url` whose packs are erased, or 0.
  uint64_t GetCompletedRevision(const std::string& upstream_url) const;

 private:
  struct Upstream {
    Manifest manifest;
    uint64_t completed_revision = 0;
  };

  Status ApplyPurgeList(const std::string& upstream_url, const Manifest& manifest,
                        const std::stop_token& stop_token);
  void Run(const std::stop_token& stop_token);

  ProxyCache& cache_;
  HttpClient& client_;
  mutable Mutex mutex_;
  std::map<std::string, Upstream> upstreams_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::vector<Hash>> packs_by_upstream_;  // Used by thread_ only.
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace zenith
