#include "fetch/peer_client.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "fetch/peer_transfer.h"
#include "fetch/pending_fetches.h"

namespace zenith {
namespace {

constexpr size_t kMaxFetches = 2048;  // Further ones queue for the proxies.

struct PeerMetrics {
  static PeerMetrics& Get() {
    static PeerMetrics metrics;
    return metrics;
  }

  Counter& requests =
      GetCounter("zenith_peer_requests_total", "Requests for blocks sent to other workers.");
  Counter& hedges = GetCounter("zenith_peer_hedges_total",
                               "Late requests that were repeated at a peer or at the proxies.");
  Counter& downloaded_bytes = GetCounter("zenith_peer_downloaded_bytes_total",
                                         "Verified bytes of blocks received from other workers.");
  Counter& far_bytes = GetCounter("zenith_peer_far_downloaded_bytes_total",
                                  "The part of those bytes that came from outside the rack.");
  Counter& failures = GetCounter("zenith_peer_failures_total",
                                 "Requests to other workers that failed or returned wrong bytes.");
  Counter& inventories =
      GetCounter("zenith_peer_inventories_total", "Inventories received from other workers.");
};

}  // namespace

// May outlive its client, which it uses only in tasks of the HTTP client.
struct PeerClient::Fetch final : ScheduledFetch, FetchCall, std::enable_shared_from_this<Fetch> {
  Fetch(PeerClient& client, const ObjectRef& pack, const std::vector<BlockRange>& blocks,
        FetchPolicy policy, Fetcher::BytesCallback callback)
      : ScheduledFetch{pack.hash.GetPrefix(), blocks, policy.priority == FetchPriority::kDemand},
        client(client),
        http(client.http_),
        assembly(pack, blocks),
        policy(policy),
        callback(std::move(callback)) {}

  void Promote(FetchPolicy new_policy) override {
    PostIfPending([this, new_policy] {
      policy.priority = std::min(policy.priority, new_policy.priority);
      is_demand = policy.priority == FetchPriority::kDemand;
      if (const auto call = proxy_call.lock()) call->Promote(policy);
      if (requests.empty()) client.Advance();
    });
  }

  void Cancel() override {
    PostIfPending([this] { Finish(CancelledError("the fetch was cancelled")); });
  }

  void PostIfPending(std::function<void()> task) {
    const std::shared_ptr<HttpClient> http_client = http.lock();
    if (http_client == nullptr) return;
    http_client->Post([self = shared_from_this(), task = std::move(task)] {
      if (self->callback) task();
    });
  }

  void Finish(const StatusOr<FetchedBytes>& result) {
    if (!callback) return;
    is_finished = true;
    --client.fetch_count_;
    if (is_announced) client.trackers_.EndFetch();
    if (const auto call = proxy_call.lock()) call->Cancel();
    for (const std::weak_ptr<HttpCall>& weak_call : peer_calls) {
      if (const auto call = weak_call.lock()) call->Cancel();
    }
    std::exchange(callback, nullptr)(result);
  }

  PeerClient& client;
  const std::weak_ptr<HttpClient> http;
  const uint64_t purge_revision = client.server_.GetPurgeRevision();
  BlockAssembly assembly;
  FetchPolicy policy;
  Fetcher::BytesCallback callback;  // Empty once it has run.
  bool is_announced = false;
  std::weak_ptr<FetchCall> proxy_call;
  Status proxy_error;
  std::vector<std::weak_ptr<HttpCall>> peer_calls;
};

PeerClient::PeerClient(std::shared_ptr<HttpClient> http, Fetcher& proxies, PeerServer& server,
                       std::string_view rack)
    : http_(std::move(http)),
      proxies_(proxies),
      server_(server),
      trackers_(*http_, proxies.sources(), server.port(), rack,
                std::bind_front(&PeerClient::AddPeers, this)) {
  PeerMetrics::Get();
}

std::shared_ptr<FetchCall> PeerClient::StartFetch(const ObjectRef& object,
                                                  std::vector<BlockRange> blocks,
                                                  FetchPolicy policy,
                                                  Fetcher::BytesCallback callback) {
  if (fetch_count_ >= kMaxFetches || blocks.size() > kMaxHintsPerRequest)
    return FetchObjectOrBlocks(proxies_, object, std::move(blocks), policy, std::move(callback));
  ++fetch_count_;
  auto fetch = std::make_shared<Fetch>(*this, object, blocks, policy, std::move(callback));
  const bool is_demand = fetch->is_demand;
  const auto add_fetch = [this, fetch, is_demand] {
    fetch->is_announced = true;
    trackers_.BeginFetch(fetch->object);
    scheduler_.AddFetch(fetch, GetMonotonicTime());
    // Advance may run inside StartFetch, because it finishes no fetch.
    is_demand ? Advance() : event_timer_.RunAfter({});
  };
  if (!(is_demand ? http_->Dispatch(add_fetch) : http_->Post(add_fetch)))
    fetch->Finish(MakeFetcherStoppedError());
  return fetch;
}

void PeerClient::CancelAll() {
  verifier_.WaitUntilIdle();
  for (const ScheduledFetchPointer& fetch : scheduler_.fetches())
    static_cast<Fetch&>(*fetch).Finish(MakeFetcherStoppedError());
}

void PeerClient::Advance() {
  const MonotonicTime now = GetMonotonicTime();
  if (const std::optional<MonotonicTime> time = scheduler_.Advance(now))
    periodic_timer_.RunAfter(*time - now);
  if (scheduler_.AreProxiesSaturated(now))
    saturation_end_time_ = now + fetch_tuning::kPeerReplacementTime;
}

void PeerClient::AddPeers(std::span<const Introduction> peers) {
  scheduler_.AddPeers(peers, GetMonotonicTime());
  event_timer_.RunAfter({});
}

void PeerClient::SendClaim(Claim claim) {
  trackers_.SendClaim(std::move(claim), [this](const Assignment* assignment) {
    scheduler_.HandleAssignment(assignment, GetMonotonicTime());
    event_timer_.RunAfter({});
  });
}

void PeerClient::FailFetch(const ScheduledFetchPointer& scheduled_fetch) {
  Fetch& fetch = static_cast<Fetch&>(*scheduled_fetch);
  fetch.PostIfPending([&fetch] { fetch.Finish(fetch.proxy_error); });
}

bool PeerClient::AreProxiesMissing(MonotonicTime now) const {
  return now - miss_time_ < fetch_tuning::kDeliveryLifetime &&
         missed_bytes_ >= fetch_tuning::kMinMissFraction * proxy_bytes_;
}

void PeerClient::RecordProxyDelivery(uint64_t size) {
  constexpr double kDecay = 1 - 1 / fetch_tuning::kSamplesPerAverage;
  const MonotonicTime miss_time = proxies_.GetLastMissTime();
  const bool is_miss = std::exchange(miss_time_, miss_time) != miss_time;
  proxy_bytes_ = kDecay * proxy_bytes_ + static_cast<double>(size);
  missed_bytes_ = kDecay * missed_bytes_ + (is_miss ? static_cast<double>(size) : 0);
}

bool PeerClient::CheckResponse(const Peer& peer, const StatusOr<HttpClientResponse>& response) {
  if (response.ok() && response->status != 200 && response->status != kUploadLimitStatus)
    RecordFailure(peer, UnavailableError("unexpected HTTP status {}", response->status));
  if (!response.ok() && !absl::IsCancelled(response.status()))
    RecordFailure(peer, response.status());
  return response.ok() && response->status == 200;
}

void PeerClient::RecordFailure(const Peer& peer, const Status& error) {
  PeerMetrics::Get().failures.Increment();
  LogDebug("peer {}: {}", peer.address, error);
  scheduler_.RecordFailure(peer, GetMonotonicTime());
}

void PeerClient::RequestInventory(const PeerPointer& peer, bool is_long_poll) {
  const auto handle_response = [this, peer, is_long_poll, start_time = GetMonotonicTime()](
                                   const StatusOr<HttpClientResponse>& response) {
    const MonotonicTime now = GetMonotonicTime();
    event_timer_.RunAfter({});
    if (!CheckResponse(*peer, response)) return scheduler_.HandleInventory(*peer, nullptr, now);
    StatusOr<InventoryUpdate> update = DecodeInventoryUpdate(response->body);
    if (!update.ok()) return RecordFailure(*peer, update.status());
    PeerScheduler::InventoryResponse inventory{*std::move(update),
                                               response->headers.Contains(kDownloadingHeader),
                                               response->headers.Contains(kLongPollHeader)};
    if (!is_long_poll) inventory.response_time = now - start_time - response->connect_time;
    scheduler_.HandleInventory(*peer, &inventory, now);
    PeerMetrics::Get().inventories.Increment();
  };
  http_->Start({.url = fmt::format("http://{}{}?from={}{}", peer->address, kInventoryUrlPath,
                                   peer->inventory_index, is_long_poll ? "&wait=1" : ""),
                .max_response_bytes = kMaxInventoryBytes,
                .total_timeout = fetch_tuning::kProbeTimeout},
               handle_response);
}

void PeerClient::RequestBlocks(const ScheduledFetchPointer& scheduled_fetch,
                               const BlockRequestPointer& request) {
  const auto fetch = std::static_pointer_cast<Fetch>(scheduled_fetch);
  if (fetch->requests.size() > 1) PeerMetrics::Get().hedges.Increment();
  if (request->peer == nullptr) {
    fetch->proxy_call = FetchObjectOrBlocks(
        proxies_, fetch->assembly.object(), request->blocks, fetch->policy,
        [=, this](const StatusOr<FetchedBytes>& result) {
          http_->Dispatch([=, this] { HandleProxyResult(fetch, request, result); });
        });
    return;
  }
  PeerMetrics::Get().requests.Increment();
  std::erase_if(fetch->peer_calls, [](const auto& call) { return call.expired(); });
  fetch->peer_calls.push_back(
      http_->Start(MakeBlocksRequest(request->peer->address, request->blocks, request->is_required),
                   std::bind_front(&PeerClient::HandlePeerResponse, this, fetch, request)));
}

void PeerClient::WithdrawRequest(const ScheduledFetchPointer& fetch, const BlockRequestPointer&) {
  if (const auto call = static_cast<Fetch&>(*fetch).proxy_call.lock()) call->Cancel();
}

void PeerClient::HandlePeerResponse(const FetchPointer& fetch, const BlockRequestPointer& request,
                                    StatusOr<HttpClientResponse> response) {
  const bool is_delivered = CheckResponse(*request->peer, response);
  scheduler_.EndTransfer(*request, is_delivered, GetMonotonicTime());
  if (!is_delivered || !fetch->callback) return EndRequest(fetch, request, {}, {});
  const auto reject = [this, fetch, request](const Status& error) {
    RecordFailure(*request->peer, error);
    EndRequest(fetch, request, {}, {});
  };
  const auto blocks = ListIncludedBlocks(request->blocks, response->headers);
  if (!blocks.ok()) return reject(blocks.status());
  event_timer_.RunAfter({});
  const auto accept = [=, this](StatusOr<HttpClientResponse> verified) {
    if (!verified.ok()) return reject(verified.status());
    const SharedBytes bytes = verified->TakeBody();
    const auto size = static_cast<double>(bytes.view.size());
    PeerMetrics::Get().downloaded_bytes.Increment(size);
    if (!request->peer->is_near) PeerMetrics::Get().far_bytes.Increment(size);
    EndRequest(fetch, request, *blocks, bytes);
  };
  verifier_.Verify(*std::move(response), ListBlockReferences(*blocks), /*is_thread_idle=*/false,
                   accept);
}

void PeerClient::HandleProxyResult(const FetchPointer& fetch, const BlockRequestPointer& request,
                                   const StatusOr<FetchedBytes>& result) {
  scheduler_.EndTransfer(*request, result.ok(), GetMonotonicTime());
  fetch->proxy_call.reset();
  if (result.ok()) RecordProxyDelivery(request->ticket.size);
  if (!result.ok() && request->is_withdrawn) return EndRequest(fetch, request, {}, {});
  // The blocks of a whole pack are not verified one by one, so they are not offered.
  const bool is_whole_pack = result.ok() && result->is_whole_object &&
                             request->blocks.front().hash != fetch->assembly.object().hash;
  if (result.ok() && !is_whole_pack)
    return EndRequest(fetch, request, request->blocks, result->bytes);
  fetch->proxy_error = result.status();
  // Any other error is an answer, such as that the object does not exist.
  if (!absl::IsUnavailable(result.status()) && !absl::IsDeadlineExceeded(result.status()))
    fetch->Finish(result);
  EndRequest(fetch, request, {}, {});
}

void PeerClient::EndRequest(const FetchPointer& fetch, const BlockRequestPointer& request,
                            std::span<const BlockRange> blocks, const SharedBytes& bytes) {
  scheduler_.EndRequest(*fetch, request, blocks, GetMonotonicTime());
  event_timer_.RunAfter({});
  if (blocks.empty() || !fetch->callback) return;
  fetch->assembly.AddBlocks(blocks, bytes);
  server_.RecordDownload(fetch->assembly.object().hash, blocks, bytes, fetch->purge_revision);
  if (fetch->is_finished) fetch->Finish(fetch->assembly.GetResult());
}

}  // namespace zenith
