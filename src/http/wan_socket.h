// TCP tuning for a server whose clients are far away. Internal to the server.
#pragma once

#include <cstdint>
#include <string_view>

namespace zenith {

// Returns false, and changes nothing, if the kernel does not offer `algorithm` to this process.
bool SetCongestionControl(int socket_descriptor, std::string_view algorithm);

// Call on a BBR socket before sending `response_size` bytes. A connection that carries one pack per
// round trip never shows BBR the rate of the link, so BBR would spread each pack over half a round
// trip, and more after it has shared the link. Before a large response, this returns BBR to its
// startup phase, which keeps the congestion window and derives the pacing rate from it.
void RestartBandwidthProbing(int socket_descriptor, uint64_t response_size);

}  // namespace zenith
