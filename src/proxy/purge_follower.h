// Keeps the packs that the upstreams' purge lists name out of the proxy's cache.
#pragma once

#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "catalog/tree_reader.h"
#include "proxy/manifest_cache.h"
#include "proxy/proxy.h"
#include "proxy/proxy_cache.h"
#include "proxy/purge_record.h"

namespace zenith {

// With ProxyOptions::trusted_roots, only a manifest under one of them counts. Without any, the
// signer is not checked. A list decides only what is cached, so a forged one causes no wrong read.
//
// Each inventory is applied once, to the whole cache: an entry does not record its repository.
// It is applied again once an upstream has purged that could still deliver such packs meanwhile.
// Thread-safe.
class PurgeFollower {
 public:
  PurgeFollower(const ProxyOptions& options, const ManifestCache* manifests, ProxyCache* cache,
                PurgeRecord* record, HttpClient* client)
      : manifests_(*manifests),
        cache_(*cache),
        record_(*record),
        client_(*client),
        trusted_roots_(options.trusted_roots) {}

  void Stop() { thread_ = {}; }

  // The Manifest::purge_revision of `upstream_url` whose packs are erased, or 0.
  uint64_t GetCompletedRevision(const std::string& upstream_url) const;

 private:
  static constexpr uint64_t kCatalogCacheBytes = 16 * kMiB;

  struct AppliedList {
    Manifest manifest;
    std::vector<Hash> packs;
  };

  // Omits each list that a later one of its repository replaces: a pack may be published again.
  std::vector<Hash> ListCurrentPacks() const;
  // Assigns `manifest.key_list` to the lists that have the previous key list of `upstream_url`.
  void PropagateKeyChange(const std::string& upstream_url, const Manifest& manifest);
  Status ApplyManifest(const std::string& upstream_url, const std::string& manifest_text,
                       const std::stop_token& stop_token);
  Status ApplyInventory(const TreeReader& reader, const Manifest& manifest,
                        const std::string& upstream_url);
  bool IsUpstreamSweeping(const std::string& upstream_url, const Manifest& manifest,
                          const std::stop_token& stop_token);
  void RecordLaggingUpstream(const std::string& upstream_url, const std::string& manifest_text);
  void Run(const std::stop_token& stop_token);

  const ManifestCache& manifests_;
  ProxyCache& cache_;
  PurgeRecord& record_;
  HttpClient& client_;
  const std::vector<PublicKey> trusted_roots_;
  mutable Mutex mutex_;
  std::map<std::string, uint64_t> completed_revisions_ ABSL_GUARDED_BY(mutex_);  // By upstream.
  // These are used by `thread_` only.
  std::map<std::string, uint64_t> purge_revisions_by_repository_;  // The last that was applied.
  // Successive purge lists share most catalogs, each of which costs a round trip.
  const std::shared_ptr<CatalogCache> catalog_cache_ =
      std::make_shared<CatalogCache>(kCatalogCacheBytes);
  std::map<std::string, AppliedList> lists_by_upstream_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace zenith
