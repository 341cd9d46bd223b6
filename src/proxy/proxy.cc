#include "proxy/proxy.h"

#include <algorithm>
#include <set>

#include "base/json.h"
#include "base/version.h"
#include "http/peer_protocol.h"
#include "http/protocol.h"
#include "proxy/connection_keeper.h"
#include "proxy/hot_object_detector.h"
#include "proxy/manifest_cache.h"
#include "proxy/metrics.h"
#include "proxy/miss_collapser.h"
#include "proxy/peer_tracker.h"
#include "proxy/purge_follower.h"
#include "proxy/replica_directory.h"
#include "proxy/repository_list.h"
#include "proxy/traces/site_traces.h"
#include "proxy/upstream_error.h"

namespace zenith {
namespace {

constexpr uint64_t kMetadataPaddingBytes = 64 * kKiB;
constexpr uint64_t kMinSpreadBytes = 64 * kKiB;  // Less is not worth a second request.
constexpr int kMaxStatusRequests = 64;
constexpr std::chrono::milliseconds kCacheMetricsInterval{500};

MissRequest MakeMissRequest(std::string upstream_url, const Hash& hash,
                            const HttpRequest& request) {
  constexpr uint64_t kTypicalMetadataBytes = 32 * kKiB;
  const FetchHeader fetch = ParseFetchHeader(request.headers);
  // A worker promotes a request only after a progress report.
  const bool is_speculative = fetch.is_speculative && fetch.needs_progress_reports;
  MissRequest miss{{hash, fetch.object_bytes},
                   {std::move(upstream_url)},
                   is_speculative ? FetchPriority::kSpeculative : FetchPriority::kDemand,
                   GetWorkerFlowId(request)};
  if (miss.object.size == 0) {  // Workers request ranges of packs, and all other objects whole.
    miss.object.size = request.headers.Contains("Range") ? FetchWindow::kTypicalObjectBytes
                                                         : kTypicalMetadataBytes;
  }
  if (request.headers.GetCacheDirective("no-cache")) {
    miss.route.cache_bypass =
        request.query.empty() ? CacheBypass::kRevalidate : CacheBypass::kUniqueUrl;
  }
  return miss;
}

bool ReportProgress(const HttpResponder& responder, uint64_t bytes_per_second) {
  HttpHeaders headers;
  headers.Add(kUpstreamRateHeader, std::to_string(bytes_per_second));
  responder.SendInterim(std::move(headers));
  return !responder.IsDisconnected();
}

class SiteProxy final : public Proxy {
 public:
  SiteProxy(const ProxyOptions& options, std::shared_ptr<ReplicaDirectory> directory,
            std::unique_ptr<DiskCache> disk_cache, std::unique_ptr<HttpClient> client,
            std::unique_ptr<HttpClient> object_client, std::unique_ptr<HttpClient> trace_client)
      : directory_(std::move(directory)),
        hot_objects_(options.hot_bytes_per_second),
        peer_tracker_(static_cast<double>(options.peer_threshold)),
        cache_(std::move(disk_cache)),
        client_(std::move(client)),
        object_client_(std::move(object_client)),
        repositories_(options.cache_directory + "/repositories"),
        traces_(options, cache_, misses_, std::move(trace_client)),
        purges_(options, &manifests_, &cache_, client_.get()) {
    for (const Url& sibling : options.siblings) sibling_urls_.push_back(sibling.ToString());
    const bool warms_up = options.warms_up_connections;
    for (const Url& url : options.allowed_upstreams) FollowUpstream(url.ToString(), warms_up, {});
    directory_->Start(manifests_, *client_,
                      [this, warms_up](const std::string& url, const std::stop_token& stop_token) {
                        FollowUpstream(url, warms_up, stop_token);
                        traces_.FollowRepository(url, stop_token);
                      });
    for (const std::string& text : repositories_.initial_urls()) {
      const std::string_view origin = GetUrlOrigin(text);
      if (directory_->ResolveUrl(origin, text.substr(origin.size())) != text) continue;
      manifests_.FollowUpstream(text, /*is_configured=*/false);
      traces_.FollowRepository(text);
    }
    ReportCacheMetrics({});
  }

  ~SiteProxy() override {
    server_.reset();
    directory_->Stop();
    purges_.Stop();
    traces_.Stop();
    manifests_.Stop();
    client_->Stop();
    object_client_->Stop();
  }

  Status Listen(const ProxyOptions& options) {
    HttpServerOptions server_options{.listen_address = options.listen_address,
                                     .thread_count = options.thread_count,
                                     .max_connections = options.max_connections,
                                     .max_body_bytes = kMaxTraceMessageBytes,
                                     .congestion_control = kLanCongestionControl};
    server_options.response_headers.Add(kProxyHeader, "1");
    server_options.response_headers.Add("Connection", kProxyHeader);
    ZENITH_ASSIGN_OR_RETURN(server_,
                            HttpServer::Start(std::move(server_options),
                                              std::bind_front(&SiteProxy::RouteRequest, this)));
    return OkStatus();
  }

  std::string url() const override { return server_->url(); }

 private:
  void FollowUpstream(const std::string& url, bool warms_up, const std::stop_token& stop_token) {
    manifests_.FollowUpstream(url, /*is_configured=*/true, stop_token);
    KeepConnectionsOpen(*client_, {.upstream_url = url, .stop_token = stop_token});
    for (const auto& [object_class, padding_bytes] :
         {std::pair(ObjectClass::kPack, kPaddingBytes),
          std::pair(ObjectClass::kMetadata, kMetadataPaddingBytes)}) {
      KeepConnectionsOpen(*object_client_,
                          {url, GetWarmConnectionCount(object_class), warms_up ? padding_bytes : 0,
                           static_cast<int>(object_class), stop_token});
    }
  }

  // Every proxy of a site fetches what a new mount needs, so each can replace one that has failed.
  void HandleRevision(const std::string& upstream_url, const Manifest& manifest) {
    traces_.RecordManifest(upstream_url, manifest);
    misses_.Prefetch(upstream_url, {{manifest.key_list, manifest.root}},
                     FetchPriority::kSpeculative);
    repositories_.Save([this] { return manifests_.ListFollowedUrls(); });
  }

  void RouteRequest(HttpRequest request, const HttpResponder& responder) {
    if (request.origin.empty() && request.method == "POST" && request.path == kPeersUrlPath) {
      return responder.Send(peer_tracker_.HandleRequest(request));
    }
    if (request.origin.empty()) return responder.Send(HandleDirectRequest(request));
    const std::optional<ObjectUrlPath> object = ParseObjectUrlPath(request.path);
    const std::string_view path = request.path;
    const std::string_view prefix = object ? object->prefix : path.substr(0, path.rfind('/'));
    const std::string_view resource = path.substr(prefix.size());
    std::optional<std::string> upstream_url = directory_->ResolveUrl(request.origin, prefix);
    if (!upstream_url) {
      metrics_.refused_requests.Increment();
      return responder.Send(MakeTextResponse(
          403,
          Quote(request.origin + request.path) + " is not below an --allow URL of this proxy"));
    }
    if (resource == kTracesUrlPath && (request.method == "GET" || request.method == "POST")) {
      return traces_.HandleRequest(*upstream_url, std::move(request), responder);
    }
    if (object) traces_.RecordObjectRequest(*upstream_url, object->hash, request);
    if (request.method == "POST" && resource == kPrefetchUrlPath) {
      return responder.Send(AcceptHints(*upstream_url, request));
    }
    if (request.method != "GET") {
      HttpResponse response = MakeTextResponse(405, "this proxy forwards only GET and HEAD");
      response.headers.Add("Allow", "GET, HEAD");
      return responder.Send(std::move(response));
    }
    if (object) return ServeObject(*std::move(upstream_url), object->hash, request, responder);
    if (resource == kManifestUrlPath)
      return manifests_.HandleRequest(*upstream_url, request, responder);
    if (resource == kStatusUrlPath || resource == kHealthUrlPath) {
      return ForwardStatusRequest(upstream_url->append(resource), responder);
    }
    responder.Send(MakeTextResponse(404, Quote(path) + " is not a part of a repository"));
  }

  HttpResponse HandleDirectRequest(const HttpRequest& request) const {
    if (request.path != kStatusUrlPath) {
      return MakeTextResponse(
          404, "this is a forward proxy: pass its URL to --proxy, not as a repository URL");
    }
    std::optional<uint64_t> highest_revision;
    std::set<std::string> repository_names;
    nlohmann::json upstreams = nlohmann::json::array();
    for (const ManifestCache::UpstreamStatus& status : manifests_.GetUpstreamStatuses()) {
      nlohmann::json& upstream = upstreams.emplace_back(nlohmann::json{{"url", status.url}});
      if (status.revision) {
        upstream["revision"] = *status.revision;
        upstream["repository"] = status.repository_name;
        upstream["purge_revision"] = purges_.GetCompletedRevision(status.url);
        repository_names.insert(status.repository_name);
      }
      if (!status.last_result.ok()) upstream["error"] = GetMessage(status.last_result);
      highest_revision = std::max(highest_revision, status.revision);
    }
    if (repository_names.size() > 1) highest_revision.reset();
    const CacheCheckProgress checks = cache_.RequestCheck();
    const DiskCacheStatistics cache = cache_.GetStatistics();
    return MakeJsonResponse(
        200,
        SerializeJson({{"role", "proxy"},
                       {"version", GetVersion()},
                       {"revision", highest_revision ? nlohmann::json(*highest_revision) : nullptr},
                       {"upstreams", upstreams},
                       {"can_purge", true},
                       {"prefetch", traces_.DescribePushes()},
                       {"cache_objects", cache.entry_count},
                       {"cache_used_bytes", cache.used_bytes},
                       {"cache_evicted_bytes", cache.evicted_bytes},
                       {"cache_removed_bytes", cache.removed_bytes},
                       {"cache_requested_check", checks.requested_number},
                       {"cache_completed_check", checks.completed_number},
                       {"cache_failed_writes", cache.failed_write_count},
                       {"cache_capacity_bytes", cache.capacity_bytes}}));
  }

  HttpResponse AcceptHints(const std::string& upstream_url, const HttpRequest& request) {
    const StatusOr<std::vector<PrefetchHint>> hints = DecodePrefetchHints(request.body);
    if (!hints.ok()) return MakeErrorResponse(hints.status());
    if (request.headers.Contains(kPromoteHeader)) {
      misses_.Prefetch(upstream_url, *hints, FetchPriority::kDemand, GetWorkerFlowId(request));
    } else {
      misses_.Prefetch(upstream_url, *hints,
                       request.headers.Contains(kBackgroundHeader) ? FetchPriority::kBackground
                                                                   : FetchPriority::kSpeculative);
    }
    return MakeTextResponse(202, "accepted");
  }

  void ServeObject(std::string upstream_url, const Hash& hash, const HttpRequest& request,
                   const HttpResponder& responder) {
    const bool bypasses_caches = request.headers.GetCacheDirective("no-cache").has_value();
    if (!bypasses_caches) {
      if (const std::optional<HttpBody> object = cache_.Find(hash)) {
        return responder.Send(MakeResponse(hash, request.headers, *object, true));
      }
    }
    MissWaiter waiter;
    waiter.on_result = [this, hash, headers = request.headers,
                        responder](const StatusOr<MissResult>& result) {
      if (!result.ok()) {
        metrics_.errors.Increment();
        return responder.Send(MakeUpstreamErrorResponse(result.status()));
      }
      const bool is_hit = result->upstream_url.empty();
      HttpResponse response = MakeResponse(hash, headers, result->body, is_hit);
      if (!is_hit) response.headers.Add(kUpstreamHeader, result->upstream_url);
      responder.Send(std::move(response));
    };
    if (ParseFetchHeader(request.headers).needs_progress_reports) {
      waiter.report_progress = std::bind_front(&ReportProgress, responder);
    }
    MissRequest miss = MakeMissRequest(std::move(upstream_url), hash, request);
    const auto owner = std::ranges::find(sibling_urls_, request.headers.Get(kOwnerHeader));
    if (owner != sibling_urls_.end() && !bypasses_caches) miss.route.sibling_url = *owner;
    misses_.Fetch(std::move(miss), std::move(waiter));
  }

  HttpResponse MakeResponse(const Hash& hash, const HttpHeaders& request_headers,
                            const HttpBody& object, bool is_hit) {
    HttpResponse response = MakeObjectResponse(request_headers, object);
    const uint64_t size = response.body.size();
    const bool is_hot =
        !sibling_urls_.empty() && hot_objects_.RecordRequest(hash, size, GetMonotonicTime());
    if (is_hot && size >= kMinSpreadBytes && request_headers.Contains(kMaySpreadHeader)) {
      metrics_.spread_requests.Increment();
      return MakeTextResponse(kSpreadStatus, "the object is hot; ask any proxy of the site");
    }
    (is_hit ? metrics_.hits : metrics_.misses).Increment();
    response.headers.Add(kCacheHeader, is_hit ? kCacheHit : kCacheMiss);
    if (is_hot) response.headers.Add(kHotHeader, "1");
    return response;
  }

  void ForwardStatusRequest(const std::string& url, const HttpResponder& responder) {
    if (++status_request_count_ > kMaxStatusRequests) {
      --status_request_count_;
      return responder.Send(MakeTextResponse(503, "too many status requests are in progress"));
    }
    client_->Start(
        {.url = url, .max_response_bytes = kMiB, .total_timeout = std::chrono::seconds(10)},
        [this, url, responder](StatusOr<HttpClientResponse> result) {
          --status_request_count_;
          if (const Status status = CheckUpstreamResult(url, result); !status.ok()) {
            return responder.Send(MakeUpstreamErrorResponse(status));
          }
          HttpResponse response = MakeJsonResponse(200, std::move(result->body));
          if (const auto type = result->headers.Get("Content-Type")) {
            response.headers.Set("Content-Type", *type);
          }
          responder.Send(std::move(response));
        });
  }

  void ReportCacheMetrics(const DiskCacheStatistics& previous) {
    const DiskCacheStatistics current = cache_.GetStatistics();
    const auto get_increase = [&](uint64_t DiskCacheStatistics::*field) {
      return static_cast<double>(current.*field - previous.*field);
    };
    metrics_.cache_used_bytes.Set(static_cast<double>(current.used_bytes));
    metrics_.cache_capacity_bytes.Set(static_cast<double>(current.capacity_bytes));
    metrics_.cache_evicted_bytes.Increment(get_increase(&DiskCacheStatistics::evicted_bytes));
    metrics_.cache_corrupt_entries.Increment(
        get_increase(&DiskCacheStatistics::corrupt_entry_count));
    metrics_.cache_write_failures.Increment(get_increase(&DiskCacheStatistics::failed_write_count));
    client_->Schedule(kCacheMetricsInterval, [this, current] { ReportCacheMetrics(current); });
  }

  ProxyMetrics& metrics_ = ProxyMetrics::Get();
  const std::shared_ptr<ReplicaDirectory> directory_;
  std::vector<std::string> sibling_urls_;
  HotObjectDetector hot_objects_;
  PeerTracker peer_tracker_;
  std::atomic<int> status_request_count_{0};
  ProxyCache cache_;
  const std::unique_ptr<HttpClient> client_;
  // Separate, so that no long poll occupies a connection that has left slow start.
  const std::unique_ptr<HttpClient> object_client_;
  ManifestCache manifests_{client_.get(), std::bind_front(&SiteProxy::HandleRevision, this)};
  MissCollapser misses_{&cache_, object_client_.get()};
  RepositoryList repositories_;
  SiteTraces traces_;
  PurgeFollower purges_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace

StatusOr<std::unique_ptr<Proxy>> Proxy::Start(const ProxyOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(auto cache, DiskCache::Open({.directory = options.cache_directory,
                                                       .max_bytes = options.cache_bytes,
                                                       .max_entries = 14'000'000,
                                                       .checks_residency = true}));
  const auto directory = std::make_shared<ReplicaDirectory>(options);
  const auto check_redirect = [directory](const Url& target) {
    if (directory->MayRedirectTo(target)) return OkStatus();
    return PermissionDeniedError("it is not below an --allow URL of this proxy");
  };
  const HttpClientOptions client_options{
      .max_idle_connections = 2048, .ca_file = options.ca_file, .check_redirect = check_redirect};
  ZENITH_ASSIGN_OR_RETURN(auto client, HttpClient::Create(client_options));
  ZENITH_ASSIGN_OR_RETURN(auto object_client, HttpClient::Create(client_options));
  ZENITH_ASSIGN_OR_RETURN(auto trace_client, HttpClient::Create(client_options));
  auto proxy = std::make_unique<SiteProxy>(options, directory, std::move(cache), std::move(client),
                                           std::move(object_client), std::move(trace_client));
  ZENITH_RETURN_IF_ERROR(proxy->Listen(options));
  return proxy;
}

}  // namespace zenith
