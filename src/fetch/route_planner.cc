#include "fetch/route_planner.h"

#include <algorithm>
#include <utility>

namespace zenith {
namespace {

template <typename Key>
int GetCount(const std::map<Key, int>& counts, const Key& key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

std::vector<int> RoutePlanner::RankProxies() const {
  const std::vector<int>& excluded = request_.excluded_proxies;
  std::vector<int> proxies =
      selector_.RankProxies(request_.key, allows_backups_ || !excluded.empty());
  for (const int proxy : excluded) std::erase(proxies, proxy);
  // A mere delay of an auxiliary request does not justify bypassing the proxies.
  if (request_.IsAuxiliary() && proxies.front() != kDirect) std::erase(proxies, kDirect);
  const bool is_hot = selector_.IsHotObject(request_.key);
  if (!is_hot && request_.proxy_rotation == 0) return proxies;
  const size_t healthy_count = std::ranges::count_if(proxies, [&](int proxy) {
    return proxy != kDirect && selector_.IsProxyHealthy(proxy) &&
           selector_.IsBackupProxy(proxy) == selector_.IsBackupProxy(proxies.front());
  });
  if (healthy_count < 2) return proxies;
  const size_t first = (is_hot ? context_.worker_id() : request_.proxy_rotation) % healthy_count;
  std::swap(proxies[0], proxies[first]);
  return proxies;
}

std::vector<int> RoutePlanner::AllowBackupProxies() {
  // By default, a request for only one replica may use the backups only if that replica is the
  // preferred one; see RecordWorkingRoute.
  if (!selector_.HasBackupProxies() || request_.IsAuxiliary() ||
      (request_.only_replica && !request_.allow_backup_proxies &&
       request_.only_replica != selector_.RankReplicas().front())) {
    return {};
  }
  const std::vector<int> previous = RankProxies();
  allows_backups_ = true;
  std::vector<int> added = RankProxies();
  for (const int proxy : previous) std::erase(added, proxy);
  return added;
}

std::vector<int> RoutePlanner::RankReplicas() const {
  return request_.only_replica ? std::vector{*request_.only_replica} : selector_.RankReplicas();
}

std::optional<Route> RoutePlanner::FindHealthierRoute(Route route) const {
  Route result = route;
  const Route best{RankProxies().front(), RankReplicas().front()};
  if (!selector_.IsProxyHealthy(route.proxy) && selector_.IsProxyHealthy(best.proxy)) {
    result.proxy = best.proxy;
  }
  if (!selector_.IsReplicaHealthy(route.replica) && selector_.IsReplicaHealthy(best.replica)) {
    result.replica = best.replica;
  }
  if (result == route || attempt_counts_.contains(result)) return std::nullopt;
  return result;
}

std::optional<Route> RoutePlanner::TakeNextRoute(std::span<const int> proxies,
                                                 std::span<const int> replicas,
                                                 std::span<const Route> busy_routes) {
  std::optional<Route> best_route;
  std::pair<int, int> best_cost;
  for (const int proxy : proxies) {
    for (const int replica : replicas) {
      const Route route{proxy, replica};
      if (std::ranges::find(busy_routes, route) != busy_routes.end()) continue;
      const std::pair cost(
          GetCount(attempt_counts_, route),
          GetCount(proxy_penalties_, proxy) + GetCount(replica_penalties_, replica));
      if (best_route && cost >= best_cost) continue;
      best_route = route;
      best_cost = cost;
    }
  }
  if (best_route) ++attempt_counts_[*best_route];
  return best_route;
}

void RoutePlanner::DemoteProxy(int proxy, const Status& error) {
  PenalizeProxy(proxy);
  selector_.ReportProxyFailure(proxy, error, context_.GetTime());
}

void RoutePlanner::RecordRouteFailure(Route route, const Status& error) {
  PenalizeReplica(route.replica);
  route.proxy == kDirect ? DemoteReplica(route, error) : AddSuspectRoute(route, error);
}

void RoutePlanner::DemoteFailedHop(Route failed_route, Route working_route, const Status& error,
                                   FailureKind kind) {
  const bool has_same_proxy = failed_route.proxy == working_route.proxy;
  const bool has_same_replica = failed_route.replica == working_route.replica;
  if (has_same_proxy && !has_same_replica) {
    selector_.ReportReplicaFailure(failed_route.replica, error, context_.GetTime(), kind);
  } else if (has_same_replica && !has_same_proxy && failed_route.proxy != kDirect) {
    if (request_.IsObject()) context_.SetFailedRequest(failed_route.proxy, request_);
    selector_.ReportProxyFailure(failed_route.proxy, error, context_.GetTime(), kind);
    selector_.RetractManifestFailures(failed_route.proxy);
  }
}

// A manifest request tries one replica only. So if `working_route` bypasses the primaries, one that
// still responds is not suspect while another replica is healthy.
void RoutePlanner::ClearResponsivePrimaries(Route working_route) {
  const auto is_primary = [&](int proxy) {
    return proxy != kDirect && !selector_.IsBackupProxy(proxy);
  };
  const auto is_alternative = [&](int replica) {
    return replica != working_route.replica && selector_.IsReplicaHealthy(replica);
  };
  if (!allows_backups_ || is_primary(working_route.proxy) ||
      std::ranges::none_of(selector_.ListReplicasInUse(), is_alternative)) {
    return;
  }
  std::erase_if(suspect_routes_, [&](const auto& item) {
    const int proxy = item.first.proxy;
    return is_primary(proxy) && selector_.HasProxyRespondedSince(proxy, start_time_);
  });
}

void RoutePlanner::RecordWorkingRoute(Route route, bool is_replica_known) {
  if (request_.IsObject()) {
    if (route.proxy != kDirect) selector_.ReportProxyDelivery(route.proxy);
    if (is_replica_known) selector_.ReportReplicaDelivery(route.replica);
  } else {
    if (route.proxy != kDirect) selector_.ReportProxyAlive(route.proxy, context_.GetTime());
    selector_.ReportReplicaAlive(route.replica, context_.GetTime());
    // Judge the proxy only by a manifest of the preferred replica, since that of any other replica
    // may come from a cache.
    if (route.replica != selector_.RankReplicas().front()) return;
    ClearResponsivePrimaries(route);
  }
  for (const auto& [failed_route, error] : suspect_routes_) {
    DemoteFailedHop(failed_route, route, error, FailureKind::kError);
  }
}

void RoutePlanner::DemoteSuspectReplicas() {
  for (const auto& [route, error] : std::exchange(suspect_routes_, {})) DemoteReplica(route, error);
}

void RoutePlanner::DemoteReplica(Route route, const Status& error) {
  // A proxy that is known to be worse than another is the likelier cause.
  if (!selector_.IsProxyHealthy(route.proxy) && selector_.IsProxyHealthy(RankProxies().front()))
    return;
  if (!request_.IsObject())
    return selector_.ReportManifestFailure(route.replica, route.proxy, error);
  selector_.ReportReplicaFailure(route.replica, error, context_.GetTime());
}

}  // namespace zenith
