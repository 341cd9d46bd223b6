#include "fetch/hint_sender.h"

#include <algorithm>
#include <map>
#include <vector>

namespace zenith {
namespace {

constexpr int kMaxPendingRequests = 64;

}  // namespace

void HintSender::Send(std::span<const ObjectPart> objects, HintPriority priority,
                      uint64_t worker_id) {
  HttpHeaders headers;
  AddFetchHeader({.worker_id = worker_id}, headers);
  if (priority == HintPriority::kBackground) headers.Add(kBackgroundHeader, "1");
  std::map<int, std::vector<ObjectPart>> hints_by_proxy;
  for (const ObjectPart& part : objects) {
    const int proxy = selector_.RankProxies(part.object.hash).front();
    if (!selector_.IsZenithProxy(proxy) || !selector_.IsProxyHealthy(proxy)) continue;
    std::vector<ObjectPart>& hints = hints_by_proxy[proxy];
    hints.push_back(part);
    if (hints.size() < kMaxHintsPerRequest) continue;
    SendToProxy(proxy, hints, headers);
    hints_by_proxy.erase(proxy);
  }
  for (const auto& [proxy, hints] : hints_by_proxy) SendToProxy(proxy, hints, headers);
}

void HintSender::SendToProxy(int proxy, std::vector<ObjectPart> hints, const HttpHeaders& headers) {
  if (pending_request_count_ >= kMaxPendingRequests) return;
  for (const ObjectPart& hint : hints) counters_.hinted_bytes.Add(hint.CountBytes());
  StartRequest({proxy, selector_.RankReplicas().front()}, std::move(hints), headers);
}

void HintSender::SendPromotion(Route route, const ObjectRef& object, uint64_t worker_id) {
  HttpHeaders headers;
  headers.Add(kPromoteHeader, "1");
  AddFetchHeader({.worker_id = worker_id}, headers);
  StartRequest(route, {{object}}, std::move(headers));
}

void HintSender::StartRequest(Route route, std::vector<ObjectPart> hints, HttpHeaders headers) {
  ++pending_request_count_;
  HttpClientRequest request = MakeRouteRequest(selector_, route, kPrefetchUrlPath);
  request.method = "POST";
  request.headers = headers;
  request.body = EncodePartHints(hints);
  request.max_response_bytes = 4 << 10;
  request.total_timeout = fetch_tuning::kProbeTimeout;
  http_.Start(std::move(request),
              [this, route, hints = std::move(hints),
               headers = std::move(headers)](const StatusOr<HttpClientResponse>& response) mutable {
                --pending_request_count_;
                if (!response.ok() || response->status != 400 ||
                    std::ranges::all_of(hints, &ObjectPart::IsWhole))
                  return;
                for (ObjectPart& hint : hints) hint.ranges.clear();
                StartRequest(route, std::move(hints), std::move(headers));
              });
}

}  // namespace zenith
