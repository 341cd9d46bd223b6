#include "fetch/hint_sender.h"

#include <map>
#include <vector>

namespace zenith {
namespace {

constexpr int kMaxPendingRequests = 64;
constexpr std::chrono::seconds kHintTimeout{5};

}  // namespace

void HintSender::Send(std::span<const ObjectRef> objects, HintPriority priority) {
  std::map<int, std::vector<PrefetchHint>> hints_by_proxy;
  for (const ObjectRef& object : objects) {
    const int proxy = selector_.RankProxies(object.hash).front();
    if (!selector_.IsZenithProxy(proxy) || !selector_.IsProxyHealthy(proxy)) continue;
    std::vector<PrefetchHint>& hints = hints_by_proxy[proxy];
    hints.push_back({object.hash, object.size});
    if (hints.size() < kMaxHintsPerRequest) continue;
    SendToProxy(proxy, hints, priority);
    hints_by_proxy.erase(proxy);
  }
  for (const auto& [proxy, hints] : hints_by_proxy) SendToProxy(proxy, hints, priority);
}

void HintSender::SendToProxy(int proxy, std::span<const PrefetchHint> hints,
                             HintPriority priority) {
  if (pending_request_count_ >= kMaxPendingRequests) return;
  ++pending_request_count_;
  for (const PrefetchHint& hint : hints) counters_.hinted_bytes.Add(hint.size);
  HttpClientRequest request;
  request.method = "POST";
  request.url = selector_.replica_url(selector_.RankReplicas().front());
  request.url += kPrefetchUrlPath;
  request.proxy_url = selector_.proxy_url(proxy);
  if (priority == HintPriority::kBackground) request.headers.Add(kBackgroundHeader, "1");
  request.body = EncodePrefetchHints(hints);
  request.max_response_bytes = 4 << 10;
  request.total_timeout = kHintTimeout;
  http_.Start(std::move(request),
              [this](const StatusOr<HttpClientResponse>&) { --pending_request_count_; });
}

}  // namespace zenith
