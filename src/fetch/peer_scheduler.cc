#include "fetch/peer_scheduler.h"

#include <algorithm>

#include "base/metrics.h"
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
};

}  // namespace

struct PeerScheduler::Request {
  PeerPointer peer;  // Null for the proxies.
  std::vector<BlockRange> blocks;
  SourceLoad::Ticket ticket;       // Of the proxies, or of all peers.
  SourceLoad::Ticket peer_ticket;  // Of `peer`.
  bool is_verifying = false;
  std::weak_ptr<HttpCall> peer_call;
  std::weak_ptr<FetchCall> proxy_call;
};

// May outlive its scheduler, which it uses only in tasks of the HTTP client.
struct PeerScheduler::Fetch final : FetchCall, std::enable_shared_from_this<Fetch> {
  Fetch(PeerScheduler& scheduler, BlockAssembly assembly, FetchPolicy policy,
        Fetcher::BytesCallback callback)
      : scheduler(scheduler),
        http(scheduler.http_),
        assembly(std::move(assembly)),
        policy(policy),
        callback(std::move(callback)) {}

  void Promote(FetchPolicy new_policy) override {
    PostIfPending([this, new_policy] {
      policy.priority = std::min(policy.priority, new_policy.priority);
      for (const RequestPointer& request : requests) {
        if (const auto call = request->proxy_call.lock()) call->Promote(policy);
      }
      if (requests.empty()) scheduler.AssignFetches();
    });
  }

  void Cancel() override {
    PostIfPending([this] { Finish(CancelledError("the fetch was cancelled")); });
  }

  void PostIfPending(std::function<void()> task) {
    const std::shared_ptr<HttpClient> client = http.lock();
    if (client == nullptr) return;
    client->Post([self = shared_from_this(), task = std::move(task)] {
      if (self->callback) task();
    });
  }

  void Finish(const StatusOr<FetchedBytes>& result) {
    if (!callback) return;
    --scheduler.fetch_count_;
    for (const RequestPointer& request : std::exchange(requests, {})) {
      if (const auto call = request->peer_call.lock()) call->Cancel();
      if (const auto call = request->proxy_call.lock()) call->Cancel();
    }
    std::exchange(callback, nullptr)(result);
  }

  bool IsRequestedFromProxies() const {
    return std::ranges::count(requests, nullptr, &Request::peer) > 0;
  }

  PeerPolicy::Query MakeQuery(bool is_urgent) const {
    return {key, assembly.missing_blocks(), is_urgent};
  }

  PeerScheduler& scheduler;
  const std::weak_ptr<HttpClient> http;
  const MonotonicTime start_time = GetMonotonicTime();
  BlockAssembly assembly;
  const ObjectKey key = assembly.object().hash.GetPrefix();
  FetchPolicy policy;
  Fetcher::BytesCallback callback;       // Empty once it has run.
  std::vector<RequestPointer> requests;  // In progress, the oldest first.
};

PeerScheduler::PeerScheduler(std::shared_ptr<HttpClient> http, Fetcher& proxies)
    : http_(std::move(http)), proxies_(proxies) {
  PeerMetrics::Get();
}

std::shared_ptr<FetchCall> PeerScheduler::StartFetch(const ObjectRef& object,
                                                     std::vector<BlockRange> blocks,
                                                     FetchPolicy policy,
                                                     Fetcher::BytesCallback callback) {
  if (!peer_set_.IsUsable() || fetch_count_ >= kMaxFetches) {
    return FetchObjectOrBlocks(proxies_, object, std::move(blocks), policy, std::move(callback));
  }
  ++fetch_count_;
  auto fetch = std::make_shared<Fetch>(*this, BlockAssembly(object, std::move(blocks)), policy,
                                       std::move(callback));
  const bool is_demand = policy.priority == FetchPriority::kDemand;
  const auto add_fetch = [this, fetch, is_demand] {
    fetches_.push_back(fetch);
    is_demand ? AssignFetches() : assignment_timer_.RunAfter({});
  };
  if (!(is_demand ? http_->Dispatch(add_fetch) : http_->Post(add_fetch))) {
    fetch->Finish(MakeFetcherStoppedError());
  }
  return fetch;
}

void PeerScheduler::CancelAll() {
  verifier_.WaitUntilIdle();
  for (const FetchPointer& fetch : std::exchange(fetches_, {})) {
    fetch->Finish(MakeFetcherStoppedError());
  }
}

// May run inside StartFetch, so it finishes no fetch.
void PeerScheduler::AssignFetches() {
  std::erase_if(fetches_, [](const FetchPointer& fetch) { return !fetch->callback; });
  if (fetches_.empty()) return;
  const MonotonicTime now = GetMonotonicTime();
  // Queueing for the proxies' window is useful only if a peer may get the blocks meanwhile.
  const bool are_peers_useful = now - peer_delivery_time_ < fetch_tuning::kDeliveryLifetime;
  bool lacks_holder = false;
  for (const FetchPointer& fetch : fetches_) {
    if (!fetch->requests.empty()) {
      HedgeIfLate(fetch, now);
      continue;
    }
    const bool is_urgent = fetch->policy.priority == FetchPriority::kDemand ||
                           now - fetch->start_time > fetch_tuning::kMaxPeerQueueTime;
    if (!is_urgent && !policy_.peer_load().HasRoom()) continue;
    const PeerPolicy::Choice choice =
        policy_.ChooseSource(peer_set_.peers(), fetch->MakeQuery(is_urgent));
    lacks_holder |= !choice.has_holder;
    if (choice.source == PeerPolicy::Source::kPeer) {
      RequestFromPeer(fetch, choice.peer);
    } else if (choice.source == PeerPolicy::Source::kProxies &&
               (is_urgent || !are_peers_useful || policy_.proxy_load().HasRoom())) {
      RequestFromProxies(fetch);
    }
  }
  peer_set_.RefreshInventories(lacks_holder);
  hedge_timer_.RunAfter(fetch_tuning::kMinDemandHedgeDelay);
}

void PeerScheduler::HedgeIfLate(const FetchPointer& fetch, MonotonicTime now) {
  const Request& latest = *fetch->requests.back();
  const Duration delay =
      policy_.GetHedgeDelay(latest.ticket.size, fetch->policy.priority == FetchPriority::kDemand);
  if (latest.is_verifying || now - latest.ticket.start_time < delay) return;
  if (latest.peer != nullptr && latest.peer->is_responsive) latest.peer->Suspend();
  // Peers may fail together, so the proxies are the third source at the latest.
  const PeerPointer peer =
      fetch->requests.size() == 1
          ? policy_.ChooseSource(peer_set_.peers(), fetch->MakeQuery(/*is_urgent=*/true)).peer
          : nullptr;
  if (peer != nullptr) {
    RequestFromPeer(fetch, peer);
  } else if (!fetch->IsRequestedFromProxies()) {
    RequestFromProxies(fetch);
  } else {
    return;
  }
  PeerMetrics::Get().hedges.Increment();
}

void PeerScheduler::RequestFromPeer(const FetchPointer& fetch, const PeerPointer& peer) {
  const auto request = std::make_shared<Request>(Request{peer});
  uint64_t size = 0;
  for (const BlockRange& block : fetch->assembly.missing_blocks()) {
    if (peer->inventory.CountHeldBytes(fetch->key, {&block, 1}) == 0) continue;
    request->blocks.push_back(block);
    size += block.size;
  }
  fetch->requests.push_back(request);
  const MonotonicTime now = GetMonotonicTime();
  request->peer_ticket = peer->load.BeginRequest(size, now);
  request->ticket = policy_.peer_load().BeginRequest(size, now);
  PeerMetrics::Get().requests.Increment();
  request->peer_call =
      http_->Start(MakeBlocksRequest(peer->address, request->blocks),
                   std::bind_front(&PeerScheduler::HandlePeerResponse, this, fetch, request));
}

void PeerScheduler::HandlePeerResponse(const FetchPointer& fetch, const RequestPointer& request,
                                       StatusOr<HttpClientResponse> response) {
  const MonotonicTime now = GetMonotonicTime();
  const bool is_delivered = peer_set_.RecordResponse(*request->peer, response);
  request->peer->load.EndRequest(request->peer_ticket, is_delivered, now);
  policy_.peer_load().EndRequest(request->ticket, is_delivered, now);
  if (!is_delivered || !fetch->callback) return EndRequest(fetch, request);
  request->is_verifying = true;
  const auto blocks = ListIncludedBlocks(request->blocks, response->headers);
  if (!blocks.ok()) return AcceptPeerBlocks(fetch, request, {}, blocks.status());
  assignment_timer_.RunAfter({});
  verifier_.Verify(
      *std::move(response), ListBlockReferences(*blocks), /*is_thread_idle=*/false,
      std::bind_front(&PeerScheduler::AcceptPeerBlocks, this, fetch, request, *blocks));
}

void PeerScheduler::AcceptPeerBlocks(const FetchPointer& fetch, const RequestPointer& request,
                                     std::span<const BlockRange> blocks,
                                     StatusOr<HttpClientResponse> response) {
  Peer& peer = *request->peer;
  if (!response.ok()) {
    peer_set_.RecordFailure(peer, response.status());
    return EndRequest(fetch, request);
  }
  if (blocks.size() == request->blocks.size()) {
    peer.suspension_count = 0;
  } else {
    // It has evicted blocks, so the rest of its inventory is doubtful too.
    peer.inventory.RemoveObject(fetch->key);
    peer.Suspend();
  }
  if (!blocks.empty()) {
    const SharedBytes bytes = response->TakeBody();
    peer.use_time = peer_delivery_time_ = GetMonotonicTime();
    PeerMetrics::Get().downloaded_bytes.Increment(static_cast<double>(bytes.view.size()));
    if (fetch->callback) fetch->assembly.AddBlocks(blocks, bytes);
  }
  EndRequest(fetch, request);
}

void PeerScheduler::RequestFromProxies(const FetchPointer& fetch) {
  const auto request = std::make_shared<Request>(Request{nullptr, fetch->assembly.GetMissingRun()});
  request->ticket =
      policy_.proxy_load().BeginRequest(GetCoveredRange(request->blocks).size, GetMonotonicTime());
  fetch->requests.push_back(request);
  request->proxy_call = FetchObjectOrBlocks(
      proxies_, fetch->assembly.object(), request->blocks, fetch->policy,
      [=, this](const StatusOr<FetchedBytes>& result) {
        http_->Dispatch([=, this] { HandleProxyResult(fetch, request, result); });
      });
}

void PeerScheduler::HandleProxyResult(const FetchPointer& fetch, const RequestPointer& request,
                                      const StatusOr<FetchedBytes>& result) {
  policy_.proxy_load().EndRequest(request->ticket, result.ok(), GetMonotonicTime());
  request->proxy_call.reset();
  if (!result.ok() || result->is_whole_object) fetch->Finish(result);
  if (fetch->callback) fetch->assembly.AddBlocks(request->blocks, result->bytes);
  EndRequest(fetch, request);
}

void PeerScheduler::EndRequest(const FetchPointer& fetch, const RequestPointer& request) {
  std::erase(fetch->requests, request);
  if (fetch->assembly.missing_blocks().empty()) fetch->Finish(fetch->assembly.GetResult());
  assignment_timer_.RunAfter({});
}

}  // namespace zenith
