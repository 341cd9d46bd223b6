// Keeps a client's WAN connections open and out of TCP slow start.
#pragma once

#include <stop_token>
#include <string>

#include "base/status.h"
#include "http/client.h"

namespace zenith {

struct ConnectionPoolTarget {
  std::string upstream_url;
  int connection_count = 0;
  uint64_t padding_bytes = 0;  // What each new connection carries first; at most kPaddingBytes.
  int connection_group = 0;
  std::stop_token stop_token;
};

// A pack takes about nine round trips on a new connection, and under two on one that has carried as
// much before. So this opens the connections now, and sends a request without a body on as many
// every two minutes, until `client` or `stop_token` stops. An upstream that is near or unreachable
// gets only one request.
void KeepConnectionsOpen(HttpClient& client, const ConnectionPoolTarget& target);

}  // namespace zenith
