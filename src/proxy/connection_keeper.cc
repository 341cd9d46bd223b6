#include "proxy/connection_keeper.h"

#include "http/protocol.h"
#include "proxy/tuning.h"

namespace zenith {

using namespace proxy_tuning;

void KeepConnectionsOpen(HttpClient& client, const ConnectionPoolTarget& target) {
  if (target.stop_token.stop_requested()) return;
  // Any status will do, including a static server's 404.
  const HttpClientRequest probe{.method = "HEAD",
                                .url = target.upstream_url + std::string(kPaddingUrlPath),
                                .max_response_bytes = kPaddingBytes,
                                .total_timeout = std::chrono::seconds(10),
                                .connection_group = target.connection_group};
  client.Start(probe, [probe, target, &client](const StatusOr<HttpClientResponse>& response) {
    if (response.ok() && response->time_to_first_byte >= kMinWanRoundTrip) {
      HttpClientRequest request = probe;
      // If the probe had to connect, the pool is empty: the proxy or the upstream has just started.
      if (target.padding_bytes > 0 && response->connect_time >= kMinWanRoundTrip) {
        request.method = "GET";
        request.range = {0, target.padding_bytes};
        request.total_timeout =
            kMinPaddingTimeout + std::chrono::ceil<std::chrono::milliseconds>(
                                     kMaxPaddingRoundTrips * response->time_to_first_byte);
      }
      for (int index = 0; index < target.connection_count; ++index) {
        client.Start(request, [](const StatusOr<HttpClientResponse>& /*ignored*/) {});
      }
    }
    client.Schedule(kKeepAliveInterval, [target, &client] { KeepConnectionsOpen(client, target); });
  });
}

}  // namespace zenith
