#include "proxy/proxy.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/byte_stream.h"
#include "base/json.h"
#include "base/version.h"
#include "http/peer_protocol.h"
#include "http/protocol.h"
#include "proxy/connection_keeper.h"
#include "proxy/manifest_cache.h"
#include "proxy/metrics.h"
#include "proxy/object_server.h"
#include "proxy/peer_tracker.h"
#include "proxy/purge_follower.h"
#include "proxy/replica_directory.h"
#include "proxy/repository_list.h"
#include "proxy/siblings/sibling_follower.h"
#include "proxy/site_reporter.h"
#include "proxy/traces/site_traces.h"
#include "proxy/upstream_error.h"

namespace zenith {
namespace {

constexpr int kMaxStatusRequests = 64;
constexpr size_t kMaxRepositoriesHeaderBytes = 32 * kKiB;
constexpr std::chrono::milliseconds kCacheMetricsInterval{500};

// Bounds the idle upstream connections, so that they leave most descriptors to workers and files.
int GetMaxIdleConnectionCount() {
  return static_cast<int>(std::min<int64_t>(2048, sysconf(_SC_OPEN_MAX) / 4));
}

// Returns the fraction of GetWarmConnectionCount that fits that bound for each upstream.
double GetWarmConnectionFraction(const ProxyOptions& options) {
  constexpr size_t kTypicalPublishedReplicaCount = 4;
  const size_t upstream_count = options.allowed_upstreams.size() +
                                kTypicalPublishedReplicaCount * options.trusted_roots.size();
  const int connection_count =
      GetWarmConnectionCount(ObjectClass::kPack) + GetWarmConnectionCount(ObjectClass::kMetadata);
  return std::min(
      1.0, GetMaxIdleConnectionCount() / static_cast<double>(upstream_count * connection_count));
}

class SiteProxy final : public Proxy {
 public:
  SiteProxy(const ProxyOptions& options, std::shared_ptr<ReplicaDirectory> directory,
            std::unique_ptr<DiskCache> disk_cache, std::unique_ptr<HttpClient> client,
            std::unique_ptr<HttpClient> object_client, std::unique_ptr<HttpClient> trace_client)
      : warm_connection_fraction_(GetWarmConnectionFraction(options)),
        directory_(std::move(directory)),
        peer_tracker_(options.peer_threshold),
        suspects_(options.cache_directory),
        cache_(std::move(disk_cache), &suspects_),
        client_(std::move(client)),
        object_client_(std::move(object_client)),
        reporter_(options, *client_),
        purge_record_(options.cache_directory),
        siblings_(options.siblings, purge_record_),
        shared_objects_(parts_, options.siblings.empty() ? 0 : options.cache_bytes / 2),
        fetcher_(options, parts_, misses_, *object_client_),
        objects_(options, parts_, fetcher_, shared_objects_),
        repositories_(options.cache_directory + "/repositories"),
        traces_(options, parts_, fetcher_, shared_objects_, std::move(trace_client),
                std::bind_front(&SiteReporter::RecordTrace, &reporter_)),
        purges_(options, &manifests_, &cache_, &purge_record_, &suspects_, client_.get(),
                &shared_objects_, [this](const std::string& url) { FollowIfAllowed(url); }) {
    const bool warms_up = options.warms_up_connections;
    for (const Url& url : options.allowed_upstreams) FollowUpstream(url.ToString(), warms_up, {});
    directory_->Start(manifests_, *client_,
                      [this, warms_up](const std::string& url, const std::stop_token& stop_token) {
                        FollowUpstream(url, warms_up, stop_token);
                        traces_.FollowRepository(url, stop_token);
                      });
    for (const std::string& text : repositories_.initial_urls()) {
      if (FollowIfAllowed(text)) traces_.FollowRepository(text);
    }
    reporter_.Start({[this] { return manifests_.GetUpstreamStatuses(); },
                     [this] { return traces_.ListPushes(); }});
    ReportCacheMetrics({});
  }

  ~SiteProxy() override {
    server_.reset();
    reporter_.Stop();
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
    reporter_.AddResponseHeaders(server_options.response_headers);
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
      const auto connection_count =
          static_cast<int>(warm_connection_fraction_ * GetWarmConnectionCount(object_class));
      KeepConnectionsOpen(*object_client_, {url, connection_count, warms_up ? padding_bytes : 0,
                                            static_cast<int>(object_class), stop_token});
    }
  }

  bool FollowIfAllowed(const std::string& url) {
    const std::string_view origin = GetUrlOrigin(url);
    if (directory_->ResolveUrl(origin, url.substr(origin.size())) != url) return false;
    manifests_.FollowUpstream(url, /*is_configured=*/false);
    return true;
  }

  HttpResponse MakeSharedObjectResponse(const LogCursor& cursor) const {
    const SharedObjectPage page = shared_objects_.ReadPage(cursor);
    HttpResponse response{200, {}, HttpBody::FromString(EncodeSharedObjectPage(page))};
    if (page.objects.empty()) return response;
    std::string urls;
    for (const ManifestCache::UpstreamStatus& status : manifests_.GetUpstreamStatuses()) {
      if (status.revision && urls.size() + status.url.size() < kMaxRepositoriesHeaderBytes)
        urls += (urls.empty() ? "" : " ") + status.url;
    }
    response.headers.Add(kRepositoriesHeader, urls);
    return response;
  }

  // Every proxy of a site fetches what a new mount needs, so each can replace one that has failed.
  void HandleRevision(const std::string& upstream_url, const Manifest& manifest) {
    traces_.RecordManifest(upstream_url, manifest);
    reporter_.RecordManifest(upstream_url, manifest);
    fetcher_.Prefetch(upstream_url, {{manifest.key_list}, {manifest.root}},
                      FetchPriority::kSpeculative);
    repositories_.Save([this] { return manifests_.ListFollowedUrls(); });
  }

  void RouteRequest(HttpRequest request, const HttpResponder& responder) {
    if (request.origin.empty() && request.method == "POST" && request.path == kPeersUrlPath) {
      return responder.Send(peer_tracker_.HandleAnnouncement(request));
    }
    if (request.origin.empty() && request.method == "POST" && request.path == kClaimsUrlPath) {
      return responder.Send(peer_tracker_.HandleClaim(request));
    }
    if (request.origin.empty() && request.method == "POST" &&
        request.path == kAbsentObjectsUrlPath) {
      return handle_presence_query_(std::move(request), responder);
    }
    const std::optional<ObjectUrlPath> object = ParseObjectUrlPath(request.path);
    const std::optional<std::string_view> own_url = request.headers.Get(kSiblingHeader);
    if (own_url) {
      siblings_.SetOwnUrl(*own_url);
      const auto requirement = request.headers.Get(kPurgeRequirementHeader).value_or("");
      if (!purge_record_.MeetsRequirement(requirement)) {
        return responder.Send(MakeTextResponse(409, "it has not completed the same purges yet"));
      }
    }
    if (request.origin.empty() && object && object->prefix == kSiblingUrlPath) {
      return objects_.ServeCachedObject(object->hash, request, responder);
    }
    if (request.origin.empty()) return responder.Send(HandleDirectRequest(request));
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
    if (!object && reporter_.TryHandleRequest(*upstream_url, resource, request, responder)) return;
    if (resource == kLiveTracesUrlPath && (request.method == "GET" || request.method == "POST")) {
      return traces_.HandleLiveRequest(*upstream_url, std::move(request), responder);
    }
    if (resource == kTracesUrlPath && (request.method == "GET" || request.method == "POST")) {
      return traces_.HandleRequest(*upstream_url, std::move(request), responder);
    }
    if (object && !own_url) traces_.RecordObjectRequest(*upstream_url, object->hash, request);
    if (request.method == "POST" && resource == kPrefetchUrlPath) {
      return responder.Send(objects_.AcceptHints(*upstream_url, request));
    }
    if (request.method != "GET") {
      HttpResponse response = MakeTextResponse(405, "this proxy forwards only GET and HEAD");
      response.headers.Add("Allow", "GET, HEAD");
      return responder.Send(std::move(response));
    }
    if (object)
      return objects_.ServeObject(*std::move(upstream_url), object->hash, request, responder);
    if (resource == kManifestUrlPath)
      return manifests_.HandleRequest(*upstream_url, request, responder);
    if (resource == kStatusUrlPath || resource == kHealthUrlPath) {
      return ForwardStatusRequest(upstream_url->append(resource), responder);
    }
    responder.Send(MakeTextResponse(404, Quote(path) + " is not a part of a repository"));
  }

  HttpResponse CountAbsentObjects(const HttpRequest& request) {
    if (request.body.size() % Hash::kSize != 0 ||
        request.body.size() > kMaxPresenceQueryCount * Hash::kSize) {
      return MakeTextResponse(
          400, fmt::format("the body must be at most {} hashes", kMaxPresenceQueryCount));
    }
    const bool renews = request.GetQueryParameter("renew").has_value();
    uint64_t absent_count = 0;
    for (ByteReader reader(request.body); !reader.IsFullyConsumed();) {
      const Hash hash = reader.ReadHash();
      if (renews) cache_.Renew(hash);
      if (!cache_.EnsureOnDisk(hash)) ++absent_count;
    }
    const Status sync = request.GetQueryParameter("sync") ? cache_.SyncAllEntries() : OkStatus();
    return sync.ok() ? MakeTextResponse(200, std::to_string(absent_count))
                     : MakeErrorResponse(sync);
  }

  HttpResponse HandleDirectRequest(const HttpRequest& request) const {
    if (request.path == kSiblingUrlPath) {
      const auto get_number = [&](std::string_view name) {
        return ParseUint64(request.GetQueryParameter(name).value_or("")).value_or(0);
      };
      return MakeSharedObjectResponse({get_number("instance"), get_number("after")});
    }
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
        const PurgeFollower::CompletedPurge purge = purges_.GetCompletedPurge(status.url);
        upstream["purge_revision"] = purge.revision;
        if (purge.revision > 0) upstream["purge_list"] = purge.list.hash.ToHex();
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
                       {"suspect_objects", suspects_.ListSuspects().size()},
                       {"prefetch", traces_.DescribePushes()},
                       {"siblings", sibling_follower_.DescribeSiblings()},
                       {"cache_objects", cache.entry_count},
                       {"cache_used_bytes", cache.used_bytes},
                       {"cache_evicted_bytes", cache.evicted_bytes},
                       {"cache_removed_bytes", cache.removed_bytes},
                       {"cache_requested_check", checks.requested_number},
                       {"cache_completed_check", checks.completed_number},
                       {"cache_failed_writes", cache.failed_write_count},
                       {"cache_capacity_bytes", cache.capacity_bytes}}));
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
  const double warm_connection_fraction_;
  const std::shared_ptr<ReplicaDirectory> directory_;
  PeerTracker peer_tracker_;
  std::atomic<int> status_request_count_{0};
  SuspectObjects suspects_;
  ProxyCache cache_;
  PartCache parts_{cache_};
  const std::unique_ptr<HttpClient> client_;
  // Separate, so that no long poll occupies a connection that has left slow start.
  const std::unique_ptr<HttpClient> object_client_;
  SiteReporter reporter_;
  PurgeRecord purge_record_;
  SiblingSet siblings_;
  SharedObjectLog shared_objects_;
  ManifestCache manifests_{client_.get(), std::bind_front(&SiteProxy::HandleRevision, this)};
  MissCollapser misses_{&parts_, object_client_.get(), &siblings_, &shared_objects_, &manifests_};
  PartFetcher fetcher_;
  ObjectServer objects_;
  RepositoryList repositories_;
  SiteTraces traces_;
  PurgeFollower purges_;
  // It polls from its constructor on, and a reply can reach every member above.
  SiblingFollower sibling_follower_{
      siblings_, shared_objects_, parts_,
      fetcher_,  *client_,        [this](const std::string& url) { FollowIfAllowed(url); }};
  const HttpHandler handle_presence_query_ =
      MakeBlockingHandler(std::bind_front(&SiteProxy::CountAbsentObjects, this), 2);
  std::unique_ptr<HttpServer> server_;
};

}  // namespace

StatusOr<std::unique_ptr<Proxy>> Proxy::Start(const ProxyOptions& options) {
  RaiseFileDescriptorLimit();  // For the segments of the cache.
  ZENITH_ASSIGN_OR_RETURN(auto cache, DiskCache::Open({.directory = options.cache_directory,
                                                       .max_bytes = options.cache_bytes,
                                                       .max_entries = 14'000'000,
                                                       .checks_residency = true,
                                                       .is_intact = PartCache::IsEntryIntact}));
  const auto directory = std::make_shared<ReplicaDirectory>(options);
  const auto check_redirect = [directory](const Url& target) {
    if (directory->MayRedirectTo(target)) return OkStatus();
    return PermissionDeniedError("it is not below an --allow URL of this proxy");
  };
  const HttpClientOptions client_options{.max_idle_connections = GetMaxIdleConnectionCount(),
                                         .ca_file = options.ca_file,
                                         .check_redirect = check_redirect};
  ZENITH_ASSIGN_OR_RETURN(auto client, HttpClient::Create(client_options));
  ZENITH_ASSIGN_OR_RETURN(auto object_client, HttpClient::Create(client_options));
  ZENITH_ASSIGN_OR_RETURN(auto trace_client, HttpClient::Create(client_options));
  auto proxy = std::make_unique<SiteProxy>(options, directory, std::move(cache), std::move(client),
                                           std::move(object_client), std::move(trace_client));
  ZENITH_RETURN_IF_ERROR(proxy->Listen(options));
  return proxy;
}

}  // namespace zenith
