#include "publish/arrival_monitor.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/thread_pool.h"
#include "catalog/revision_index.h"
#include "fetch/server_status.h"
#include "format/manifest.h"
#include "http/client.h"
#include "http/protocol.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// What the server at `url` serves, directly or through a proxy.
struct Observation {
  std::string url;
  std::string proxy_url;
  Status status;
  int http_status = 0;
  std::string manifest_text;
  Manifest manifest;
  std::optional<uint64_t> tagged_revision;
};

// Squid and `zenith proxy` refuse a request that names no other server. A URL with a path is no
// proxy's: a web server that lacks that path may answer a proxy request with its own manifest.
bool IsForwardProxy(const Observation& observation) {
  return (observation.http_status == 400 || observation.http_status == 404) &&
         std::ranges::count(observation.url, '/') == 2;
}

class ArrivalMonitor {
 public:
  ArrivalMonitor(const ArrivalOptions& options, HttpClient& client, ArrivalReport& report)
      : options_(options), client_(client), report_(report) {}

  Status WaitForServers() {
    const auto has_arrived = [](const ServerArrival& server) { return server.status.ok(); };
    while (true) {
      ZENITH_RETURN_IF_ERROR(PollReplicas());
      ZENITH_RETURN_IF_ERROR(PollProxies());
      const Duration remaining = deadline_ - GetMonotonicTime();
      if (std::ranges::all_of(report_.servers, has_arrived) || remaining <= Duration::zero()) {
        return OkStatus();
      }
      std::this_thread::sleep_for(std::min(remaining, kArrivalPollInterval));
    }
  }

 private:
  HttpClientRequest MakeRequest(const Observation& observation, std::string_view path) const {
    const Duration timeout = std::clamp(deadline_ - GetMonotonicTime(), kMinArrivalRequestTimeout,
                                        kMaxArrivalRequestTimeout);
    return {.url = observation.url + std::string(path),
            .proxy_url = observation.proxy_url,
            .total_timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)};
  }

  Status FetchObservation(Observation& observation) const {
    HttpClientRequest request = MakeRequest(observation, kManifestUrlPath);
    request.max_response_bytes = kMiB;
    request.headers.Add("Cache-Control", fmt::format("max-age={}", lifetime_seconds_));
    ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, client_.Send(std::move(request)));
    observation.http_status = response.status;
    ZENITH_RETURN_IF_ERROR(response.ToStatus());
    ZENITH_ASSIGN_OR_RETURN(observation.manifest, DecodeManifest(response.body));
    observation.manifest_text = std::move(response.body);
    if (!options_.tag) return OkStatus();
    const TreeReader reader(
        [&](const ObjectRef& object) {
          return client_.FetchBody(MakeRequest(observation, MakeObjectUrlPath(object.hash)));
        },
        catalogs_);
    ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                            RevisionIndex::Open(reader, observation.manifest.revision_index));
    ZENITH_ASSIGN_OR_RETURN(observation.tagged_revision, index.FindTag(*options_.tag));
    return OkStatus();
  }

  Status FetchObservations(std::vector<Observation>& observations) const {
    return RunInParallel(observations.size(), kMaxArrivalRequestCount, [&](size_t index) {
      observations[index].status = FetchObservation(observations[index]);
      return OkStatus();
    });
  }

  Status UpdateTarget(const std::vector<Observation>& observations) {
    const Observation* newest = nullptr;
    for (const Observation& observation : observations) {
      if (!observation.status.ok()) continue;
      if (newest != nullptr && !IsSameRepository(client_, {newest->url, newest->manifest_text},
                                                 {observation.url, observation.manifest_text},
                                                 kMaxArrivalRequestTimeout)) {
        return FailedPreconditionError("{} and {} serve different repositories", newest->url,
                                       observation.url);
      }
      // Later answers do not raise the target, or continuous publishes would never let a wait end.
      if (!options_.revision && answered_urls_.insert(observation.url).second && !options_.tag) {
        report_.revision = std::max(report_.revision.value_or(0), observation.manifest.revision);
      }
      if (newest == nullptr || observation.manifest.revision > newest->manifest.revision) {
        newest = &observation;
      }
    }
    if (newest == nullptr || newest->manifest.revision < newest_revision_) return OkStatus();
    newest_revision_ = newest->manifest.revision;
    lifetime_seconds_ = newest->manifest.lifetime_seconds;
    if (options_.tag) report_.revision = newest->tagged_revision;
    return OkStatus();
  }

  Status CheckArrival(const Observation& observation) const {
    ZENITH_RETURN_IF_ERROR(observation.status);
    if (!options_.tag) {
      if (observation.manifest.revision >= report_.revision) return OkStatus();
      return UnavailableError("it serves revision {}", observation.manifest.revision);
    }
    if (!observation.tagged_revision) return UnavailableError("it has no such tag");
    if (observation.tagged_revision == report_.revision) return OkStatus();
    return UnavailableError("its tag names revision {}", *observation.tagged_revision);
  }

  void RecordObservation(const Observation& observation, ServerArrival& server) const {
    server.revision.reset();
    if (observation.status.ok()) server.revision = observation.manifest.revision;
    server.status = CheckArrival(observation);
  }

  ServerArrival& GetServer(const std::string& url) {
    return *std::ranges::find(report_.servers, url, &ServerArrival::url);
  }

  Status PollReplicas() {
    std::vector<Observation> observations;
    for (const std::string& url : options_.urls) observations.push_back({url});
    ZENITH_RETURN_IF_ERROR(FetchObservations(observations));
    ZENITH_RETURN_IF_ERROR(UpdateTarget(observations));
    for (const Observation& observation : observations) {
      ServerArrival& server = GetServer(observation.url);
      RecordObservation(observation, server);
      server.is_proxy = IsForwardProxy(observation);
    }
    return OkStatus();
  }

  // A replica that lags is reported itself, and does not count against the proxies.
  std::vector<std::string> ListUpstreamUrls() const {
    std::vector<std::string> arrived_urls;
    std::vector<std::string> lagging_urls;
    for (const ServerArrival& server : report_.servers) {
      if (server.is_proxy || !server.revision) continue;
      (server.status.ok() ? arrived_urls : lagging_urls).push_back(server.url);
    }
    return arrived_urls.empty() ? lagging_urls : arrived_urls;
  }

  // A proxy may refuse some replicas. Its oldest answer for the others counts.
  Status PollProxies() {
    const std::vector<std::string> upstream_urls = ListUpstreamUrls();
    std::vector<Observation> observations;
    for (ServerArrival& server : report_.servers) {
      if (!server.is_proxy) continue;
      server.revision.reset();
      server.status = UnavailableError("neither it nor any listed replica has a manifest");
      for (const std::string& url : upstream_urls) observations.push_back({url, server.url});
    }
    ZENITH_RETURN_IF_ERROR(FetchObservations(observations));
    for (const Observation& observation : observations) {
      ServerArrival& proxy = GetServer(observation.proxy_url);
      if (!proxy.revision ||
          (observation.status.ok() && observation.manifest.revision < proxy.revision)) {
        RecordObservation(observation, proxy);
      }
    }
    return OkStatus();
  }

  const ArrivalOptions& options_;
  HttpClient& client_;
  ArrivalReport& report_;
  const MonotonicTime deadline_ = GetMonotonicTime() + options_.timeout;
  const std::shared_ptr<CatalogCache> catalogs_ =
      std::make_shared<CatalogCache>(TreeReader::kDefaultCacheBytes);
  std::set<std::string> answered_urls_;
  uint64_t newest_revision_ = 0;
  uint64_t lifetime_seconds_ = 0;
};

}  // namespace

StatusOr<ArrivalReport> WaitForArrival(const ArrivalOptions& options) {
  ArrivalReport report{.revision = options.revision};
  for (const bool is_proxy : {false, true}) {
    for (const std::string& url : is_proxy ? options.proxy_urls : options.urls) {
      if (std::ranges::count(report.servers, url, &ServerArrival::url) == 0) {
        report.servers.push_back({url, is_proxy});
      }
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<HttpClient> client, HttpClient::Create());
  ZENITH_RETURN_IF_ERROR(ArrivalMonitor(options, *client, report).WaitForServers());
  return report;
}

}  // namespace zenith
