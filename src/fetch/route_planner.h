// The order in which one transfer tries its routes, and the hop that it demotes for a failure.
#pragma once

#include <map>
#include <span>

#include "fetch/route_context.h"

namespace zenith {

// A failure on a route through a proxy may lie at either hop. The route stays suspect until one
// that differs in a single hop works, which shows the failed hop. Does no I/O. Not thread-safe.
class RoutePlanner {
 public:
  RoutePlanner(RouteContext& context, const TransferRequest& request)
      : context_(context), selector_(context.selector()), request_(request) {}

  std::vector<int> RankProxies() const;
  // Lets RankProxies return the backup proxies although a primary counts as healthy. Returns those
  // that it has not returned before.
  std::vector<int> AllowBackupProxies();
  std::vector<int> RankReplicas() const;
  // Returns `route` with each demoted hop replaced by a healthy one, unless that has been tried.
  std::optional<Route> FindHealthierRoute(Route route) const;
  // Returns the least tried route, then the least penalized, then the best ranked, and counts it as
  // tried. `proxies` and `replicas` are in rank order. Skips `busy_routes`.
  std::optional<Route> TakeNextRoute(std::span<const int> proxies, std::span<const int> replicas,
                                     std::span<const Route> busy_routes);

  // A penalty affects only this transfer. A demotion affects all, through the SourceSelector.
  void PenalizeProxy(int proxy) { ++proxy_penalties_[proxy]; }
  void PenalizeReplica(int replica) { ++replica_penalties_[replica]; }
  void DemoteProxy(int proxy, const Status& error);
  void RecordRouteFailure(Route route, const Status& error);
  void AddSuspectRoute(Route route, const Status& error) { suspect_routes_[route] = error; }
  // Demotes the one hop in which the routes differ, if there is exactly one.
  void DemoteFailedHop(Route failed_route, Route working_route, const Status& error,
                       FailureKind kind);
  // Credits the hops of `route`, and demotes the failed hop of each suspect route.
  void RecordWorkingRoute(Route route, bool is_replica_known);
  // For when no route has worked, which makes the replicas the common cause.
  void DemoteSuspectReplicas();

 private:
  void ClearResponsivePrimaries(Route working_route);
  void DemoteReplica(Route route, const Status& error);

  RouteContext& context_;
  SourceSelector& selector_;
  const TransferRequest& request_;
  const MonotonicTime start_time_ = context_.GetTime();
  bool allows_backups_ = false;
  std::map<Route, int> attempt_counts_;
  std::map<int, int> proxy_penalties_;
  std::map<int, int> replica_penalties_;
  std::map<Route, Status> suspect_routes_;
};

}  // namespace zenith
