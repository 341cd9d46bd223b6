#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace zenith::bench {

struct DelayLineOptions {
  std::string device_name = "wan0";
  // Two network namespace files, and the IPv4 address of the device in each.
  std::vector<std::string> namespace_paths;
  std::vector<std::string> addresses;
  double round_trip_ms = 100;
  double mbit_per_s = 1000;  // In each direction. Zero means no limit.
  // Prints the time in seconds, the request line and any range of each HTTP request on the link.
  bool log_requests = false;
};

// Joins two network namespaces by a link that delays IP packets, limits their rate and drops them
// when its queue (one round trip, at least 20 ms) is full. TCP therefore shows its real handshake,
// slow start and window limits. Prints "ready" once the link is up; returns only on an error.
Status RunDelayLine(const DelayLineOptions& options);

}  // namespace zenith::bench
