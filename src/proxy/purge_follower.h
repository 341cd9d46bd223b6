// Keeps the packs that the upstreams' purge lists name out of the proxy's cache.
#pragma once

#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "proxy/manifest_cache.h"
#include "proxy/proxy_cache.h"

namespace zenith {

// With `trusted_roots`, only a manifest under one of them counts. Without any, the signer is not
// checked. A list decides only what is cached, so a forged one cannot make a read fail. No state is
// stored: after a start, each upstream's manifest names the list again. Thread-safe.
class PurgeFollower {
 public:
  PurgeFollower(const ManifestCache* manifests, ProxyCache* cache, HttpClient* client,
                std::vector<PublicKey> trusted_roots)
      : manifests_(*manifests),
        cache_(*cache),
        client_(*client),
        trusted_roots_(std::move(trusted_roots)) {}

  void Stop() { thread_ = {}; }

  // The Manifest::purge_revision of `upstream_url` whose packs are erased, or 0.
  uint64_t GetCompletedRevision(const std::string& upstream_url) const;

 private:
  Status ApplyManifest(const std::string& upstream_url, const std::string& manifest_text,
                       const std::stop_token& stop_token);
  void Run(const std::stop_token& stop_token);

  const ManifestCache& manifests_;
  ProxyCache& cache_;
  HttpClient& client_;
  const std::vector<PublicKey> trusted_roots_;
  mutable Mutex mutex_;
  std::map<std::string, uint64_t> completed_revisions_ ABSL_GUARDED_BY(mutex_);  // By upstream.
  std::map<std::string, std::vector<Hash>> packs_by_upstream_;  // Used by `thread_` only.
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace zenith
