#include "fetch/fetcher.h"

#include <algorithm>
#include <future>
#include <utility>

#include "base/mutex.h"
#include "base/signing.h"
#include "fetch/latency_prober.h"
#include "fetch/pending_fetches.h"
#include "fetch/site_shard.h"
#include "format/manifest.h"
#include "http/url.h"

namespace zenith {
namespace {

StatusOr<std::vector<std::string>> NormalizeUrls(const std::vector<std::string>& lists) {
  std::vector<std::string> urls;
  for (const std::string& list : lists) {
    for (const std::string_view text : SplitText(list, ',')) {
      ZENITH_ASSIGN_OR_RETURN(std::string url, NormalizeUrl(text));
      if (std::ranges::find(urls, url) == urls.end()) urls.push_back(std::move(url));
    }
  }
  return urls;
}

// `allowed_urls` are normalized.
Status CheckRedirect(const SourceSelector& selector, std::vector<std::string> allowed_urls,
                     const Url& target) {
  for (SourceStatus& replica : selector.GetReplicaStatuses()) {
    allowed_urls.push_back(std::move(replica.url));
  }
  for (const std::string& url : allowed_urls) {
    if (ParseUrl(url).value_or(Url()).authority.host == target.authority.host) return OkStatus();
  }
  return PermissionDeniedError("pass --allow-redirect {} to follow it", target.authority.host);
}

// A slow response is no proof of a miss, since an overloaded cache is slow too. Counting its hits
// as misses would add speculative requests to its load.
bool HasWaitedForWan(const HttpClientResponse& response, const SourceSelector& selector) {
  constexpr std::chrono::milliseconds kMinWanLatency{8};
  const HttpHeaders& headers = response.headers;
  if (IsFromZenithProxy(headers)) return headers.Get(kCacheHeader) == kCacheMiss;
  if (response.time_to_first_byte < kMinWanLatency || headers.Contains("Age") ||
      headers.Get("X-Cache").value_or("").starts_with("HIT")) {
    return false;
  }
  const int best_replica = selector.RankReplicas().front();
  const SourceStatus replica = selector.GetReplicaStatuses()[best_replica];
  return replica.latency.value_or(kMinWanLatency) >= kMinWanLatency;
}

class FetcherImpl final : public Fetcher {
 public:
  FetcherImpl(FetcherOptions options, std::unique_ptr<SourceSelector> selector,
              std::unique_ptr<HttpClient> http)
      : options_(std::move(options)),
        owned_selector_(std::move(selector)),
        http_(std::move(http)) {}
  ~FetcherImpl() override { Stop(); }

  std::shared_ptr<FetchCall> FetchObject(const ObjectRef& object, FetchPolicy policy,
                                         BytesCallback callback) override {
    return FetchBytes(object, {}, policy, std::move(callback));
  }
  std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack, std::vector<BlockRange> blocks,
                                         FetchPolicy policy, BytesCallback callback) override;
  void FetchManifest(const ManifestRequest& request, ManifestCallback callback) override;
  void SendHints(std::span<const ObjectPart> objects, HintPriority priority) override {
    hint_sender_.Send(objects, priority, fetches_.worker_id());
  }
  void SendRequest(HttpClientRequest request, HttpClient::Callback callback) override;
  void Schedule(Duration delay, std::function<void()> task) override {
    http_->Schedule(std::chrono::ceil<std::chrono::milliseconds>(delay), std::move(task));
  }
  void Stop() override;
  SourceSelector& sources() override { return selector_; }
  MonotonicTime GetLastMissTime() const override { return last_miss_time_; }
  bool IsLinkSlow() const override { return fetches_.IsLinkSlow(); }
  FetchStatistics GetStatistics() const override;

 private:
  // Empty `blocks` mean the whole object.
  std::shared_ptr<FetchCall> FetchBytes(const ObjectRef& object, std::span<const BlockRange> blocks,
                                        FetchPolicy policy, BytesCallback callback);
  void RecordDelivery(const Hash& object, const TransferResult& result);
  FetchedManifest ConvertManifestResult(const ManifestRequest& request,
                                        const TransferResult& result);

  const FetcherOptions options_;
  const std::unique_ptr<SourceSelector> owned_selector_;
  SourceSelector& selector_ = *owned_selector_;
  const std::shared_ptr<HttpClient> http_;  // Uses `selector_` until Stop.
  Mutex stop_mutex_;                        // Serializes concurrent calls of Stop.
  FetchCounters counters_;
  std::atomic<MonotonicTime> last_miss_time_;
  std::atomic<bool> has_sent_request_ = false;
  std::atomic<size_t> manifest_request_count_ = 0;
  HintSender hint_sender_{*http_, selector_, counters_};
  PendingFetches fetches_{http_,        options_,
                          selector_,    counters_,
                          hint_sender_, std::bind_front(&FetcherImpl::RecordDelivery, this)};
  LatencyProber latency_prober_{*http_, selector_};
  // Differs between workers, so that their polls spread over the proxies.
  const Hash manifest_key_ = Hash::FromBytes(GenerateRandomBytes(Hash::kSize));
};

std::shared_ptr<FetchCall> FetcherImpl::FetchBlocks(const ObjectRef& pack,
                                                    std::vector<BlockRange> blocks,
                                                    FetchPolicy policy, BytesCallback callback) {
  ZENITH_CHECK(!blocks.empty());
  if (!selector_.IsZenithProxy(selector_.RankProxies(pack.hash).front())) blocks.clear();
  return FetchBytes(pack, blocks, policy, std::move(callback));
}

std::shared_ptr<FetchCall> FetcherImpl::FetchBytes(const ObjectRef& object,
                                                   std::span<const BlockRange> blocks,
                                                   FetchPolicy policy, BytesCallback callback) {
  auto finish = [callback = std::move(callback)](const StatusOr<TransferResult>& result) {
    if (!result.ok()) return callback(result.status());
    callback(FetchedBytes{result->body, result->range ? result->range->offset : 0, !result->range});
  };
  return fetches_.StartCall(
      {.url_path = MakeObjectUrlPath(object.hash),
       .key = object.hash,
       .max_bytes = object.size,
       .range = blocks.empty() ? std::nullopt : std::optional(GetCoveredRange(blocks)),
       .range_blocks = ListBlockReferences(blocks),
       .timeout = options_.timeout},
      policy, std::move(finish));
}

void FetcherImpl::RecordDelivery(const Hash& object, const TransferResult& result) {
  const HttpClientResponse& response = result.response;
  counters_.fetched_bytes.Add(result.body.view.size());
  if (response.headers.Get(kCacheHeader) == kCacheMiss) counters_.proxy_misses.Add();
  if (HasWaitedForWan(response, selector_)) last_miss_time_ = GetMonotonicTime();
  if (response.headers.Contains(kHotHeader)) selector_.ReportHotObject(object);
}

void FetcherImpl::SendRequest(HttpClientRequest request, HttpClient::Callback callback) {
  std::vector<int> proxies = selector_.RankProxies(manifest_key_);
  // Only the first proxy counts the worker.
  if (request.url == kWorkerReportUrlPath) {
    std::stable_partition(proxies.begin(), proxies.end(), [&](int proxy) {
      return selector_.TakesReports(proxy) && !selector_.IsBackupProxy(proxy) &&
             selector_.IsProxyHealthy(proxy);
    });
  }
  const int replica = selector_.RankReplicas().front();
  // Send no trace report to a backup proxy, which would then push this site's releases to its own
  // site.
  if (request.method != "GET" && selector_.IsBackupProxy(proxies.front())) {
    return callback(UnavailableError("no primary proxy works"));
  }
  const auto address_request = [this, request](Route route) {
    HttpClientRequest target = MakeRouteRequest(selector_, route, request.url);
    HttpClientRequest addressed = request;
    addressed.url = std::move(target.url);
    addressed.proxy_url = std::move(target.proxy_url);
    AddShardHeader(options_.proxy_urls, route.proxy, addressed.headers);
    return addressed;
  };
  // Every proxy of the site must learn its shard, and which releases the site runs.
  const bool is_first_request = !has_sent_request_.exchange(true);
  for (const int proxy : std::span(proxies).subspan(1)) {
    if (proxy == kDirect || selector_.IsBackupProxy(proxy) || !selector_.IsProxyHealthy(proxy))
      continue;
    if (request.method == "POST" ? !selector_.IsZenithProxy(proxy) : !is_first_request) continue;
    HttpClientRequest copy = address_request({proxy, replica});
    if (copy.method == "GET") copy.method = "HEAD";
    copy.headers.Add(kCopyHeader, "1");
    http_->Start(std::move(copy), [this, proxy](const StatusOr<HttpClientResponse>& response) {
      if (!response.ok()) return;
      selector_.ReportProxyKind(proxy, IsFromZenithProxy(response->headers));
      selector_.SetTakesReports(proxy, response->headers.Contains(kReportIntervalHeader));
    });
  }
  if (request.method != "GET") {
    http_->Start(address_request({proxies.front(), replica}), std::move(callback));
    return;
  }
  auto finish = [callback = std::move(callback)](StatusOr<TransferResult> result) {
    if (!result.ok()) return callback(result.status());
    result->response.body = result->body.view;
    callback(std::move(result->response));
  };
  fetches_.StartCall({.kind = TransferKind::kAuxiliary,
                      .key = manifest_key_,
                      .only_replica = replica,
                      .make_auxiliary_request = address_request},
                     FetchPriority::kDemand, std::move(finish));
}

void FetcherImpl::FetchManifest(const ManifestRequest& request, ManifestCallback callback) {
  TransferRequest transfer_request{
      .kind = TransferKind::kManifest,
      .url_path = request.long_poll ? MakeLongPollUrlPath(*request.long_poll)
                                    : std::string(kManifestUrlPath),
      .key = manifest_key_,
      .max_bytes = kMaxManifestBytes,
      .timeout = request.timeout.value_or(options_.timeout),
      .cache_bypass = request.bypass_cache ? CacheBypass::kRevalidate : CacheBypass::kNone,
      .only_replica = request.replica,
      .allow_stale = request.allow_stale,
      .allow_backup_proxies = request.allow_backup_proxies,
      .excluded_proxies = request.excluded_proxies,
      .max_age = request.max_age,
      .proxy_rotation = manifest_request_count_++,
      .server_wait = request.long_poll ? request.long_poll->wait : Duration(0)};
  auto measure_and_finish =
      [this, request, callback = std::move(callback)](const StatusOr<TransferResult>& result) {
        if (!result.ok()) return callback(result.status());
        const auto finish = [=, this] { callback(ConvertManifestResult(request, *result)); };
        const int proxy = result->route.proxy;
        if (selector_.replica_count() == 1 || proxy == kDirect || selector_.IsZenithProxy(proxy))
          return finish();
        latency_prober_.RunAfterProbing(result->route, finish);
      };
  fetches_.StartCall(std::move(transfer_request), FetchPriority::kDemand,
                     std::move(measure_and_finish));
}

FetchedManifest FetcherImpl::ConvertManifestResult(const ManifestRequest& request,
                                                   const TransferResult& result) {
  const HttpHeaders& headers = result.response.headers;
  const bool is_from_zenith_proxy = IsFromZenithProxy(headers);
  const std::optional<uint64_t> age_seconds = headers.GetNumber("Age");
  if (result.route.proxy != kDirect)
    selector_.SetTakesReports(result.route.proxy, headers.Contains(kReportIntervalHeader));
  if (const auto interval_ms = headers.GetNumber(kReportIntervalHeader))
    selector_.SetReportIntervalMs(*interval_ms);
  if (const auto latency_ms = headers.GetNumber(kUpstreamLatencyHeader)) {
    selector_.ReportReplicaLatency(
        request.replica, std::chrono::milliseconds(std::min<uint64_t>(*latency_ms, 60'000)));
  } else if (!request.long_poll && result.route.proxy == kDirect) {
    selector_.ReportReplicaLatency(request.replica, result.response.time_to_first_byte);
  }
  return FetchedManifest{
      .text = std::string(result.body.view),
      .age = std::chrono::seconds(std::min(age_seconds.value_or(0), kMaxLifetimeSeconds)),
      .is_from_zenith_proxy = is_from_zenith_proxy,
      .evidence = ParseManifestEvidence(headers),
      .proxy = result.route.proxy};
}

void FetcherImpl::Stop() {
  const MutexLock lock(stop_mutex_);
  http_->Stop();
  fetches_.CancelAll();
  latency_prober_.Flush();
}

FetchStatistics FetcherImpl::GetStatistics() const {
  return {.request_count = counters_.requests.value(),
          .fetched_bytes = counters_.fetched_bytes.value(),
          .failed_request_count = counters_.failed_requests.value(),
          .verification_failure_count = counters_.verification_failures.value(),
          .hedged_request_count = counters_.hedged_requests.value(),
          .proxy_miss_count = counters_.proxy_misses.value(),
          .hinted_bytes = counters_.hinted_bytes.value()};
}

// Calls `start` with a callback, and returns what that callback receives.
template <typename Result, typename Start>
StatusOr<Result> WaitForResult(const Start& start) {
  const auto promise = std::make_shared<std::promise<StatusOr<Result>>>();
  std::future<StatusOr<Result>> future = promise->get_future();
  start([promise](const StatusOr<Result>& result) { promise->set_value(result); });
  return future.get();
}

}  // namespace

std::vector<ObjectRef> ListBlockReferences(std::span<const BlockRange> blocks) {
  std::vector<ObjectRef> references;
  references.reserve(blocks.size());
  for (const BlockRange& block : blocks) references.push_back({block.hash, block.size});
  return references;
}

StatusOr<std::unique_ptr<Fetcher>> Fetcher::Create(FetcherOptions options) {
  ZENITH_ASSIGN_OR_RETURN(options.replica_urls, NormalizeUrls(options.replica_urls));
  ZENITH_ASSIGN_OR_RETURN(options.proxy_urls, NormalizeUrls(options.proxy_urls));
  if (options.replica_urls.empty()) return InvalidArgumentError("no repository URL was given");
  ZENITH_ASSIGN_OR_RETURN(options.backup_proxy_urls, NormalizeUrls(options.backup_proxy_urls));
  if (options.proxy_urls.empty() && !options.backup_proxy_urls.empty()) {
    return InvalidArgumentError("--backup-proxy needs --proxy");
  }
  if (options.timeout <= Duration(0)) return InvalidArgumentError("timeout must be positive");
  ZENITH_CHECK(options.max_concurrent_fetches > 0);
  ZENITH_ASSIGN_OR_RETURN(const auto redirect_urls, NormalizeUrls(options.redirect_hosts));
  auto selector = std::make_unique<SourceSelector>(options.replica_urls, options.proxy_urls,
                                                   options.allow_direct, options.backup_proxy_urls);
  const auto check_redirect = std::bind_front(&CheckRedirect, std::cref(*selector), redirect_urls);
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http,
                          HttpClient::Create({.check_redirect = check_redirect,
                                              .max_poll_time = options.max_poll_time}));
  return std::make_unique<FetcherImpl>(std::move(options), std::move(selector), std::move(http));
}

StatusOr<std::string> Fetcher::GetObject(const ObjectRef& object) {
  ZENITH_ASSIGN_OR_RETURN(const FetchedBytes fetched, WaitForResult<FetchedBytes>([&](auto done) {
                            FetchObject(object, FetchPriority::kDemand, std::move(done));
                          }));
  return std::string(fetched.bytes.view);
}

StatusOr<FetchedManifest> Fetcher::GetManifest(const ManifestRequest& request) {
  return WaitForResult<FetchedManifest>(
      [&](auto done) { FetchManifest(request, std::move(done)); });
}

}  // namespace zenith
