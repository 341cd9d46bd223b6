// Keeps the packs that the upstreams' purge lists name out of the proxy's cache.
#pragma once

#include <map>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/lru_cache.h"
#include "base/mutex.h"
#include "catalog/tree_reader.h"
#include "proxy/proxy.h"
#include "proxy/suspect_resolver.h"

namespace zenith {

// With ProxyOptions::trusted_roots, only a manifest under one of them counts. Without any, it
// must verify under its repository's first root key, so nobody can purge in the name of another
// repository. A list decides only what is cached, so a stranger's causes no wrong read.
//
// Each inventory is applied once, to the whole cache: an entry does not record its repository.
// SuspectObjects covers what an upstream delivers afterwards. Thread-safe.
class PurgeFollower {
 public:
  // The fields of a manifest that identify a purge.
  struct CompletedPurge {
    uint64_t revision = 0;
    ObjectRef list;
  };

  PurgeFollower(const ProxyOptions& options, const ManifestCache* manifests, ProxyCache* cache,
                PurgeRecord* record, SuspectObjects* suspects, HttpClient* client,
                SharedObjectLog* shared_objects,
                std::function<void(const std::string& url)> follow_upstream)
      : manifests_(*manifests),
        cache_(*cache),
        record_(*record),
        suspects_(*suspects),
        follow_upstream_(std::move(follow_upstream)),
        trusted_roots_(options.trusted_roots),
        resolver_(*record, *suspects, *cache, *client, *shared_objects) {}

  void Stop() { thread_ = {}; }

  // Returns the purge of `upstream_url` whose packs are erased. None while any object is suspect.
  CompletedPurge GetCompletedPurge(const std::string& upstream_url) const;

 private:
  static constexpr uint64_t kCatalogCacheBytes = 16 * kMiB;
  static constexpr uint64_t kKeyListCacheBytes = 16 * kMiB;

  struct AppliedList {
    uint64_t revision = 0;  // Of the manifest.
    std::vector<Hash> packs;
  };

  Status ApplyManifest(const std::string& upstream_url, const std::string& manifest_text,
                       const std::stop_token& stop_token);
  Status ApplyList(const TreeReader& reader, const Manifest& manifest, const Hash& repository_id);
  Status ApplyInventory(const TreeReader& reader, const Manifest& manifest,
                        const Hash& repository_id);
  void Run(const std::stop_token& stop_token);

  const ManifestCache& manifests_;
  ProxyCache& cache_;
  PurgeRecord& record_;
  SuspectObjects& suspects_;
  const std::function<void(const std::string& url)> follow_upstream_;
  const std::vector<PublicKey> trusted_roots_;
  mutable Mutex mutex_;
  std::map<std::string, CompletedPurge> completed_purges_ ABSL_GUARDED_BY(mutex_);  // By upstream.
  // These are used by `thread_` only.
  SuspectResolver resolver_;
  // Successive purge lists share most catalogs, each of which costs a round trip.
  const std::shared_ptr<CatalogCache> catalog_cache_ =
      std::make_shared<CatalogCache>(kCatalogCacheBytes);
  LruCache<ObjectRef, std::string> key_lists_{kKeyListCacheBytes};
  // Only the latest list of a repository counts, because a pack may be published again.
  std::map<Hash, AppliedList> lists_by_repository_;
  std::set<std::string> unfinished_inventory_ids_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace zenith
