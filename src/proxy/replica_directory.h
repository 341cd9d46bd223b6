// The published replicas of the repositories whose root keys a proxy trusts.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <thread>

#include "base/mutex.h"
#include "fetch/published_replica_store.h"
#include "proxy/allow_list.h"
#include "proxy/background_writer.h"
#include "proxy/manifest_cache.h"
#include "proxy/proxy.h"

namespace zenith {

// Verifies the manifests that the proxy polls anyway. Only a key list under a trusted root key adds
// an upstream, and only that exact URL. Requests for a removed replica go to a published one, so a
// worker that knows no other URL still learns the list. Thread-safe.
class ReplicaDirectory {
 public:
  // Told of each published replica that is no --allow URL, with a token that ends its publication.
  using AdditionObserver = std::function<void(const std::string& url, std::stop_token)>;

  explicit ReplicaDirectory(const ProxyOptions& options);

  // Applies the stored lists, and follows `manifests` until Stop.
  void Start(ManifestCache& manifests, HttpClient& http, AdditionObserver on_addition);
  void Stop() { thread_ = {}; }

  // Returns the upstream for requests that name the base URL `origin` + `path`, if there is one.
  std::optional<std::string> ResolveUrl(std::string_view origin, std::string_view path) const;
  bool MayRedirectTo(const Url& target) const;

 private:
  using UpstreamStatuses = std::vector<ManifestCache::UpstreamStatus>;

  void VerifyManifests(const UpstreamStatuses& statuses, HttpClient& http,
                       const std::stop_token& stop_token);
  void UpdateUpstreams(const UpstreamStatuses& statuses);

  const AllowList allow_list_;
  const std::vector<Url> configured_urls_;
  const std::vector<PublicKey> trusted_roots_;

  // After Start, these are used on `thread_` only.
  std::deque<PublishedReplicaStore> stores_;  // One for each of `trusted_roots_`.
  std::deque<BackgroundWriter> writers_;      // One for each of `stores_`.
  // When to verify again what has failed, by upstream URL, key list and index into `stores_`.
  std::map<std::tuple<std::string, ObjectRef, size_t>, MonotonicTime> retry_times_;
  std::map<std::string, std::stop_source> added_urls_;
  AdditionObserver on_addition_;

  mutable SharedMutex mutex_;
  std::map<std::string, std::string> upstreams_ ABSL_GUARDED_BY(mutex_);  // By requested URL.
  std::jthread thread_;
};

}  // namespace zenith
