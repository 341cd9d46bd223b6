#include "proxy/connection_keeper.h"

namespace zenith {
namespace {

constexpr std::chrono::minutes kInterval{2};
constexpr std::chrono::milliseconds kMinWanRoundTrip{5};

}  // namespace

void KeepConnectionsOpen(HttpClient& client, const std::string& upstream_url,
                         int connection_count) {
  // Any status will do, including a static server's 404.
  const HttpClientRequest request{
      .method = "HEAD", .url = upstream_url + "/health", .total_timeout = std::chrono::seconds(10)};
  client.Start(request, [=, &client](const StatusOr<HttpClientResponse>& response) {
    if (response.ok() && response->time_to_first_byte >= kMinWanRoundTrip) {
      for (int index = 0; index < connection_count; ++index) {
        client.Start(request, [](const StatusOr<HttpClientResponse>& /*ignored*/) {});
      }
    }
    client.Schedule(kInterval,
                    [=, &client] { KeepConnectionsOpen(client, upstream_url, connection_count); });
  });
}

}  // namespace zenith
