#include "fetch/hint_sender.h"

#include <map>
#include <vector>

namespace zenith {
namespace {

constexpr int kMaxPendingRequests = 64;

}  // namespace

void HintSender::Send(std::span<const ObjectRef> objects, HintPriority priority,
                      uint64_t worker_id) {
  HttpHeaders headers;
  AddFetchHeader({.worker_id = worker_id}, headers);
  if (priority == HintPriority::kBackground) headers.Add(kBackgroundHeader, "1");
  std::map<int, std::vector<PrefetchHint>> hints_by_proxy;
  for (const ObjectRef& object : objects) {
    const int proxy = selector_.RankProxies(object.hash).front();
    if (!selector_.IsZenithProxy(proxy) || !selector_.IsProxyHealthy(proxy)) continue;
    std::vector<PrefetchHint>& hints = hints_by_proxy[proxy];
    hints.push_back({object.hash, object.size});
    if (hints.size() < kMaxHintsPerRequest) continue;
    SendToProxy(proxy, hints, headers);
    hints_by_proxy.erase(proxy);
  }
  for (const auto& [proxy, hints] : hints_by_proxy) SendToProxy(proxy, hints, headers);
}

void HintSender::SendToProxy(int proxy, std::span<const PrefetchHint> hints,
                             const HttpHeaders& headers) {
  if (pending_request_count_ >= kMaxPendingRequests) return;
  for (const PrefetchHint& hint : hints) counters_.hinted_bytes.Add(hint.size);
  StartRequest({proxy, selector_.RankReplicas().front()}, hints, headers);
}

void HintSender::SendPromotion(Route route, const ObjectRef& object, uint64_t worker_id) {
  HttpHeaders headers;
  headers.Add(kPromoteHeader, "1");
  AddFetchHeader({.worker_id = worker_id}, headers);
  StartRequest(route, {&object, 1}, std::move(headers));
}

void HintSender::StartRequest(Route route, std::span<const PrefetchHint> hints,
                              HttpHeaders headers) {
  ++pending_request_count_;
  HttpClientRequest request = MakeRouteRequest(selector_, route, kPrefetchUrlPath);
  request.method = "POST";
  request.headers = std::move(headers);
  request.body = EncodePrefetchHints(hints);
  request.max_response_bytes = 4 << 10;
  request.total_timeout = fetch_tuning::kProbeTimeout;
  http_.Start(std::move(request),
              [this](const StatusOr<HttpClientResponse>&) { --pending_request_count_; });
}

}  // namespace zenith
