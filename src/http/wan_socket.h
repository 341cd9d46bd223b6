// TCP tuning for a server whose clients are far away. Internal to the server.
#pragma once

#include <cstdint>
#include <string_view>

namespace zenith {

// Returns false, and changes nothing, if the kernel does not offer `algorithm` to this process.
bool SetCongestionControl(int socket_descriptor, std::string_view algorithm);

// Call on a BBR socket before sending `response_size` bytes. Once BBR has measured a small share of
// a busy link, it raises its rate by only a quarter every eight round trips, so a connection would
// stay slow long after the link is free. If the response does not fit the congestion window, this
// returns BBR to its startup phase, which keeps the window and probes exponentially from there.
void RestartBandwidthProbing(int socket_descriptor, uint64_t response_size);

}  // namespace zenith
