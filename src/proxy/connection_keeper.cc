#include "proxy/connection_keeper.h"

#include "http/protocol.h"

namespace zenith {
namespace {

constexpr std::chrono::minutes kInterval{2};
constexpr std::chrono::milliseconds kMinWanRoundTrip{5};

void SendCopies(HttpClient& client, const HttpClientRequest& request, int count) {
  for (int index = 0; index < count; ++index) {
    client.Start(request, [](const StatusOr<HttpClientResponse>& /*ignored*/) {});
  }
}

// Where the link's rate limits a transfer more than slow start does, padding would only delay the
// first jobs. So one connection goes first, and every request ends when slow start should have.
void FetchPadding(HttpClient& client, const ConnectionPoolTarget& target, HttpClientRequest request,
                  Duration round_trip_time) {
  constexpr uint64_t kInitialWindowBytes = 14'000;
  constexpr std::chrono::milliseconds kHostDelay{50};
  const auto round_trip_count =
      static_cast<int>(std::bit_width(target.padding_bytes / kInitialWindowBytes)) + 3;
  request.method = "GET";
  request.range = {0, target.padding_bytes};
  request.total_timeout =
      std::chrono::ceil<std::chrono::milliseconds>(round_trip_count * round_trip_time) + kHostDelay;
  client.Start(request, [&client, request, count = target.connection_count](
                            const StatusOr<HttpClientResponse>& response) mutable {
    request.total_timeout *= 2;  // These also connect, and share the link.
    if (response.ok()) SendCopies(client, request, count);
  });
}

}  // namespace

void KeepConnectionsOpen(HttpClient& client, const ConnectionPoolTarget& target) {
  // Any status will do, including a static server's 404.
  const HttpClientRequest probe{.method = "HEAD",
                                .url = target.upstream_url + std::string(kPaddingUrlPath),
                                .max_response_bytes = kPaddingBytes,
                                .total_timeout = std::chrono::seconds(10),
                                .connection_group = target.connection_group};
  client.Start(probe, [probe, target, &client](const StatusOr<HttpClientResponse>& response) {
    if (response.ok() && response->time_to_first_byte >= kMinWanRoundTrip) {
      // If the probe had to connect, the pool is empty: the proxy or the upstream has just started.
      if (target.padding_bytes > 0 && response->connect_time >= kMinWanRoundTrip) {
        FetchPadding(client, target, probe, response->time_to_first_byte);
      } else {
        SendCopies(client, probe, target.connection_count);
      }
    }
    client.Schedule(kInterval, [target, &client] { KeepConnectionsOpen(client, target); });
  });
}

}  // namespace zenith
