#include "proxy/replica_directory.h"

#include "base/logging.h"
#include "proxy/tuning.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

// A new list is durable before its first use, unless the disk takes longer than this.
constexpr Duration kWriteTimeout = std::chrono::milliseconds(500);

// Returns the working upstream of `urls` with the highest revision and then the lowest latency.
// Returns null if none works.
const ManifestCache::UpstreamStatus* FindBestUpstream(
    const std::vector<ManifestCache::UpstreamStatus>& statuses, std::span<const std::string> urls) {
  const ManifestCache::UpstreamStatus* best = nullptr;
  for (const auto& status : statuses) {
    if (!status.last_result.ok() || std::ranges::count(urls, status.url) == 0) continue;
    if (best == nullptr ||
        std::tie(status.revision, best->latency) > std::tie(best->revision, status.latency)) {
      best = &status;
    }
  }
  return best;
}

}  // namespace

ReplicaDirectory::ReplicaDirectory(const ProxyOptions& options)
    : allow_list_(options.allowed_upstreams),
      configured_urls_(options.allowed_upstreams),
      trusted_roots_(options.trusted_roots) {
  for (const PublicKey& root : trusted_roots_) {
    stores_.emplace_back(GetRealFileSystem(), options.cache_directory + "/trust", root).Load();
    writers_.emplace_back("the published replicas");
  }
}

void ReplicaDirectory::Start(ManifestCache& manifests, HttpClient& http,
                             AdditionObserver on_addition) {
  if (trusted_roots_.empty()) return;
  on_addition_ = std::move(on_addition);
  UpdateUpstreams({});
  thread_ = std::jthread([this, &manifests, &http](const std::stop_token& stop_token) {
    do {
      VerifyManifests(manifests.GetUpstreamStatuses(), http, stop_token);
      UpdateUpstreams(manifests.GetUpstreamStatuses());
    } while (SleepUnlessStopped(kReplicaUpdateInterval, stop_token));
  });
}

std::optional<std::string> ReplicaDirectory::ResolveUrl(std::string_view origin,
                                                        std::string_view path) const {
  if (!trusted_roots_.empty()) {
    const ReaderLock lock(mutex_);
    const auto found = upstreams_.find(std::string(origin).append(path));
    if (found != upstreams_.end()) return found->second;
  }
  return allow_list_.ResolveUrl(origin, path);
}

bool ReplicaDirectory::MayRedirectTo(const Url& target) const {
  std::vector<Url> urls = configured_urls_;
  const ReaderLock lock(mutex_);
  for (const auto& [url, upstream] : upstreams_) urls.push_back(ParseUrl(upstream).value_or(Url()));
  return AllowList(urls).IsAllowed(target);
}

void ReplicaDirectory::VerifyManifests(const UpstreamStatuses& statuses, HttpClient& http,
                                       const std::stop_token& stop_token) {
  std::erase_if(retry_times_, [](const auto& item) { return item.second <= GetMonotonicTime(); });
  for (const auto& status : statuses) {
    const auto load_key_list = [&](const ObjectRef& object) {
      return http.FetchBody({.url = status.url + MakeObjectUrlPath(object.hash),
                             .max_response_bytes = kMaxKeyListBytes,
                             .total_timeout = kKeyListTimeout},
                            stop_token);
    };
    for (size_t index = 0; index < stores_.size(); ++index) {
      const VerifiedManifest* current = stores_[index].manifest();
      const std::tuple key(status.url, status.key_list, index);
      if (!status.revision || !status.last_result.ok() || retry_times_.contains(key) ||
          (current != nullptr && (current->manifest.key_list == status.key_list ||
                                  current->manifest.repository_name != status.repository_name))) {
        continue;
      }
      const StatusOr<VerifiedManifest> candidate =
          VerifyNextManifest(status.manifest_text, trusted_roots_[index], current, load_key_list);
      const ManifestOrder order = !candidate.ok()      ? ManifestOrder::kOlder
                                  : current == nullptr ? ManifestOrder::kNewer
                                                       : CompareManifests(*candidate, *current);
      if (order == ManifestOrder::kNewer || order == ManifestOrder::kVoidsCurrent) {
        if (auto write = stores_[index].OfferManifestAndPrepareWrite(*candidate)) {
          writers_[index].SubmitWrite(std::move(write));
          writers_[index].WaitUntilWritten(kWriteTimeout);
        }
        continue;
      }
      const bool is_untrusted = absl::IsUnauthenticated(candidate.status());
      retry_times_[key] =
          GetMonotonicTime() + (is_untrusted ? kUntrustedRetryInterval : kKeyListRetryInterval);
      LogDebug("ignoring the key list of {}: {}", status.url, candidate.status());
    }
  }
}

void ReplicaDirectory::UpdateUpstreams(const UpstreamStatuses& statuses) {
  std::map<std::string, std::string> upstreams;
  std::set<std::string> published_urls;
  for (const PublishedReplicaStore& store : stores_) {
    const PublishedReplicas& replicas = store.replicas();
    if (replicas.urls.empty()) continue;
    published_urls.insert(replicas.urls.begin(), replicas.urls.end());
    const auto* substitute = FindBestUpstream(statuses, replicas.urls);
    for (const std::string& url : replicas.removed_urls) {
      // A removed --allow URL stays its own upstream while `substitute` is null or lags.
      const auto* removed = FindBestUpstream(statuses, {&url, 1});
      const bool is_needed = !substitute || (removed && removed->revision > substitute->revision);
      if (is_needed && allow_list_.IsAllowed(ParseUrl(url).value_or(Url()))) continue;
      upstreams[url] = substitute ? substitute->url : replicas.urls.front();
    }
  }
  for (const std::string& url : published_urls) upstreams[url] = url;
  {
    const WriterLock lock(mutex_);
    upstreams_.swap(upstreams);
  }
  for (const Url& url : configured_urls_) published_urls.erase(url.ToString());
  for (auto& [url, publication] : added_urls_) {
    if (!published_urls.contains(url)) publication.request_stop();
  }
  std::erase_if(added_urls_, [](const auto& item) { return item.second.stop_requested(); });
  for (const std::string& url : published_urls) {
    if (added_urls_.contains(url)) continue;
    LogInfo("allowing the published replica {}", url);
    on_addition_(url, added_urls_[url].get_token());
  }
}

}  // namespace zenith
