// Returns failed proxies to their rank without making a reader wait for them.
#pragma once

#include <optional>
#include <vector>

#include "fetch/response_verifier.h"
#include "fetch/transfer_request.h"

namespace zenith {

// A proxy with a hung disk or without a WAN still answers /health. So a probe asks for real work:
// an uncached manifest, and then the object on which the proxy has failed.
//
// For use on the HTTP client's thread only.
class ProxyMonitor {
 public:
  ProxyMonitor(HttpClient& http, SourceSelector& selector, ResponseVerifier& verifier);

  void RecordFailedRequest(int proxy, const TransferRequest& request);

  // Probes the failed proxies whose backoff has expired.
  void ProbeFailedProxies();

 private:
  struct ProxyState {
    std::optional<TransferRequest> failed_request;
    bool is_probe_in_flight = false;
  };

  void ProbeObject(Route route);
  void FinishProbe(int proxy, const Status& result);

  HttpClient& http_;
  SourceSelector& selector_;
  ResponseVerifier& verifier_;
  std::vector<ProxyState> proxies_;
};

}  // namespace zenith
