#include "http/wan_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "http/server.h"
#include "http/tuning.h"

namespace zenith {

TcpState GetTcpState(int socket_descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket_descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          info.tcpi_advmss,
          info.tcpi_retransmits,
          info.tcpi_rcv_ooopack,
          info.tcpi_bytes_sent,
          info.tcpi_bytes_retrans};
}

bool SetCongestionControl(int socket_descriptor, std::string_view algorithm) {
  return setsockopt(socket_descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
                    static_cast<socklen_t>(algorithm.size())) == 0;
}

uint64_t GetSendQueueBytes(int socket_descriptor) {
  int size = 0;
  ioctl(socket_descriptor, TIOCOUTQ, &size);
  return static_cast<uint64_t>(size);
}

void RestartBandwidthProbing(int socket_descriptor, uint64_t response_size) {
  if (response_size < http_tuning::kMinProbingResponseBytes) return;
  const TcpState state = GetTcpState(socket_descriptor);
  if (state.min_round_trip_time < http_tuning::kMinProbingRoundTripTime ||
      state.retransmitted_bytes > state.sent_bytes / 50)
    return;
  // Selecting an algorithm initializes it, unless it is the current one. Reno is always allowed.
  SetCongestionControl(socket_descriptor, "reno");
  SetCongestionControl(socket_descriptor, kWanCongestionControl);
}

}  // namespace zenith
