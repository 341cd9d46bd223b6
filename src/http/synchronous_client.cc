#include "http/synchronous_client.h"

#include <absl/cleanup/cleanup.h>

#include "http/synchronous_connection.h"

namespace zenith {

SynchronousHttpClient::SynchronousHttpClient(size_t max_concurrent_requests, Duration max_poll_time)
    : max_concurrent_requests_(max_concurrent_requests), max_poll_time_(max_poll_time) {}

SynchronousHttpClient::~SynchronousHttpClient() = default;

absl::StatusOr<HttpClientResponse> SynchronousHttpClient::Send(const HttpClientRequest& request) {
  const absl::Cleanup end_request = [this] { --request_count_; };
  if (++request_count_ > max_concurrent_requests_) {
    return ResourceExhaustedError("{} synchronous requests are in progress",
                                  max_concurrent_requests_);
  }
  std::unique_lock lock(mutex_);
  const auto idle = idle_connections_.extract(request.proxy_url);
  lock.unlock();
  std::unique_ptr<SynchronousConnection> connection;
  if (idle && idle.mapped()->IsReusable()) {
    connection = std::move(idle.mapped());
  } else {
    connection = std::make_unique<SynchronousConnection>(max_poll_time_);
    ZENITH_RETURN_IF_ERROR(connection->Connect(request));
  }
  ZENITH_ASSIGN_OR_RETURN(HttpClientResponse response, connection->Send(request));
  lock.lock();
  // The connection used last is used first, because its congestion window is open.
  idle_connections_.emplace_hint(idle_connections_.lower_bound(request.proxy_url),
                                 request.proxy_url, std::move(connection));
  return response;
}

}  // namespace zenith
