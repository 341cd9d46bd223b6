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

}  // namespace zenith
