#include "fetch/manifest_attempt.h"

#include <utility>

namespace zenith {

bool ManifestAttempt::RecordRejection(SourceSelector& sources, int proxy, const Status& error) {
  errors_by_proxy_[proxy] = error;
  request_.long_poll.reset();
  if (std::exchange(request_.bypass_cache, true)) request_.excluded_proxies.push_back(proxy);
  const size_t route_count = sources.RankProxies(Hash(), /*includes_backups=*/true).size();
  if (request_.excluded_proxies.size() < route_count) return true;
  request_.excluded_proxies.clear();
  sources.ReportReplicaFailure(request_.replica, error, GetMonotonicTime());
  return false;
}

void ManifestAttempt::RecordSuccess(SourceSelector& sources, int proxy) const {
  for (const auto& [other, error] : errors_by_proxy_) {
    if (other == proxy || other == kDirect) continue;
    sources.ReportProxyFailure(other, AddContext(error, sources.proxy_url(other)),
                               GetMonotonicTime());
  }
}

}  // namespace zenith
