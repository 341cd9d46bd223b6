#include "fetch/fetcher.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <future>
#include <list>
#include <mutex>
#include <utility>

#include "base/signing.h"
#include "fetch/hint_sender.h"
#include "fetch/transfer.h"
#include "format/manifest.h"
#include "http/url.h"

namespace zenith {
namespace {

constexpr size_t kMaxPendingFetches = 1 << 20;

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

Status VerifyBlocks(std::span<const BlockRange> blocks, std::string_view body) {
  const uint64_t expected_size = GetCoveredRange(blocks).size;
  if (body.size() != expected_size) {
    return DataLossError("range has {} bytes, expected {}", body.size(), expected_size);
  }
  for (const BlockRange& block : blocks) {
    if (ComputeHash(body.substr(block.offset - blocks.front().offset, block.size)) != block.hash) {
      return DataLossError("block at offset {} fails verification", block.offset);
    }
  }
  return OkStatus();
}

// An overloaded cache is slow too. Taking its hits for misses would add speculation to its load.
bool HasWaitedForWan(const HttpClientResponse& response, const SourceSelector& selector) {
  constexpr std::chrono::milliseconds kMinWanLatency{8};
  const HttpHeaders& headers = response.headers;
  if (headers.Contains(kProxyHeader)) return headers.Get(kCacheHeader) == kCacheMiss;
  if (response.time_to_first_byte < kMinWanLatency || headers.Contains("Age") ||
      headers.Get("X-Cache").value_or("").starts_with("HIT")) {
    return false;
  }
  const SourceStatus replica = selector.GetReplicaStatuses()[selector.RankReplicas().front()];
  return replica.latency.value_or(kMinWanLatency) >= kMinWanLatency;
}

Status MakeStoppedError() { return CancelledError("the fetcher has stopped"); }

class FetcherImpl final : public Fetcher {
 public:
  FetcherImpl(FetcherOptions options, std::unique_ptr<HttpClient> http)
      : options_(std::move(options)), http_(std::move(http)) {}
  ~FetcherImpl() override { Stop(); }

  std::shared_ptr<FetchCall> FetchObject(const ObjectRef& object, FetchPolicy policy,
                                         BytesCallback callback) override {
    return StartCall(object, {}, policy, std::move(callback));
  }
  std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack, std::vector<BlockRange> blocks,
                                         FetchPolicy policy, BytesCallback callback) override;
  void FetchManifest(const ManifestRequest& request, ManifestCallback callback) override;
  void SendHints(std::span<const ObjectRef> objects, HintPriority priority) override {
    hint_sender_.Send(objects, priority);
  }
  void Schedule(Duration delay, std::function<void()> task) override {
    http_->Schedule(std::chrono::ceil<std::chrono::milliseconds>(delay), std::move(task));
  }
  void Stop() override;
  SourceSelector& sources() override { return selector_; }
  MonotonicTime GetLastMissTime() const override { return last_miss_time_; }
  void RecordMiss() override { last_miss_time_ = GetMonotonicTime(); }
  FetchStatistics GetStatistics() const override;

 private:
  // The object, and the offset and size of the range; both are 0 for the whole object.
  using Key = std::tuple<ObjectRef, uint64_t, uint64_t>;

  struct PendingFetch {
    TransferRequest request;
    std::vector<BytesCallback> callbacks;
    // Those that arrived after the transfer began. They get a transfer of their own if it fails,
    // since the failure may be older than their request.
    std::vector<BytesCallback> late_callbacks;
    FetchPriority priority = FetchPriority::kDemand;
    bool is_started = false;
  };

  struct Call final : FetchCall, std::enable_shared_from_this<Call> {
    void Promote(FetchPolicy policy) override {
      if (!is_finished) fetcher->Submit(object, blocks, policy, [](const auto&) {});
    }
    void Cancel() override {
      if (is_finished) return;
      fetcher->Schedule({},
                        [self = shared_from_this()] { self->Finish(CancelledError("cancelled")); });
    }
    void Finish(const StatusOr<FetchedBytes>& result) {
      if (!is_finished.exchange(true)) std::exchange(callback, nullptr)(result);
    }

    FetcherImpl* fetcher = nullptr;
    ObjectRef object;
    std::vector<BlockRange> blocks;
    BytesCallback callback;
    std::atomic<bool> is_finished = false;
  };

  std::shared_ptr<FetchCall> StartCall(const ObjectRef& object, std::vector<BlockRange> blocks,
                                       FetchPolicy policy, BytesCallback callback) {
    const auto call = std::make_shared<Call>();
    call->fetcher = this;
    call->object = object;
    call->blocks = blocks;
    call->callback = std::move(callback);
    Submit(object, std::move(blocks), policy, std::bind_front(&Call::Finish, call));
    return call;
  }
  void Submit(const ObjectRef& object, std::vector<BlockRange> blocks, FetchPolicy policy,
              BytesCallback callback);
  std::deque<Key>& GetQueue(FetchPriority priority) {
    return priority == FetchPriority::kDemand ? demand_queue_ : speculative_queue_;
  }
  void RecordDelivery(const Hash& object, const HttpClientResponse& response);
  void StartQueuedFetches();
  void FinishFetch(const Key& key, StatusOr<TransferResult> result);
  StatusOr<FetchedManifest> ConvertManifestResult(const ManifestRequest& request,
                                                  StatusOr<TransferResult> result);

  const FetcherOptions options_;
  const std::unique_ptr<HttpClient> http_;
  SourceSelector selector_{options_.replica_urls, options_.proxy_urls, options_.allow_direct};
  FetchCounters counters_;
  std::atomic<MonotonicTime> last_miss_time_;
  ThreadPool verification_pool_{"verify", std::min(GetCoreCount(), 8)};
  TransferContext context_{options_, *http_, selector_, verification_pool_, counters_};
  HintSender hint_sender_{*http_, selector_, counters_};
  // Differs between workers, so that their polls spread over the proxies.
  const Hash manifest_key_ = Hash::FromBytes(GenerateRandomBytes(Hash::kSize));

  std::mutex mutex_;  // Guards every member below.
  absl::flat_hash_map<Key, PendingFetch> fetches_;
  // A fetch whose priority was raised is in both queues.
  std::deque<Key> demand_queue_;
  std::deque<Key> speculative_queue_;
  size_t started_count_ = 0;
  std::list<ManifestCallback> manifest_callbacks_;
  size_t manifest_request_count_ = 0;
  bool is_stopped_ = false;
};

std::shared_ptr<FetchCall> FetcherImpl::FetchBlocks(const ObjectRef& pack,
                                                    std::vector<BlockRange> blocks,
                                                    FetchPolicy policy, BytesCallback callback) {
  ZENITH_CHECK(!blocks.empty());
  if (!selector_.IsZenithProxy(selector_.RankProxies(pack.hash).front())) blocks.clear();
  return StartCall(pack, std::move(blocks), policy, std::move(callback));
}

void FetcherImpl::RecordDelivery(const Hash& object, const HttpClientResponse& response) {
  counters_.fetched_bytes.Add(response.body.size());
  if (response.headers.Get(kCacheHeader) == kCacheMiss) counters_.proxy_misses.Add();
  if (HasWaitedForWan(response, selector_)) RecordMiss();
  if (response.headers.Contains(kHotHeader)) selector_.ReportHotObject(object);
}

void FetcherImpl::Submit(const ObjectRef& object, std::vector<BlockRange> blocks,
                         FetchPolicy policy, BytesCallback callback) {
  TransferRequest request{.url_path = MakeObjectUrlPath(object.hash),
                          .key = object.hash,
                          .max_bytes = object.size,
                          .timeout = policy.timeout.value_or(options_.timeout)};
  const FetchPriority priority = policy.priority;
  Key key(object, 0, 0);
  if (!blocks.empty()) {
    request.range = GetCoveredRange(blocks);
    key = {object, request.range->offset, request.range->size};
  }
  request.verify = [object, blocks = std::move(blocks)](std::string_view body, bool is_range) {
    return is_range ? VerifyBlocks(blocks, body) : VerifyObject(object, body);
  };

  std::unique_lock lock(mutex_);
  if (is_stopped_ || fetches_.size() >= kMaxPendingFetches) {
    const Status error = is_stopped_
                             ? MakeStoppedError()
                             : ResourceExhaustedError("{} fetches are pending", kMaxPendingFetches);
    lock.unlock();
    return callback(error);
  }
  const auto [found, is_new] = fetches_.try_emplace(key);
  PendingFetch& fetch = found->second;
  (fetch.is_started ? fetch.late_callbacks : fetch.callbacks).push_back(std::move(callback));
  const bool raises_priority = priority == FetchPriority::kDemand && fetch.priority != priority;
  if (!is_new && !raises_priority) return;
  fetch.priority = priority;
  GetQueue(priority).push_back(key);
  fetch.request = std::move(request);
  if (started_count_ >= options_.max_concurrent_fetches) return;
  lock.unlock();
  http_->Schedule({}, [this] { StartQueuedFetches(); });
}

void FetcherImpl::StartQueuedFetches() {
  std::unique_lock lock(mutex_);
  while (started_count_ < options_.max_concurrent_fetches && !is_stopped_) {
    std::deque<Key>& queue = demand_queue_.empty() ? speculative_queue_ : demand_queue_;
    if (queue.empty()) return;
    const Key key = queue.front();
    queue.pop_front();
    const auto found = fetches_.find(key);
    if (found == fetches_.end() || found->second.is_started) continue;
    found->second.is_started = true;
    ++started_count_;
    const auto transfer = std::make_shared<Transfer>(
        context_, found->second.request,
        [this, key](StatusOr<TransferResult> result) { FinishFetch(key, std::move(result)); });
    lock.unlock();
    transfer->Start();
    lock.lock();
  }
}

void FetcherImpl::FinishFetch(const Key& key, StatusOr<TransferResult> result) {
  StatusOr<FetchedBytes> fetched =
      result.ok() ? StatusOr<FetchedBytes>(FetchedBytes()) : result.status();
  if (result.ok()) {
    RecordDelivery(std::get<0>(key).hash, result->response);
    *fetched = {.bytes = std::make_shared<const std::string>(std::move(result->response.body)),
                .offset = result->is_range ? std::get<1>(key) : 0,
                .is_whole_object = !result->is_range};
  }
  if (!result.ok() && options_.on_fetch_failed) {
    options_.on_fetch_failed(std::get<0>(key), result.status());
  }
  // The fetch stays registered while its callbacks run: until they have cached the bytes, another
  // request for them must join it.
  std::unique_lock lock(mutex_);
  for (std::vector<BytesCallback> callbacks = std::exchange(fetches_[key].callbacks, {});
       !callbacks.empty();) {
    lock.unlock();
    for (const BytesCallback& callback : callbacks) callback(fetched);
    callbacks.clear();
    lock.lock();
    if (fetched.ok()) callbacks.swap(fetches_[key].late_callbacks);
  }
  --started_count_;
  if (PendingFetch& fetch = fetches_[key]; fetch.late_callbacks.empty()) {
    fetches_.erase(key);
  } else {
    fetch.callbacks.swap(fetch.late_callbacks);
    fetch.is_started = false;
    GetQueue(fetch.priority).push_back(key);
  }
  lock.unlock();
  StartQueuedFetches();
}

void FetcherImpl::FetchManifest(const ManifestRequest& request, ManifestCallback callback) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) {
    lock.unlock();
    return callback(MakeStoppedError());
  }
  const auto stored = manifest_callbacks_.insert(manifest_callbacks_.end(), std::move(callback));
  TransferRequest transfer_request{
      .url_path = request.long_poll ? MakeLongPollUrlPath(*request.long_poll)
                                    : std::string(kManifestUrlPath),
      .key = manifest_key_,
      .max_bytes = kMaxManifestBytes,
      .timeout = request.timeout.value_or(options_.timeout),
      .bypass_cache = request.bypass_cache,
      .only_replica = request.replica,
      .allow_stale = request.allow_stale,
      .max_age = request.max_age,
      .proxy_rotation = manifest_request_count_++,
      .server_wait = request.long_poll ? request.long_poll->wait : Duration(0)};
  lock.unlock();
  const auto finish = [this, request, stored](StatusOr<TransferResult> result) {
    std::unique_lock lock(mutex_);
    const ManifestCallback callback = std::move(*stored);
    manifest_callbacks_.erase(stored);
    lock.unlock();
    callback(ConvertManifestResult(request, std::move(result)));
  };
  http_->Schedule({}, [transfer = std::make_shared<Transfer>(context_, std::move(transfer_request),
                                                             finish)] { transfer->Start(); });
}

StatusOr<FetchedManifest> FetcherImpl::ConvertManifestResult(const ManifestRequest& request,
                                                             StatusOr<TransferResult> result) {
  if (!result.ok()) return result.status();
  const HttpHeaders& headers = result->response.headers;
  const bool is_from_zenith_proxy = headers.Contains(kProxyHeader);
  const std::optional<uint64_t> age_seconds = headers.GetNumber("Age");
  if (const auto latency_ms = headers.GetNumber(kUpstreamLatencyHeader)) {
    selector_.ReportReplicaLatency(
        request.replica, std::chrono::milliseconds(std::min<uint64_t>(*latency_ms, 60'000)));
  } else if (!request.long_poll && !is_from_zenith_proxy && !age_seconds) {
    selector_.ReportReplicaLatency(request.replica, result->response.time_to_first_byte);
  }
  return FetchedManifest{
      .text = std::move(result->response.body),
      .age = std::chrono::seconds(std::min(age_seconds.value_or(0), kMaxLifetimeSeconds)),
      .is_from_zenith_proxy = is_from_zenith_proxy,
      .evidence = ParseManifestEvidence(headers)};
}

void FetcherImpl::Stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  lock.unlock();
  http_->Stop();
  verification_pool_.WaitUntilIdle();
  lock.lock();
  const auto fetches = std::exchange(fetches_, {});
  const auto manifest_callbacks = std::exchange(manifest_callbacks_, {});
  lock.unlock();
  for (const auto& [key, fetch] : fetches) {
    for (const BytesCallback& callback : fetch.callbacks) callback(MakeStoppedError());
    for (const BytesCallback& callback : fetch.late_callbacks) callback(MakeStoppedError());
  }
  for (const ManifestCallback& callback : manifest_callbacks) callback(MakeStoppedError());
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

StatusOr<std::unique_ptr<Fetcher>> Fetcher::Create(FetcherOptions options) {
  ZENITH_ASSIGN_OR_RETURN(options.replica_urls, NormalizeUrls(options.replica_urls));
  ZENITH_ASSIGN_OR_RETURN(options.proxy_urls, NormalizeUrls(options.proxy_urls));
  if (options.replica_urls.empty()) return InvalidArgumentError("no repository URL was given");
  if (options.timeout <= Duration(0)) return InvalidArgumentError("timeout must be positive");
  ZENITH_CHECK(options.min_bytes_per_second > 0 && options.max_concurrent_fetches > 0);
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http, HttpClient::Create());
  return std::make_unique<FetcherImpl>(std::move(options), std::move(http));
}

StatusOr<std::string> Fetcher::GetObject(const ObjectRef& object) {
  ZENITH_ASSIGN_OR_RETURN(const FetchedBytes fetched, WaitForResult<FetchedBytes>([&](auto done) {
                            FetchObject(object, FetchPriority::kDemand, std::move(done));
                          }));
  return *fetched.bytes;
}

StatusOr<FetchedBytes> Fetcher::GetBlocks(const ObjectRef& pack, std::vector<BlockRange> blocks) {
  return WaitForResult<FetchedBytes>([&](auto done) {
    FetchBlocks(pack, std::move(blocks), FetchPriority::kDemand, std::move(done));
  });
}

StatusOr<FetchedManifest> Fetcher::GetManifest(const ManifestRequest& request) {
  return WaitForResult<FetchedManifest>(
      [&](auto done) { FetchManifest(request, std::move(done)); });
}

}  // namespace zenith
