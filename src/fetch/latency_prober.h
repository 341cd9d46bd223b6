// Measures how far the replicas are behind a cache other than a Zenith proxy.
#pragma once

#include <functional>
#include <vector>

#include "fetch/transfer_request.h"

namespace zenith {

// Such a cache answers for every replica equally fast, and stores an object once per replica. So
// the workers of a site agree on the nearest one only if they measure with requests that it cannot
// answer itself. For use on the HTTP client's thread only.
class LatencyProber {
 public:
  LatencyProber(HttpClient& http, SourceSelector& selector) : http_(http), selector_(selector) {}

  // Measures every replica through the proxy of `route`, unless that was done lately. Runs `task`
  // as soon as the nearest replica is known, but within a second.
  void RunAfterProbing(Route route, std::function<void()> task);

  // Runs the tasks that still wait. Call after the HTTP client has stopped.
  void Flush() { RunWaitingTasks(0); }

 private:
  void SendProbe(Route route, int remaining_count, Duration lowest_latency);
  void RunWaitingTasks(int nearest_replica);

  HttpClient& http_;
  SourceSelector& selector_;
  MonotonicTime next_probe_time_;
  bool has_result_ = false;
  std::vector<std::pair<int, std::function<void()>>> waiting_tasks_;  // With their replicas.
};

}  // namespace zenith
