#include "fetch/proxy_monitor.h"

#include "format/manifest.h"
#include "http/protocol.h"

namespace zenith {

void ProxyMonitor::ProbeFailedProxies() {
  for (const int proxy : selector_.ListProxiesToProbe(GetMonotonicTime())) {
    if (!probed_proxies_.insert(proxy).second) continue;
    const Route route{proxy, selector_.RankReplicas().front()};
    HttpClientRequest request = MakeRouteRequest(selector_, route, kManifestUrlPath);
    request.max_response_bytes = kMaxManifestBytes;
    request.total_timeout = fetch_tuning::kProbeTimeout;
    ApplyCacheBypass(CacheBypass::kRevalidate, request);
    http_.Start(std::move(request), [this, route](const StatusOr<HttpClientResponse>& response) {
      if (!response.ok()) return FinishProbe(route.proxy, response.status());
      // No other proxy does better with a replica that has failed.
      if (!selector_.IsReplicaHealthy(route.replica)) return FinishProbe(route.proxy, OkStatus());
      if (response->status != 200) return FinishProbe(route.proxy, response->ToStatus());
      ProbeObject(route);
    });
  }
}

void ProxyMonitor::ProbeObject(Route route) {
  const auto found = routes_.failed_requests.find(route.proxy);
  if (found == routes_.failed_requests.end()) return FinishProbe(route.proxy, OkStatus());
  const auto verify = [this, route,
                       request = found->second](StatusOr<HttpClientResponse> response) {
    const Status status = response.ok() ? response->ToStatus() : response.status();
    if (!status.ok())
      return FinishProbe(route.proxy, absl::IsNotFound(status) ? OkStatus() : status);
    const bool is_range = request.range && response->status == 206;
    verifier_.Verify(
        *std::move(response), request.GetExpectedParts(is_range), /*is_thread_idle=*/false,
        [this, route](const auto& result) { FinishProbe(route.proxy, result.status()); });
  };
  http_.Start(MakeHttpRequest(selector_, route, found->second), verify);
}

void ProxyMonitor::FinishProbe(int proxy, const Status& result) {
  probed_proxies_.erase(proxy);
  if (!result.ok()) return selector_.ReportProxyFailure(proxy, result, GetMonotonicTime());
  routes_.failed_requests.erase(proxy);
  selector_.ReportProxyAlive(proxy, GetMonotonicTime());
}

}  // namespace zenith
