#include "fetch/proxy_monitor.h"

#include "format/manifest.h"
#include "http/protocol.h"

namespace zenith {

void ProxyMonitor::ProbeFailedProxies() {
  for (const int proxy : selector_.ListProxiesToProbe(GetMonotonicTime())) {
    if (probed_proxies_.insert(proxy).second) ProbeManifest(proxy, {});
  }
}

bool ProxyMonitor::AreBackupsInUse() const {
  return selector_.IsBackupProxy(selector_.RankProxies(Hash()).front());
}

void ProxyMonitor::ProbeManifest(int proxy, std::map<int, Status> replica_errors) {
  std::vector<int> replicas = selector_.RankReplicas();
  for (const auto& [replica, error] : replica_errors) std::erase(replicas, replica);
  const Route route{proxy, replicas.front()};
  // While backups are in use, probe a primary with each replica in turn: it replaces the backups if
  // it reaches any.
  const bool tries_next_replica =
      replicas.size() > 1 && !selector_.IsBackupProxy(proxy) && AreBackupsInUse();
  HttpClientRequest request = MakeRouteRequest(selector_, route, kManifestUrlPath);
  request.max_response_bytes = kMaxManifestBytes;
  request.total_timeout = fetch_tuning::kProbeTimeout;
  ApplyCacheBypass(CacheBypass::kRevalidate, request);
  http_.Start(std::move(request), [=, this](const StatusOr<HttpClientResponse>& response) mutable {
    // Any response passes the probe if `route.replica` is known to have failed, since its error
    // says nothing about `proxy`.
    if (response.ok() && replica_errors.empty() && !selector_.IsReplicaHealthy(route.replica)) {
      return FinishProbe(proxy, OkStatus());
    }
    const Status status = response.ok() ? response->ToStatus() : response.status();
    if (status.ok()) {
      for (const auto& [replica, error] : replica_errors) {
        selector_.ReportManifestFailure(replica, proxy, error);
      }
      return ProbeObject(route);
    }
    const bool may_be_replica_failure = response.ok() || absl::IsDeadlineExceeded(status);
    if (!tries_next_replica || !may_be_replica_failure) return FinishProbe(proxy, status);
    replica_errors[route.replica] = status;
    ProbeManifest(proxy, std::move(replica_errors));
  });
}

void ProxyMonitor::ProbeObject(Route route) {
  const TransferRequest* failed_request = routes_.FindFailedRequest(route.proxy);
  const bool is_unused_backup = selector_.IsBackupProxy(route.proxy) && !AreBackupsInUse();
  if (failed_request == nullptr || is_unused_backup) {
    return FinishProbe(route.proxy, OkStatus());
  }
  const auto verify = [this, route,
                       request = *failed_request](StatusOr<HttpClientResponse> response) {
    const Status status = response.ok() ? response->ToStatus() : response.status();
    if (!status.ok())
      return FinishProbe(route.proxy, absl::IsNotFound(status) ? OkStatus() : status);
    const bool is_range = request.range && response->status == 206;
    verifier_.Verify(
        *std::move(response), request.GetExpectedParts(is_range), /*is_thread_idle=*/false,
        [this, route](const auto& result) { FinishProbe(route.proxy, result.status()); });
  };
  http_.Start(MakeHttpRequest(selector_, route, *failed_request), verify);
}

void ProxyMonitor::FinishProbe(int proxy, const Status& result) {
  probed_proxies_.erase(proxy);
  if (!result.ok()) return selector_.ReportProxyFailure(proxy, result, GetMonotonicTime());
  routes_.ClearFailedRequest(proxy);
  selector_.ReportProxyAlive(proxy, GetMonotonicTime());
}

}  // namespace zenith
