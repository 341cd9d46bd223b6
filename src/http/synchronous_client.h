// HTTP requests that run on the calling thread.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "http/client.h"

namespace zenith {

class SynchronousConnection;

// HttpClient::Send wakes the client's thread and is woken by it in turn, which takes longer than a
// whole request on a LAN. This class avoids both, but cannot cancel a request, so it suits short
// ones. Create an HttpClient first. Thread-safe.
class SynchronousHttpClient {
 public:
  // While a core is idle, a request polls for its response for `max_poll_time` before it sleeps.
  SynchronousHttpClient(size_t max_concurrent_requests, Duration max_poll_time);
  ~SynchronousHttpClient();

  // As HttpClient::Send, for a GET with a total_timeout and an http:// proxy_url. Any response
  // above max_response_bytes fails. Returns kResourceExhausted at once if too many requests are in
  // progress.
  absl::StatusOr<HttpClientResponse> Send(const HttpClientRequest& request);

 private:
  const size_t max_concurrent_requests_;
  const Duration max_poll_time_;
  std::atomic<size_t> request_count_ = 0;
  std::mutex mutex_;
  // By proxy URL. Guarded by mutex_.
  std::multimap<std::string, std::unique_ptr<SynchronousConnection>> idle_connections_;
};

}  // namespace zenith
