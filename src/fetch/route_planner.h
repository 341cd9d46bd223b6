// The order in which one transfer tries its routes, and the hop that it demotes for a failure.
#pragma once

#include <map>
#include <random>
#include <span>

#include "fetch/fetch_counters.h"
#include "fetch/fetcher_options.h"
#include "fetch/transfer_request.h"

namespace zenith {

// What the worker's own link does, for all transfers together.
struct LinkState {
  bool is_idle = true;  // No transfer is running.
  MonotonicTime receive_time;
  double bytes_per_second = 0;
  Duration max_connection_pause{0};  // As LinkScheduler::GetMaxConnectionPause.
};

// What the routing decisions of one Fetcher's transfers read and share. Not thread-safe.
struct RouteContext {
  const FetcherOptions& options;
  SourceSelector& selector;
  FetchCounters& counters;
  const std::function<MonotonicTime()> get_time;
  const std::function<LinkState()> get_link_state;
  std::mt19937_64 random{std::random_device()()};
  // Tells proxies whose request it is, and selects the proxy for a hot object.
  const uint64_t worker_id = random();

  std::map<int, TransferRequest> failed_requests;  // By proxy. Its probe must deliver this object.
  std::map<int, MonotonicTime> response_times;     // Of the last response, by proxy.
  MonotonicTime upstream_progress_time;            // When a proxy last reported progress.
  MonotonicTime outage_start_time;  // Calls that start from then until `outage_end_time` get
  MonotonicTime outage_end_time;    // kOutageTimeout.
  struct ComparisonBudget {
    Duration wait_time{0};  // Of readers for slow routes, since the last comparison.
    Duration interval = fetch_tuning::kFirstComparisonInterval;
    MonotonicTime next_time;
  } comparison_budget;
};

// A failure on a route through a proxy may lie at either hop. The route stays suspect until one
// that differs in a single hop works, which shows the failed hop. Does no I/O. Not thread-safe.
class RoutePlanner {
 public:
  RoutePlanner(RouteContext& context, const TransferRequest& request)
      : context_(context), selector_(context.selector), request_(request) {}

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
  const MonotonicTime start_time_ = context_.get_time();
  bool allows_backups_ = false;
  std::map<Route, int> attempt_counts_;
  std::map<int, int> proxy_penalties_;
  std::map<int, int> replica_penalties_;
  std::map<Route, Status> suspect_routes_;
};

}  // namespace zenith
