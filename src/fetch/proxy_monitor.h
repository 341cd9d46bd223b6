// Returns failed proxies to their rank without making a reader wait for them.
#pragma once

#include <map>
#include <set>

#include "fetch/response_verifier.h"
#include "fetch/route_planner.h"

namespace zenith {

// A proxy with a hung disk or without a WAN still answers /health. So a probe asks for real work:
// an uncached manifest, and then the object on which the proxy has failed.
//
// For use on the HTTP client's thread only.
class ProxyMonitor {
 public:
  ProxyMonitor(HttpClient& http, RouteContext& routes, ResponseVerifier& verifier)
      : http_(http), routes_(routes), verifier_(verifier) {}

  // Probes the failed proxies whose backoff has expired.
  void ProbeFailedProxies();

 private:
  bool AreBackupsInUse() const;
  // `replica_errors` has the replicas that this probe has tried.
  void ProbeManifest(int proxy, std::map<int, Status> replica_errors);
  void ProbeObject(Route route);
  void FinishProbe(int proxy, const Status& result);

  HttpClient& http_;
  RouteContext& routes_;
  SourceSelector& selector_ = routes_.selector();
  ResponseVerifier& verifier_;
  std::set<int> probed_proxies_;  // With a probe in flight.
};

}  // namespace zenith
