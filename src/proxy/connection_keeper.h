// Keeps a client's WAN connections open while they have nothing to carry.
#pragma once

#include <string>

#include "base/status.h"
#include "http/client.h"

namespace zenith {

// A pack takes about nine round trips on a new connection and little more than one on a connection
// that has carried one before. So this opens `connection_count` connections to `upstream_url` now,
// and sends a request without a body on as many every two minutes, until `client` stops. An
// upstream that is near or unreachable gets only one such request.
void KeepConnectionsOpen(HttpClient& client, const std::string& upstream_url, int connection_count);

}  // namespace zenith
