// The order in which one fetch tries its routes.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "fetch/source_selector.h"

namespace zenith {

struct Route {
  int proxy = kDirect;
  int replica = 0;

  friend auto operator<=>(const Route&, const Route&) = default;
};

// Remembers which routes a fetch has tried and which of their ends it suspects. Not thread-safe.
class RoutePlanner {
 public:
  // Returns the least tried route, then the least suspected, then the best ranked, and counts it as
  // tried. `proxies` and `replicas` are in rank order. Skips `busy_routes`.
  std::optional<Route> TakeNextRoute(std::span<const int> proxies, std::span<const int> replicas,
                                     std::span<const Route> busy_routes);

  bool HasTried(Route route) const { return attempt_counts_.contains(route); }

  void PenalizeProxy(int proxy) { ++proxy_penalties_[proxy]; }
  void PenalizeReplica(int replica) { ++replica_penalties_[replica]; }

 private:
  std::map<Route, int> attempt_counts_;
  std::map<int, int> proxy_penalties_;
  std::map<int, int> replica_penalties_;
};

}  // namespace zenith
