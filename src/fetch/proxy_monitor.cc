#include "fetch/proxy_monitor.h"

#include "format/manifest.h"
#include "http/protocol.h"

namespace zenith {

ProxyMonitor::ProxyMonitor(HttpClient& http, SourceSelector& selector, ResponseVerifier& verifier)
    : http_(http), selector_(selector), verifier_(verifier), proxies_(selector.proxy_count()) {}

void ProxyMonitor::RecordFailedRequest(int proxy, const TransferRequest& request) {
  if (!request.IsManifest()) proxies_[proxy].failed_request = request;
}

void ProxyMonitor::ProbeFailedProxies() {
  for (const int proxy : selector_.ListProxiesToProbe(GetMonotonicTime())) {
    if (std::exchange(proxies_[proxy].is_probe_in_flight, true)) continue;
    const Route route{proxy, selector_.RankReplicas().front()};
    HttpClientRequest request = MakeRouteRequest(selector_, route, kManifestUrlPath);
    request.max_response_bytes = kMaxManifestBytes;
    request.total_timeout = kAuxiliaryRequestTimeout;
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
  const std::optional<TransferRequest>& request = proxies_[route.proxy].failed_request;
  if (!request) return FinishProbe(route.proxy, OkStatus());
  const auto verify = [this, route, request = *request](StatusOr<HttpClientResponse> response) {
    const Status status = response.ok() ? response->ToStatus() : response.status();
    if (!status.ok())
      return FinishProbe(route.proxy, absl::IsNotFound(status) ? OkStatus() : status);
    const bool is_range = request.range && response->status == 206;
    verifier_.Verify(
        *std::move(response), request.GetExpectedParts(is_range), /*is_thread_idle=*/false,
        [this, route](const auto& result) { FinishProbe(route.proxy, result.status()); });
  };
  http_.Start(MakeHttpRequest(selector_, route, *request), verify);
}

void ProxyMonitor::FinishProbe(int proxy, const Status& result) {
  proxies_[proxy].is_probe_in_flight = false;
  if (!result.ok()) return selector_.ReportProxyFailure(proxy, result, GetMonotonicTime());
  proxies_[proxy].failed_request.reset();
  selector_.ReportProxyAlive(proxy, GetMonotonicTime());
}

}  // namespace zenith
