// TCP tuning for connections whose other end is far away. Internal to the HTTP library.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/clock.h"

namespace zenith {

struct TcpState {
  Duration min_round_trip_time{0};
  uint64_t segment_bytes = 0;
  int timeout_count = 0;            // Retransmission timeouts in a row.
  uint32_t out_of_order_count = 0;  // Of received packets.
  uint64_t sent_bytes = 0;
  uint64_t retransmitted_bytes = 0;
};

TcpState GetTcpState(int socket_descriptor);

// Returns false, and changes nothing, if the kernel does not offer `algorithm` to this process.
bool SetCongestionControl(int socket_descriptor, std::string_view algorithm);

// Returns the written bytes that the other end has not acknowledged. On a slow link, they drain for
// minutes before the socket becomes writable again, so only this count shows progress.
uint64_t GetSendQueueBytes(int socket_descriptor);

// Call on a BBR socket before sending `response_size` bytes. A connection that carries one pack per
// round trip never shows BBR the rate of the link, so BBR would spread each pack over half a round
// trip, and more after it has shared the link. Before a large response, this returns BBR to its
// startup phase, which keeps the congestion window and derives the pacing rate from it. That
// overflows the queue of a slow link, so it is skipped while the connection has retransmitted over
// 2%.
void RestartBandwidthProbing(int socket_descriptor, uint64_t response_size);

}  // namespace zenith
