#include "fetch/proxy_monitor.h"

#include "http/protocol.h"

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kSilenceBeforeProbe{400};
constexpr std::chrono::milliseconds kProbeTimeout{800};

}  // namespace

ProxyMonitor::ProxyMonitor(HttpClient& http, SourceSelector& selector)
    : http_(http), selector_(selector), proxies_(selector.proxy_count()) {}

void ProxyMonitor::RecordResponse(int proxy, const HttpHeaders& headers) {
  proxies_[proxy].last_response_time = GetMonotonicTime();
  selector_.ReportProxyKind(proxy, headers.Contains(kProxyHeader));
}

void ProxyMonitor::ProbeIfSilent(int proxy) {
  ProxyState& state = proxies_[proxy];
  if (state.is_probe_in_flight ||
      GetMonotonicTime() - state.last_response_time < kSilenceBeforeProbe) {
    return;
  }
  state.is_probe_in_flight = true;
  HttpClientRequest request;
  request.url = selector_.proxy_url(proxy) + std::string(kHealthUrlPath);
  request.max_response_bytes = 64 << 10;
  request.total_timeout = kProbeTimeout;
  // Any response shows that the proxy runs: Squid answers this path with status 400.
  http_.Start(std::move(request), [this, proxy](const StatusOr<HttpClientResponse>& response) {
    ProxyState& state = proxies_[proxy];
    const MonotonicTime now = GetMonotonicTime();
    state.is_probe_in_flight = false;
    if (response.ok()) {
      state.last_response_time = now;
      selector_.ReportProxyAlive(proxy, now);
    } else if (now - state.last_response_time >= kProbeTimeout ||
               !selector_.IsProxyHealthy(proxy)) {
      selector_.ReportProxyFailure(proxy, response.status(), now);
    }
  });
}

void ProxyMonitor::ProbeFailedProxies() {
  for (const int proxy : selector_.ListProxiesToProbe(GetMonotonicTime())) ProbeIfSilent(proxy);
}

}  // namespace zenith
