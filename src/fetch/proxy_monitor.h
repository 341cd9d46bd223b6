// Tells a paused or unreachable proxy from one that is waiting for the WAN.
#pragma once

#include <vector>

#include "base/clock.h"
#include "fetch/source_selector.h"
#include "http/client.h"

namespace zenith {

// A proxy sends nothing while it fetches a miss, and repeating the request through another proxy
// would fetch the pack across the WAN twice. So silence only triggers a probe, which any live proxy
// answers at once, and the proxy counts as failed if the probe stays unanswered.
//
// For use on the HTTP client's thread only.
class ProxyMonitor {
 public:
  ProxyMonitor(HttpClient& http, SourceSelector& selector);

  void RecordResponse(int proxy, const HttpHeaders& headers);

  // Sends a probe unless one is in flight or `proxy` has responded recently.
  void ProbeIfSilent(int proxy);

  // Probes the failed proxies whose backoff has expired, so that they regain their rank.
  void ProbeFailedProxies();

 private:
  struct ProxyState {
    MonotonicTime last_response_time;
    bool is_probe_in_flight = false;
  };

  HttpClient& http_;
  SourceSelector& selector_;
  std::vector<ProxyState> proxies_;
};

}  // namespace zenith
